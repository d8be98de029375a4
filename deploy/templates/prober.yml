# Prometheus's blackbox exporter: it tries the relays and the proxy as a player would.
{% set trust = "{}" if settings.certificate else "{ ca_file: %s/authority.pem }" % run %}
modules:
  relay:
    prober: tcp
    tcp: { tls: true, preferred_ip_protocol: ip4, tls_config: {{ trust }} }
  proxy:
    prober: http
    http: { preferred_ip_protocol: ip4, tls_config: {{ trust }} }
  # A room refuses what is no WebSocket, which shows that it is there.
  introducer:
    prober: http
    http: { valid_status_codes: [400], preferred_ip_protocol: ip4, tls_config: {{ trust }} }
