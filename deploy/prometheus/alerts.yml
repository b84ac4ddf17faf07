# docs/operations.md says what to do about each alert. The rules assume one cluster for each Prometheus server.
groups:
  - name: attestlog
    rules:
      - alert: AttestlogNoFinality
        expr: min(attestlog_clock_seconds - attestlog_final_timestamp_seconds) > 5
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No node has a block from the last 5 s, so payments have stopped."

      - alert: AttestlogNoMetrics
        expr: absent(attestlog_final_height)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node is scraped, so most other alerts cannot fire."

      # A sequencer that is starting or cut off hears too few verifiers, hence max.
      - alert: AttestlogLiveStakeNearQuorum
        expr: max(attestlog_live_stake_ratio) < 0.8
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the stake is live, and the log stops at two thirds."

      - alert: AttestlogFork
        expr: attestlog_forked == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} saw conflicting finality certificates."

      - alert: AttestlogDivergence
        expr: increase(attestlog_reports_total{kind="divergence"}[1h]) > 0 or on (instance) attestlog_diverged == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reported that executions of a block differ."

      - alert: AttestlogMisbehavior
        expr: increase(attestlog_reports_total{kind=~"equivocation|invalid_block"}[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reported a fault of kind {{ $labels.kind }}."

      - alert: AttestlogProcessDown
        expr: up{job="attestlog"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      - alert: AttestlogVerifierNotVoting
        expr: max by (verifier) (attestlog_verifier_live) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No sequencer receives votes from {{ $labels.verifier }}."

      - alert: AttestlogNodeLagging
        expr: attestlog_clock_seconds - attestlog_final_timestamp_seconds > 10
          and on () min(attestlog_clock_seconds - attestlog_final_timestamp_seconds) <= 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind the log."

      - alert: AttestlogLogIncomplete
        expr: attestlog_log_missing_blocks > 0 and delta(attestlog_log_missing_blocks[30m]) >= 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} blocks, and its backfill makes no progress."

      - alert: AttestlogGatewayUnavailable
        expr: attestlog_gateway_ready * attestlog_gateway_sequencer_accepting == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot read or cannot submit."

      - alert: AttestlogDiskLow
        expr: attestlog_disk_available_ratio < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its data disk free."

      # A node stops when its journal cannot be written.
      - alert: AttestlogDiskAlmostFull
        expr: attestlog_disk_available_ratio < 0.05
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its data disk free."

      # A quarter of the default max_clock_skew. The difference includes the latency of the scrape request.
      - alert: AttestlogClockSkew
        expr: abs(attestlog_clock_seconds - timestamp(attestlog_clock_seconds)) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from that of Prometheus by {{ $value | humanizeDuration }}."
