# Patroni: it runs one PostgreSQL server, and promotes it or has it follow. See journal/deploying.md.
scope: league
name: {{ part.slug }}

restapi:
  listen: "{{ part.at(part.patroni_port) }}"
  connect_address: "{{ part.at(part.patroni_port) }}"
  authentication: { username: patroni, password: "{{ folder.password('patroni') }}" }

# Not `etcd3`, with which a Patroni 3.0 that wakes from a pause can overwrite its successor's lock.
etcd:
  hosts:
  {% for it in etcd %}
    - "{{ it.at() }}"
  {% endfor %}
  protocol: https
  cacert: {{ run }}/authority.pem
  cert: {{ run }}/inner.pem
  key: {{ run }}/inner.pem.key

bootstrap:
  # These go into etcd at the first start. After that, change them with `patronictl edit-config`.
  dcs:
    # A primary whose machine is silent for this many seconds is replaced, and one that has crashed at once.
    ttl: 8
    primary_start_timeout: 0
    loop_wait: 1
    retry_timeout: 3
    # A commit waits for every standby that is up, and never for none. So whichever is promoted has it, and the other need not rewind.
    synchronous_mode: true
    synchronous_mode_strict: true
    synchronous_node_count: {{ database | length - 1 }}
    # Without etcd, a primary that every standby still answers goes on.
    failsafe_mode: true
    postgresql:
      use_pg_rewind: true
      # A standby would wait for its slot at each promotion, and so would every commit.
      use_slots: false
      parameters:
        max_connections: 300
        autovacuum_naptime: 10s
        wal_compression: lz4
        checkpoint_timeout: 15min
        # After a checkpoint each page is logged whole, which for 5 million players is 4 GB. Only a busy league ever has this much.
        max_wal_size: 32GB
        # For how long a standby that hangs holds up commits.
        wal_sender_timeout: 5s
        wal_receiver_timeout: 5s
        wal_retrieve_retry_interval: 500ms
        # A standby that has missed more than this needs `patronictl reinit`.
        wal_keep_size: 4GB
  initdb: [data-checksums, { encoding: UTF8 }]
  post_bootstrap: psql --no-psqlrc --set=ON_ERROR_STOP=1 --file={{ run }}/{{ part.slug }}.sql

postgresql:
  listen: "{{ part.at() }}"
  connect_address: "{{ part.at() }}"
  data_dir: {{ folder.data }}/{{ part.slug }}/postgres
  pgpass: {{ folder.data }}/{{ part.slug }}/pgpass
  authentication:
    superuser: { username: postgres, password: "{{ folder.password('postgres') }}" }
    replication: { username: replicator, password: "{{ folder.password('replicator') }}" }
  basebackup: { checkpoint: fast }
  pg_hba:
    - host all all all scram-sha-256
    - host replication replicator all scram-sha-256
  parameters:
    unix_socket_directories: ""
    # The server outlives a Patroni that is killed, so it keeps a week's log of its own.
    logging_collector: "on"
    log_directory: ../log
    log_filename: "%a.log"
    log_truncate_on_rotation: "on"

watchdog: { mode: "off" }
