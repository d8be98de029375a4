# Alertmanager: who is told of an alert. It can also mail, page and chat.
route:
  receiver: operator
  group_by: [alertname]
  group_wait: 5s
  group_interval: 15s

receivers:
  - name: operator
{% if settings.webhook %}
    webhook_configs:
      - url: {{ settings.webhook | tojson }}
{% endif %}
