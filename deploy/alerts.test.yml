# Every fault begins at 5m, unless it says otherwise. Each case lists all that fires.
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: a relay dies, and another restarts and is behind some players' firewalls
    interval: 5s
    input_series:
      - { series: 'probe_success{kind="relay", relay="a", instance="relay:a"}', values: 1x60 0x60 }
      - { series: 'probe_success{kind="relay", relay="b", instance="relay:b"}', values: 1x60 0 0 1x60 }
      - { series: 'league_relay_timings_total{relay="a", answered="true"}', values: 0+50x60 3000x60 }
      - { series: 'league_relay_timings_total{relay="a", answered="false"}', values: _x61 50+50x60 }
      - { series: 'league_relay_timings_total{relay="b", answered="true"}', values: 0+40x120 }
      - { series: 'league_relay_timings_total{relay="b", answered="false"}', values: 0+10x120 }
      - &primary { series: patroni_primary, values: 1x120 }
    promql_expr_test:
      - &nothing_before
        expr: &fired group by (alertname, instance, relay, build) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 5m
      - expr: *fired
        eval_time: 6m
        exp_samples:
          - { value: 1, labels: '{alertname="RelayDown", relay="a", instance="relay:a"}' }
          - { value: 1, labels: '{alertname="RelayUnreached", relay="a"}' }

  # The first summaries come a race later, at 6m.
  - name: four bad builds are released, beside a sound one of each age and one with a single unlucky race
    interval: 5s
    input_series:
      - { series: 'league_seats_total{build="old"}', values: 0+1000x120 }
      - { series: 'league_summaries_total{build="old", ending="finished"}', values: 0+500x120 }
      - { series: 'league_summaries_total{build="old", ending="left"}', values: 0+200x120 }
      - { series: 'league_summaries_total{build="old", ending="removed"}', values: 0+50x120 }
      - { series: 'league_race_desyncs_total{build="old"}', values: 0+2x120 }
      - { series: 'league_race_stall_ratio_count{build="old"}', values: 0+750x120 }
      - { series: 'league_race_stall_ratio_bucket{build="old", le="0.03"}', values: 0+700x120 }
      - { series: 'league_seats_total{build="new"}', values: _x61 100+100x60 }
      - { series: 'league_summaries_total{build="new", ending="finished"}', values: _x75 70+70x60 }
      - { series: 'league_summaries_total{build="rare", ending="no_quorum"}', values: 0x60 8x60 }
      - { series: 'league_summaries_total{build="breaks", ending="no_quorum"}', values: _x73 16+16x60 }
      - { series: 'league_summaries_total{build="desyncs", ending="finished"}', values: _x73 16+16x60 }
      - { series: 'league_race_desyncs_total{build="desyncs"}', values: _x73 4+4x60 }
      - { series: 'league_summaries_total{build="stalls", ending="finished"}', values: _x73 16+16x60 }
      - { series: 'league_race_stall_ratio_count{build="stalls"}', values: _x73 16+16x60 }
      - { series: 'league_race_stall_ratio_bucket{build="stalls", le="0.03"}', values: _x73 8+8x60 }
      - { series: 'league_seats_total{build="crashes"}', values: _x61 16+16x60 }
      - { series: 'league_seats_total{build="closed"}', values: _x61 16+16x10 176x50 }
      - { series: 'league_build_closed{build="closed"}', values: 0x70 1x50 }
      - *primary
    promql_expr_test:
      - *nothing_before
      - expr: *fired
        eval_time: 7m
        exp_samples: &bad_builds
          - { value: 1, labels: '{alertname="BuildBreaksRaces", build="breaks"}' }
          - { value: 1, labels: '{alertname="BuildDesyncs", build="desyncs"}' }
          - { value: 1, labels: '{alertname="BuildStalls", build="stalls"}' }
          - { value: 1, labels: '{alertname="BuildIsSilent", build="crashes"}' }
      - { expr: *fired, eval_time: 10m, exp_samples: *bad_builds }

  - name: a failover that heals itself wakes nobody
    interval: 5s
    input_series:
      - { series: 'up{job="database", instance="database:1"}', values: 1x60 0x3 1x60 }
      - { series: 'up{job="database", instance="database:2"}', values: 1x120 }
      - { series: patroni_primary, values: 1x60 0x3 1x60 }
      - { series: patroni_sync_standby, values: 1x60 0x7 1x60 }
      - { series: 'league_requests_total{status="200"}', values: 0+100x60 6000x3 6000+100x60 }
      - { series: 'league_requests_total{status="503"}', values: 0x60 100+100x3 400x60 }
    promql_expr_test:
      - { expr: *fired, eval_time: 10m }

  - name: all else goes wrong
    interval: 5s
    input_series:
      - { series: 'up{job="database", instance="database:1"}', values: 1x60 0x60 }
      - { series: 'up{job="database", instance="database:2"}', values: 1x120 }
      - { series: 'patroni_postgres_running{instance="database:2"}', values: 1x60 0x60 }
      - { series: 'probe_success{kind="proxy", instance="proxy"}', values: 1x60 0x60 }
      - { series: 'probe_ssl_earliest_cert_expiry{instance="proxy"}', values: 1209910x120 }
      - { series: patroni_primary, values: 1x60 stale }
      - { series: patroni_sync_standby, values: 1x60 stale }
      - { series: league_lost_total, values: 0x60 1x60 }
      - { series: 'league_requests_total{status="503"}', values: 0x60 0+20x60 }
    promql_expr_test:
      - *nothing_before
      - expr: *fired
        eval_time: 7m
        exp_samples:
          - { value: 1, labels: '{alertname="PartDown", instance="database:1"}' }
          - { value: 1, labels: '{alertname="PartDown", instance="database:2"}' }
          - { value: 1, labels: '{alertname="PartDown", instance="proxy"}' }
          - { value: 1, labels: '{alertname="CertificateExpires", instance="proxy"}' }
          - { value: 1, labels: '{alertname="NoPrimary"}' }
          - { value: 1, labels: '{alertname="StandbyMissing"}' }
          - { value: 1, labels: '{alertname="PapersLost"}' }
          - { value: 1, labels: '{alertname="LeagueFailing"}' }
