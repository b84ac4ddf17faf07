# Run with: promtool test rules alerts.test.yml
# Each case lists every firing alert, so it also shows that the others stay silent.
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: a healthy cluster, a short restart and a starting sequencer raise nothing
    interval: 5s
    input_series:
      - {series: 'attestlog_final_height{instance="a"}', values: 1+25x100}
      - {series: 'attestlog_clock_seconds{instance="a"}', values: 0.1+5x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="a"}', values: 0+5x100}
      - {series: 'attestlog_live_stake_ratio{instance="a"}', values: 0.97x100}
      - {series: 'attestlog_live_stake_ratio{instance="b"}', values: 0x100}
      - {series: 'attestlog_verifier_live{instance="a",verifier="v"}', values: 1x100}
      - {series: 'attestlog_verifier_live{instance="b",verifier="v"}', values: 0x100}
      - {series: 'attestlog_reports_total{instance="a",kind="divergence"}', values: 0x100}
      - {series: 'attestlog_reports_total{instance="a",kind="amnesia"}', values: 0x10 1x90}
      - {series: 'attestlog_disk_available_ratio{instance="a"}', values: 0.2x100}
      - {series: 'up{job="attestlog",instance="v"}', values: 1x89 0x10}
    promql_expr_test:
      - {expr: &firing 'count by (alertname, instance, verifier) (ALERTS{alertstate="firing"})', eval_time: 8m, exp_samples: []}

  - name: a lost quorum is one stall, not a lag of each node
    interval: 5s
    input_series:
      - {series: 'attestlog_final_height{instance="a"}', values: 9x100}
      - {series: 'attestlog_clock_seconds{instance="a"}', values: 0+5x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="a"}', values: 0+5x12 60x88}
      - {series: 'attestlog_live_stake_ratio{instance="a"}', values: 1x12 0.6x88}
      - {series: 'attestlog_gateway_ready{instance="gateway"}', values: 1x100}
      - {series: 'attestlog_gateway_sequencer_accepting{instance="gateway"}', values: 1x12 0x88}
    promql_expr_test:
      - {expr: *firing, eval_time: 80s, exp_samples: []}
      - expr: *firing
        eval_time: 85s
        exp_samples: [{labels: '{alertname="AttestlogNoFinality"}', value: 1}]
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="AttestlogNoFinality"}', value: 1}
          - {labels: '{alertname="AttestlogLiveStakeNearQuorum"}', value: 1}
          - {labels: '{alertname="AttestlogGatewayUnavailable",instance="gateway"}', value: 1}
    alert_rule_test:
      - alertname: AttestlogLiveStakeNearQuorum
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "60% of the stake is live, and the log stops at two thirds."}

  - name: faults of single nodes name those nodes
    interval: 5s
    input_series:
      - {series: 'attestlog_final_height{instance="a"}', values: 1+25x100}
      - {series: 'attestlog_clock_seconds{instance="a"}', values: 0+5x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="a"}', values: 0+5x100}
      - {series: 'attestlog_clock_seconds{instance="lagging"}', values: 0+5x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="lagging"}', values: 0+2x100}
      - {series: 'attestlog_clock_seconds{instance="ahead"}', values: 0.3+5x100}
      - {series: 'attestlog_clock_seconds{instance="behind"}', values: -0.3+5x100}
      - {series: 'attestlog_disk_available_ratio{instance="low"}', values: 0.1x100}
      - {series: 'attestlog_disk_available_ratio{instance="full"}', values: 0.5x80 0.04x20}
      - {series: 'attestlog_verifier_live{instance="a",verifier="down"}', values: 0x100}
      - {series: 'up{job="attestlog",instance="down"}', values: 0x100}
      - {series: 'up{job="other",instance="unrelated"}', values: 0x100}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="AttestlogNodeLagging",instance="lagging"}', value: 1}
          - {labels: '{alertname="AttestlogClockSkew",instance="ahead"}', value: 1}
          - {labels: '{alertname="AttestlogClockSkew",instance="behind"}', value: 1}
          - {labels: '{alertname="AttestlogDiskLow",instance="low"}', value: 1}
          - {labels: '{alertname="AttestlogDiskAlmostFull",instance="full"}', value: 1}
          - {labels: '{alertname="AttestlogVerifierNotVoting",verifier="down"}', value: 1}
          - {labels: '{alertname="AttestlogProcessDown",instance="down"}', value: 1}

  - name: a skipped sequencer is one alert, which a single node cannot raise
    interval: 5s
    input_series:
      - {series: 'attestlog_final_height{instance="a"}', values: 1+25x100}
      - {series: 'attestlog_final_height{instance="b"}', values: 1+25x100}
      - {series: 'attestlog_final_height{instance="liar"}', values: 1+25x100}
      - {series: 'attestlog_sequencer_skipped{instance="a",sequencer="s",reason="slow"}', values: 1x80 stale}
      - {series: 'attestlog_sequencer_skipped{instance="b",sequencer="s",reason="slow"}', values: 1x80 stale}
      - {series: 'attestlog_sequencer_skipped{instance="liar",sequencer="t",reason="lying"}', values: 1x100}
      - {series: 'attestlog_problem{instance="a",kind="sequencer_skipped"}', values: 1x100}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="AttestlogSequencerSkipped"}', value: 1}]
      - {expr: *firing, eval_time: 8m, exp_samples: []}

  - name: a slow node is one alert, which one sequencer of three can neither raise nor silence
    interval: 5s
    input_series:
      - {series: 'attestlog_final_height{instance="a"}', values: 1+25x100}
      - {series: 'attestlog_node_slow{instance="a",node="slow"}', values: 1x80 0x20}
      - {series: 'attestlog_node_slow{instance="b",node="slow"}', values: 1x80 0x20}
      - {series: 'attestlog_node_slow{instance="liar",node="slow"}', values: -9x100}
      - {series: 'attestlog_node_slow{instance="a",node="fast"}', values: 0x100}
      - {series: 'attestlog_node_slow{instance="b",node="fast"}', values: 0x100}
      - {series: 'attestlog_node_slow{instance="liar",node="fast"}', values: 1x100}
      - {series: 'attestlog_problem{instance="a",kind="slow_node"}', values: 1x100}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="AttestlogNodeSlow",node="slow"}', value: 1}]
      - {expr: *firing, eval_time: 8m, exp_samples: []}

  - name: a report alerts for an hour, also after the node restarts
    interval: 1m
    input_series:
      - {series: 'attestlog_final_height{instance="a"}', values: 1+300x70}
      - {series: 'attestlog_reports_total{instance="a",kind="divergence"}', values: 0 0 1 0x67}
      - {series: 'attestlog_reports_total{instance="b",kind="equivocation"}', values: 0 0 1x68}
      - {series: 'attestlog_diverged{instance="c"}', values: 0 0 1x40 0x30}
      - {series: 'attestlog_forked{instance="d"}', values: 0 0 1x40 0x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="AttestlogDivergence",instance="a"}', value: 1}
          - {labels: '{alertname="AttestlogMisbehavior",instance="b"}', value: 1}
          - {labels: '{alertname="AttestlogDivergence",instance="c"}', value: 1}
          - {labels: '{alertname="AttestlogFork",instance="d"}', value: 1}
      - {expr: *firing, eval_time: 65m, exp_samples: []}

  - name: only a backfill without progress alerts
    interval: 1m
    input_series:
      - {series: 'attestlog_final_height{instance="a"}', values: 1+300x70}
      - {series: 'attestlog_log_missing_blocks{instance="stuck"}', values: 0 500x69}
      - {series: 'attestlog_log_missing_blocks{instance="progressing"}', values: 0 9000-10x69}
    promql_expr_test:
      - expr: *firing
        eval_time: 45m
        exp_samples: [{labels: '{alertname="AttestlogLogIncomplete",instance="stuck"}', value: 1}]

  - name: one node that sees a lasting shortage of copies alerts
    interval: 1m
    input_series:
      - {series: 'attestlog_final_height{instance="a"}', values: 1+300x10}
      - {series: 'attestlog_problem{instance="lasting",kind="history_at_risk"}', values: 1x10}
      - {series: 'attestlog_problem{instance="brief",kind="history_at_risk"}', values: 0x7 1x2}
      - {series: 'attestlog_problem{instance="unaware",kind="history_at_risk"}', values: 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: [{labels: '{alertname="AttestlogHistoryAtRisk",instance="lasting"}', value: 1}]

  - name: a wall clock that differs from the cluster's time alerts
    interval: 5s
    input_series:
      - {series: 'attestlog_final_height{instance="a"}', values: 1+25x20}
      - {series: 'attestlog_problem{instance="stepped",kind="clock_skew"}', values: 0 1x20}
      - {series: 'attestlog_problem{instance="corrected",kind="clock_skew"}', values: 0 1x3 0x16}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: [{labels: '{alertname="AttestlogClockStep",instance="stepped"}', value: 1}]

  - name: missing targets alert
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{labels: '{alertname="AttestlogNoMetrics"}', value: 1}]

  - name: neither a slow clock nor a node that invents progress hides a stall
    interval: 5s
    input_series:
      - {series: 'attestlog_final_height{instance="a"}', values: 9x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="a"}', values: 0+5x12 60x88}
      - {series: 'attestlog_clock_seconds{instance="a"}', values: 0+5x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="slow"}', values: 0+5x12 60x88}
      - {series: 'attestlog_clock_seconds{instance="slow"}', values: -600+5x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="liar"}', values: 0+5x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="liar",copy="1"}', values: 0+5x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="liar",copy="2"}', values: 0+5x100}
      - {series: 'attestlog_live_stake_ratio{instance="a"}', values: 1x12 0.6x88}
      - {series: 'attestlog_live_stake_ratio{instance="liar"}', values: 1x100}
      - {series: 'attestlog_verifier_live{instance="a",verifier="v"}', values: 1x12 0x88}
      - {series: 'attestlog_verifier_live{instance="liar",verifier="v"}', values: 1x100}
      - {series: 'attestlog_verifier_live{instance="liar",verifier="v",copy="1"}', values: 1x100}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="AttestlogNoFinality"}', value: 1}
          - {labels: '{alertname="AttestlogLiveStakeNearQuorum"}', value: 1}
          - {labels: '{alertname="AttestlogVerifierNotVoting",verifier="v"}', value: 1}
          - {labels: '{alertname="AttestlogClockSkew",instance="slow"}', value: 1}

  - name: one node that has stopped or runs ahead is no stall and makes no other node lag
    interval: 5s
    input_series:
      - {series: 'attestlog_final_height{instance="a"}', values: 1+25x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="a"}', values: 0+5x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="b"}', values: 0+5x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="liar"}', values: 9000+5x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="c"}', values: 0+5x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="stopped"}', values: 0x100}
      - {series: 'attestlog_problem{instance="a",kind="no_finality"}', values: 0x100}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples: [{labels: '{alertname="AttestlogNodeLagging",instance="stopped"}', value: 1}]

  - name: a report alerts for an hour although it preceded the first scrape or fell into a long gap
    interval: 1m
    input_series:
      - {series: 'attestlog_final_height{instance="a"}', values: 1+300x200}
      - {series: 'attestlog_reports_total{instance="a",kind="equivocation"}', values: _x100 1x100}
      - {series: 'attestlog_reports_total{instance="b",kind="divergence"}', values: 0x9 _x90 1x100}
      - {series: 'attestlog_reports_total{instance="old",kind="divergence"}', values: 1x9 _x90 1x100}
      # Two series that differ only in a label that the rule sets would make its evaluation fail.
      - {series: 'attestlog_reports_total{instance="liar",kind="equivocation",severity="1"}', values: _x100 1x100}
      - {series: 'attestlog_reports_total{instance="liar",kind="equivocation",severity="2"}', values: _x100 1x100}
    promql_expr_test:
      - expr: *firing
        eval_time: 130m
        exp_samples:
          - {labels: '{alertname="AttestlogMisbehavior",instance="a"}', value: 1}
          - {labels: '{alertname="AttestlogDivergence",instance="b"}', value: 1}
          - {labels: '{alertname="AttestlogMisbehavior",instance="liar"}', value: 1}
      - {expr: *firing, eval_time: 165m, exp_samples: []}

  - name: gateways that cannot pay alert although the nodes look healthy
    interval: 5s
    input_series:
      - {series: 'attestlog_final_height{instance="a"}', values: 1+25x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="a"}', values: 0+5x100}
      - {series: 'attestlog_gateway_ready{job="attestlog",instance="revoked"}', values: 0x100}
      - {series: 'attestlog_gateway_sequencer_accepting{job="attestlog",instance="revoked"}', values: 1x100}
      - {series: 'attestlog_problem{instance="revoked",kind="signer_unusable"}', values: 1x100}
      - {series: 'attestlog_gateway_ready{job="attestlog",instance="dead"}', values: 1x10 stale}
      - {series: 'up{job="attestlog",instance="dead"}', values: 1x10 0x90}
      - {series: 'attestlog_gateway_results_total{instance="slow",status="pending"}', values: 0+10x100}
      - {series: 'attestlog_gateway_results_total{instance="slow",status="committed"}', values: 0+90x100}
      - {series: 'attestlog_gateway_http_responses_total{instance="full",code="429"}', values: 0+10x100}
      - {series: 'attestlog_gateway_http_responses_total{instance="full",code="200"}', values: 0+90x100}
      - {series: 'attestlog_dropped_log_lines_total{instance="mute"}', values: 0+1x100}
      - {series: 'attestlog_peer_throttled_seconds_total{instance="flooded",peer="a"}', values: 0+1x100}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="AttestlogGatewayUnavailable",instance="revoked"}', value: 1}
          - {labels: '{alertname="AttestlogProblem",instance="revoked"}', value: 1}
          - {labels: '{alertname="AttestlogGatewayUnavailable",instance="dead"}', value: 1}
          - {labels: '{alertname="AttestlogProcessDown",instance="dead"}', value: 1}
          - {labels: '{alertname="AttestlogPaymentsPending",instance="slow"}', value: 1}
          - {labels: '{alertname="AttestlogGatewayRefusing",instance="full"}', value: 1}
          - {labels: '{alertname="AttestlogLogLinesDropped",instance="mute"}', value: 1}
          - {labels: '{alertname="AttestlogPeerThrottled",instance="flooded"}', value: 1}

  - name: a gateway's verified view shows a stall, and one remaining target does not hide the loss of the others
    interval: 5s
    input_series:
      - {series: 'attestlog_final_height{instance="liar"}', values: 1+25x100}
      - {series: 'attestlog_final_timestamp_seconds{instance="liar"}', values: 0+5x100}
      - {series: 'attestlog_problem{instance="liar",kind="no_finality"}', values: 0x100}
      - {series: 'attestlog_problem{instance="gateway",kind="no_finality"}', values: 1x100}
      - {series: 'attestlog_gateway_ready{instance="gateway"}', values: 0x100}
      - {series: 'up{job="attestlog",instance="liar"}', values: 1x100}
      - {series: 'up{job="attestlog",instance="a"}', values: 0x100}
      - {series: 'up{job="attestlog",instance="b"}', values: 0x100}
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing",severity="critical"})'
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="AttestlogNoFinality"}', value: 1}
          - {labels: '{alertname="AttestlogNoMetrics"}', value: 1}
          - {labels: '{alertname="AttestlogGatewayUnavailable"}', value: 1}

  - name: a capacity warns at 80% and is critical at 95%, also when only one signer's share is that full
    interval: 1m
    input_series:
      - {series: 'attestlog_capacity_used{instance="a",resource="keys",scope="signer"}', values: 96x20}
      - {series: 'attestlog_capacity_limit{instance="a",resource="keys",scope="signer"}', values: 100x20}
      - {series: 'attestlog_capacity_used{instance="a",resource="holds",scope="total"}', values: 81x20}
      - {series: 'attestlog_capacity_limit{instance="a",resource="holds",scope="total"}', values: 100x20}
      - {series: 'attestlog_capacity_used{instance="a",resource="accounts",scope="total"}', values: 79x20}
      - {series: 'attestlog_capacity_limit{instance="a",resource="accounts",scope="total"}', values: 100x20}
    promql_expr_test:
      - expr: 'count by (alertname, resource) (ALERTS{alertstate="firing",alertname=~"AttestlogCapacity.*"})'
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AttestlogCapacityLow",resource="holds"}', value: 1}
          - {labels: '{alertname="AttestlogCapacityLow",resource="keys"}', value: 1}
          - {labels: '{alertname="AttestlogCapacityAlmostFull",resource="keys"}', value: 1}

  - name: each condition of an archive is one alert, and a short outage is none
    interval: 1m
    input_series:
      - {series: 'attestlog_archive_problem{instance="a",archive="x",condition="unreachable"}', values: 1x20}
      - {series: 'attestlog_archive_problem{instance="a",archive="x",condition="slow"}', values: 1x20}
      - {series: 'attestlog_archive_problem{instance="a",archive="x",condition="unwritable"}', values: 1x20}
      - {series: 'attestlog_archive_problem{instance="a",archive="x",condition="behind"}', values: 1x20}
      - {series: 'attestlog_archive_problem{instance="a",archive="x",condition="incomplete"}', values: 1x20}
      - {series: 'attestlog_archive_problem{instance="a",archive="x",condition="damaged"}', values: 1x20}
      - {series: 'attestlog_archive_problem{instance="a",archive="x",condition="foreign"}', values: 1x20}
      - {series: 'attestlog_archive_problem{instance="b",archive="x",condition="slow"}', values: 1x20}
      - {series: 'attestlog_archive_problem{instance="c",archive="y",condition="unreachable"}', values: 0x7 1x12}
      - {series: 'attestlog_disk_remaining_seconds{instance="a"}', values: 86400x20}
      - {series: 'attestlog_disk_remaining_seconds{instance="b"}', values: 864000x20}
      - {series: 'attestlog_disk_remaining_seconds{instance="c"}', values: 86400x20}
    promql_expr_test:
      - expr: 'count by (alertname, instance, condition) (ALERTS{alertstate="firing",alertname=~"AttestlogArchive.*"})'
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AttestlogArchiveStalled",condition="unreachable"}', value: 1}
          - {labels: '{alertname="AttestlogArchiveStalled",condition="slow"}', value: 1}
          - {labels: '{alertname="AttestlogArchiveStalled",condition="unwritable"}', value: 1}
          - {labels: '{alertname="AttestlogArchiveStalled",condition="behind"}', value: 1}
          - {labels: '{alertname="AttestlogArchiveDamaged",condition="incomplete"}', value: 1}
          - {labels: '{alertname="AttestlogArchiveDamaged",condition="damaged"}', value: 1}
          - {labels: '{alertname="AttestlogArchiveDamaged",condition="foreign"}', value: 1}
          - {labels: '{alertname="AttestlogArchiveFillsDisk",instance="a"}', value: 1}
