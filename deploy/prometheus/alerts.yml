# docs/operations.md says what to do about each alert. The rules assume one cluster for each Prometheus server.
#
# One node may lie or have a wrong clock, and must not be able to silence an alert about the others:
# - A rule about the cluster fires when half of its sources agree, and never trusts a minimum or a maximum.
# - Each process is reduced to one series first, so extra labels neither add weight nor make a rule fail.
# - Only AttestlogClockSkew reads a node's clock.
groups:
  - name: attestlog
    rules:
      # Block timestamps strictly increase, so a node whose last two scrapes show the same one has no new block.
      - alert: AttestlogNoFinality
        expr: >-
          avg(min by (instance) (idelta(attestlog_final_timestamp_seconds[5m]) > bool 0)
            and on (instance) attestlog_final_timestamp_seconds) <= 0.5
          or min(attestlog_problem{kind="no_finality"} and on (instance) attestlog_gateway_ready) == 1
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "Half of the nodes, or all gateways, see no new final block, so payments have stopped."

      - alert: AttestlogNoMetrics
        expr: >-
          absent(attestlog_final_height)
          or (count(up{job="attestlog"} == 0) > 1 and avg(up{job="attestlog"}) <= 0.5)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node, or at most half of the processes, can be scraped, so other alerts may be silent."

      # A sequencer that hears nobody is starting or cut off, and counts only if all are like that.
      - alert: AttestlogLiveStakeNearQuorum
        expr: >-
          (min(attestlog_live_stake_ratio > 0) and avg(min by (instance) (attestlog_live_stake_ratio > 0) < bool 0.8) >= 0.5)
          or max(attestlog_live_stake_ratio) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the stake is live, and the log stops at two thirds."

      - alert: AttestlogFork
        expr: max by (job, instance) (attestlog_forked) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} saw conflicting finality certificates."

      # Reports of the last hour. `increase` misses those made while the node was not scraped, so the count, which
      # survives restarts, is also compared with the last one known an hour ago, or with zero.
      - record: attestlog:recent_reports
        expr: >-
          max by (job, instance, kind) (
            increase(attestlog_reports_total[1h]) > 0
            or attestlog_reports_total - last_over_time(attestlog_reports_total[1d] offset 1h) > 0
            or (attestlog_reports_total > 0 unless last_over_time(attestlog_reports_total[1d] offset 1h))
          )

      - alert: AttestlogDivergence
        expr: >-
          max by (job, instance) (attestlog:recent_reports{kind="divergence"}) > 0
          or max by (job, instance) (attestlog_diverged) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reported that executions of a block differ."

      - alert: AttestlogMisbehavior
        expr: max by (job, instance, kind) (attestlog:recent_reports{kind=~"equivocation|invalid_block"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reported a fault of kind {{ $labels.kind }}."

      - alert: AttestlogSequencerSkipped
        expr: >-
          count by (sequencer, reason) (max by (instance, sequencer, reason) (attestlog_sequencer_skipped) == 1)
          >= scalar(count(max by (instance) (attestlog_final_height))) / 2
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The verifiers skip {{ $labels.sequencer }} as {{ $labels.reason }}."

      - alert: AttestlogNodeSlow
        expr: avg by (node) (max by (instance, node) (attestlog_node_slow == bool 1)) >= 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is slow: its votes are late, or it yields its turns."

      - alert: AttestlogProblem
        expr: max by (job, instance, kind) (attestlog_problem{kind!~"state_sync|history_at_risk|sequencer_skipped|slow_node|node_report"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a problem of kind {{ $labels.kind }}; its /v1/status has the details."

      - alert: AttestlogProcessDown
        expr: up{job="attestlog"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      - alert: AttestlogVerifierNotVoting
        expr: >-
          avg by (verifier) (min by (instance, verifier) (attestlog_verifier_live == bool 1)
            unless on (instance) attestlog_live_stake_ratio == 0) <= 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Half of the sequencers or more receive no votes from {{ $labels.verifier }}."

      - alert: AttestlogNodeLagging
        expr: >-
          scalar(quantile(0.5, min by (instance) (attestlog_final_timestamp_seconds - timestamp(attestlog_final_timestamp_seconds))))
          - min by (job, instance) (attestlog_final_timestamp_seconds - timestamp(attestlog_final_timestamp_seconds)) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind the other nodes."

      - alert: AttestlogHistoryAtRisk
        expr: max by (job, instance) (attestlog_problem{kind="history_at_risk"}) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees too few copies of some final blocks; its /v1/status names the heights. Empty no disk."

      # Many nodes share an archive, so these are one alert for each archive and condition.
      - alert: AttestlogArchiveStalled
        expr: count by (archive, condition) (attestlog_archive_problem{condition=~"unreachable|slow|unwritable|behind"} == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes find the archive {{ $labels.archive }} {{ $labels.condition }}, which stops their pruning."

      - alert: AttestlogArchiveDamaged
        expr: count by (archive, condition) (attestlog_archive_problem{condition=~"incomplete|damaged|foreign"} == 1)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes find the archive {{ $labels.archive }} {{ $labels.condition }}; their /v1/status has the cause."

      - alert: AttestlogArchiveFillsDisk
        expr: >-
          min by (job, instance) (attestlog_disk_remaining_seconds) < 7 * 86400
          and on (instance) attestlog_archive_problem == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "An archive of {{ $labels.instance }} has a problem. Without pruning, its disk lasts {{ $value | humanizeDuration }}."

      - alert: AttestlogLogIncomplete
        expr: max by (job, instance) (attestlog_log_missing_blocks > 0 and delta(attestlog_log_missing_blocks[30m]) >= 0)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} blocks, and its backfill makes no progress."

      - alert: AttestlogGatewayUnavailable
        expr: >-
          min by (job, instance) (attestlog_gateway_ready == 0 or attestlog_gateway_sequencer_accepting == 0
            or (up == 0 and on (job, instance) last_over_time(attestlog_gateway_ready[1d])))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot pay, or cannot be scraped."

      - alert: AttestlogPaymentsPending
        expr: >-
          sum by (job, instance) (rate(attestlog_gateway_results_total{status="pending"}[2m]))
          / sum by (job, instance) (rate(attestlog_gateway_results_total[2m])) > 0.05
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answers {{ $value | humanizePercentage }} of its transfers with pending."

      - alert: AttestlogGatewayRefusing
        expr: >-
          sum by (job, instance) (rate(attestlog_gateway_http_responses_total{code=~"429|5.."}[2m]))
          / sum by (job, instance) (rate(attestlog_gateway_http_responses_total[2m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers {{ $value | humanizePercentage }} of its requests with 429 or 5xx."

      - alert: AttestlogLogLinesDropped
        expr: max by (job, instance) (increase(attestlog_dropped_log_lines_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The standard error of {{ $labels.instance }} is closed, full or not being read."

      - alert: AttestlogPeerThrottled
        expr: max by (job, instance, peer) (rate(attestlog_peer_throttled_seconds_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} keeps exceeding its budget at {{ $labels.instance }}."

      - alert: AttestlogCapacityLow
        expr: max by (job, resource, scope) (attestlog_capacity_used / attestlog_capacity_limit) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the {{ $labels.scope }} capacity for {{ $labels.resource }} is in use."

      # The ledger rejects an operation that needs a full capacity.
      - alert: AttestlogCapacityAlmostFull
        expr: max by (job, resource, scope) (attestlog_capacity_used / attestlog_capacity_limit) > 0.95
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the {{ $labels.scope }} capacity for {{ $labels.resource }} is in use."

      - alert: AttestlogDiskLow
        expr: min by (job, instance) (attestlog_disk_available_ratio) < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its data disk free."

      # A node stops when its journal cannot be written.
      - alert: AttestlogDiskAlmostFull
        expr: min by (job, instance) (attestlog_disk_available_ratio) < 0.05
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its data disk free."

      # Unlike AttestlogClockSkew, this also fires when the clock of Prometheus has stepped with the others.
      - alert: AttestlogClockStep
        expr: max by (job, instance) (attestlog_problem{kind="clock_skew"}) == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} differs from the cluster's time; its /v1/status has the values."

      # A quarter of the default max_clock_skew. The difference includes the latency of the scrape request.
      - alert: AttestlogClockSkew
        expr: max by (job, instance) (abs(attestlog_clock_seconds - timestamp(attestlog_clock_seconds))) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from that of Prometheus by {{ $value | humanizeDuration }}."
