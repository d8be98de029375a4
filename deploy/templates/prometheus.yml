# Prometheus. Each target's `instance` is the name of its part.
global:
  scrape_interval: 5s
  scrape_timeout: 4s
  evaluation_interval: 5s

rule_files: [{{ run }}/alerts.yml]

alerting:
  alertmanagers:
    - static_configs: [{ targets: ["{{ alertmanager.at() }}"] }]

scrape_configs:
{% for kind in ("league", "database", "prober", "alertmanager") %}
  - job_name: {{ kind }}
    static_configs:
    {% for it in settings.all(kind) %}
      - { targets: ["{{ it.at(it.patroni_port) }}"], labels: { instance: "{{ it.name }}" } }
    {% endfor %}

{% endfor %}
  - job_name: etcd
    scheme: https
    tls_config:
      ca_file: {{ run }}/authority.pem
      cert_file: {{ run }}/inner.pem
      key_file: {{ run }}/inner.pem.key
    static_configs:
    {% for it in etcd %}
      - { targets: ["{{ it.at() }}"], labels: { instance: "{{ it.name }}" } }
    {% endfor %}

  - job_name: probes
    metrics_path: /probe
    static_configs:
      # Not /health: a hearing goes on only while requests come as a player's would.
      - { targets: ["https://{{ proxy.public() }}/v1/league"], labels: { instance: proxy, kind: proxy } }
    {% for it in introducer %}
      - { targets: ["https://{{ proxy.public() }}/play/meet/{{ it.slug }}"], labels: { instance: "{{ it.name }}", kind: introducer } }
    {% endfor %}
    {% for it in relay %}
      - { targets: ["{{ it.public(it.tls_port) }}"], labels: { instance: "{{ it.name }}", kind: relay, relay: "{{ it.label }}" } }
    {% endfor %}
    relabel_configs:
      - { source_labels: [kind], target_label: __param_module }
      - { source_labels: [__address__], target_label: __param_target }
      - { replacement: "{{ prober.at() }}", target_label: __address__ }
