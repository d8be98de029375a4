# What an operator is woken for. docs/operating.md says what to do, and `promtool test rules alerts.test.yml` tests them.
# Players' summaries are only their word, so each rule on those needs a crowd, and none acts by itself.
groups:
  - name: parts
    rules:
      - alert: RelayDown
        expr: probe_success{kind="relay"} == 0
        for: 20s
        annotations:
          summary: "{{ $labels.instance }} does not answer over TLS."
      - alert: RelayUnreached
        expr: >
          sum by (relay) (increase(league_relay_timings_total{answered="false"}[1m])) >= 20
          > 0.5 * sum by (relay) (increase(league_relay_timings_total[1m]))
        for: 15s
        annotations:
          summary: "Most players get no answer from the relay {{ $labels.relay }}."
      - alert: PartDown
        expr: up{job!="probes"} == 0 or probe_success{kind!="relay"} == 0 or patroni_postgres_running == 0
        for: 30s
        annotations:
          summary: "{{ $labels.instance }} is down."
      - alert: CertificateExpires
        expr: probe_ssl_earliest_cert_expiry - time() < 14 * 86400
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks."

  - name: data
    rules:
      - alert: NoPrimary
        expr: absent(patroni_primary == 1)
        for: 30s
        annotations:
          summary: "No database is the primary, so nobody is matched and nothing is confirmed."
      - alert: StandbyMissing
        expr: (sum(patroni_sync_standby) or vector(0)) < count(up{job="database"}) - 1
        for: 1m
        annotations:
          summary: "A standby is not keeping up. With none, nothing is confirmed."
      - alert: PapersLost
        expr: sum(increase(league_lost_total[10m])) > 0
        annotations:
          summary: "Players hold receipts that the database lacks, so it is older than what the league has signed."
      - alert: LeagueFailing
        expr: >
          sum(increase(league_requests_total{status=~"5.."}[30s])) >= 10
          > 0.05 * sum(increase(league_requests_total[30s]))
        for: 1m
        annotations:
          summary: "The league fails over 5% of its requests."

  - name: builds
    rules:
      - record: build:summaries:increase1m
        expr: sum by (build) (increase(league_summaries_total[1m]))
      - alert: BuildBreaksRaces
        expr: >
          sum by (build) (increase(league_summaries_total{ending!~"finished|left"}[1m])) >= 20
          > 0.2 * build:summaries:increase1m
        for: 15s
        annotations:
          summary: "Over a fifth of the players of {{ $labels.build }} get no finish, without having left."
      - alert: BuildDesyncs
        expr: sum by (build) (increase(league_race_desyncs_total[1m])) >= 10 > 0.02 * build:summaries:increase1m
        for: 15s
        annotations:
          summary: "The physics of {{ $labels.build }} differ between players."
      - alert: BuildStalls
        expr: >
          sum by (build) (increase(league_race_stall_ratio_count[1m]))
          - sum by (build) (increase(league_race_stall_ratio_bucket{le="0.03"}[1m])) >= 20
          > 0.2 * build:summaries:increase1m
        for: 15s
        annotations:
          summary: "Over a fifth of the players of {{ $labels.build }} stall for over 3% of a race."
      # A game that crashes sends nothing. If races last over a minute, add the rest to the offset.
      - alert: BuildIsSilent
        expr: >
          sum by (build) (increase(league_seats_total[30s] offset 75s)) >= 40
          unless sum by (build) (increase(league_summaries_total[30s]))
          > 0.1 * sum by (build) (increase(league_seats_total[30s] offset 75s))
          unless max by (build) (league_build_closed) == 1
        for: 15s
        annotations:
          summary: "The players of {{ $labels.build }} are called to races, and hardly any comes back."
