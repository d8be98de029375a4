# etcd: where the databases agree on which of them is the primary. It holds none of the league's data.
name: {{ part.slug }}
data-dir: {{ folder.data }}/{{ part.slug }}
listen-client-urls: https://{{ part.at() }}
advertise-client-urls: https://{{ part.at() }}
listen-peer-urls: https://{{ part.at(part.peer_port) }}
initial-advertise-peer-urls: https://{{ part.at(part.peer_port) }}
initial-cluster: "{% for it in etcd %}{{ it.slug }}=https://{{ it.at(it.peer_port) }}{{ "" if loop.last else "," }}{% endfor %}"
initial-cluster-state: new
# For Patroni: database.yml says why.
enable-v2: true
auto-compaction-mode: periodic
auto-compaction-retention: 1h
logger: zap
log-level: warn
{% for side in ("client", "peer") %}
{{ side }}-transport-security:
  cert-file: {{ run }}/inner.pem
  key-file: {{ run }}/inner.pem.key
  trusted-ca-file: {{ run }}/authority.pem
  client-cert-auth: true
{% endfor %}
