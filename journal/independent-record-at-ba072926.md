# An independent record against every promise, at ba072926

A model that wrote none of this code recorded clients' requests under faults, and checked them with a checker that shares no code with the product.
13 records with unequal stakes, at up to 1,000 transfers/s, hold 1,222,464 log entries and gave 12,630,658 checks. Of 50 planted alterations, the checker detected the 44 that ran.
Of 127 promises, 94 held, 8 were broken and 25 were not recorded. The ids are those of the list of promises at cf09303.

The finds that broke them were fixed afterwards, except that the gateway's metric for `node_report` is always 0. **The record was not repeated after those fixes.**

## Failed checks

| Check | Explanation |
| --- | --- |
| keyed_id_not_rejected | Those inspected: the known issue of an id that expires on its way, or a full key capacity. The request's own answer was right. |
| reply_within_10_s | In the records whose descriptor limit kept the gateway from accepting the connection. |
| retry_latency | Pruned ids stay `pending` while a possible holder is down (documented), and one retry of 5.2 s across two faults. |
| observer_holds_key | Those inspected: a request with an id 12 hours older than its key's binding, for which `unknown` is documented. |
| replaced_status_is_final | The recorder used one id in different requests; `conflict` is documented. |
| audit | Once: the archive of a joined, wiped verifier had no manifest 26 s after its backfill, which followed a full disk. With failing writes, two repeats had the manifest 7 and 21 s after the fault ended, and passed the audit. That fits the retry delay of 30 s. |
| problem_has_metric | `node_report_has_no_metric` |

Two records were discarded and repeated. In one, RUST_BACKTRACE=1 hung a verifier whose allocation failed during a panic.
The other ran beside the tester's own bursts, at a load average of 470. Neither lost or altered an acknowledged entry.

## Promises

| Id | Result | Checks (failures) | Note |
| --- | --- | --- | --- |
| B1 | held | acknowledged 543,335, bench_acknowledged 481,946, lookups 158,427, log_pages 983,088, audit 125 (1) |  |
| B2 | held | agreement 11,309, same_head 159, audit 125 (1) |  |
| B3 | held | balance_reads 41,200, hold_reads 17,701, monotonic_reads 133,423 |  |
| B4 | **broken** | request_latency 64,590, bench_latency 483,183, receipt_gap 47,439, retry_latency 57,070 (5), retry_latency_without_observer 4,428 | `paused_report_silences_origin`. No record shows it. |
| B5 | not recorded |  | Votes are invisible to clients; no height had two hashes. |
| B6 | held | agreement 11,309, audit 125 (1) | A clock read and map order on a minority and three sequencers. |
| B7 | held | rejoin 144 | Under a minute behind. |
| B8 | not recorded |  | Three cores: the records ran at up to 1,000/s with 5 to 7 verifiers. |
| B9 | held | feed 1,222,478, sink 62,693, audit 125 (1) |  |
| B10 | held | certificate_stake 21,610, same_head 159, ledger_rules 1,222,464 |  |
| P1 | held | certificate_stake 21,610 |  |
| P2 | held | ledger_rules 1,222,464, no_unsent_entry 124,803, replaced_id_has_no_outcome 435 |  |
| P3 | not recorded |  | Votes are invisible to clients; no height had two hashes. |
| P4 | held | quarantine_is_reported 1, log_continues_in_quarantine 42, quarantined_is_pending_or_expired 1, quarantined_expires 1 |  |
| P5 | not recorded |  | No event of this kind occurred in the records. |
| P6 | not recorded |  | Needs other builds or machines. |
| P7 | held | agreement 11,309, audit 125 (1) | `divergence` record; the reports' contents were not checked. |
| P8 | **broken** | request_latency 64,590, bench_latency 483,183 | `paused_report_silences_origin` |
| P9 | **broken** | receipt_gap 47,439, rejoin 144 | `one_expired_retry_drops_later_payments`, `paused_report_silences_origin` |
| P10 | held | payment_under_1_s_with_slow_sequencer 263 | One fault (delay 300 ms), and only the 1 s bound. |
| P11 | **broken** | request_latency 64,590 | `paused_report_silences_origin` |
| P12 | held | skip_is_reported 10, turns_are_regained 1 |  |
| P13 | held | no_crash 14, follower_stays_up 348 | A probe: at 90,000/s healthy nodes stay under 360 MiB, and those with a hung journal level off at 1.1 to 1.6 GiB. No soak. |
| P14 | held | ready_after_sighup_junk_and_idle_connections 12 |  |
| P15 | held | block_interval 177 |  |
| P16 | held | small_token_under_5_s 11, bulk_waits 16 | Bursts only. `one_expired_retry_drops_later_payments` can apply to one. |
| P17 | held | agreement 11,309 |  |
| P18 | held | rejoin 144 |  |
| P19 | held | fresh_reads 70,622, read_availability 34,356 |  |
| P20 | held | monotonic_reads 133,423 |  |
| P21 | held | min_height 20,940, empty_page 266, min_height_needs_no_quorum 10 |  |
| P22 | held | log_pages 983,088, cutoff 6,000, empty_page 266 |  |
| P23 | held | history 7,054 |  |
| P24 | held | request_latency 64,590 | Only beside the record's readers and old retries; p99 was not measured. |
| P25 | held | pending_lookups 17,219, only_gateway_says_expired 1,206, absence 4,916 |  |
| P26 | held | balance_reads 41,200, hold_reads 17,701, lookups 158,427 |  |
| P27 | held | min_height_needs_no_quorum 10, limit_is_lowered 1 |  |
| P28 | held | ledger_rules 1,222,464, currency_totals 52 |  |
| P29 | held | limits 625,120, ledger_rules 1,222,464 |  |
| P30 | held | hold_resolves_once 61,768, hold_expiry 110,646 |  |
| P31 | held | ledger_rules 1,222,464 |  |
| P32 | held | ledger_rules 1,222,464 |  |
| P33 | held | ledger_rules 1,222,464 |  |
| P34 | **broken** | key_pays_once 2,857, key_never_expired 46,600, key_namespace 462 | `gateway_with_slow_clock_says_unknown`. No key paid twice. |
| P35 | held | key_first_outcome 52,522, key_conflict 2,780, repeated_request_pays_once 8,888, key_repeated_ids 6,151 |  |
| P36 | held | key_replacement_range 435, key_id_too_old 631, refuses_invalid_header 2,690 |  |
| P37 | held | hold_expiry 110,646, balance_reads 41,200 |  |
| P38 | held | key_pays_once 2,857, hold_reads 17,701, audit 125 (1) |  |
| P39 | held | acknowledged 543,335, conflict 42,170, status_is_final 66,704 |  |
| P40 | held | refusal_submits_nothing 22,479, error_format 29,845, error_field 2,692, connection_after_403 4,194 |  |
| P41 | held | result_order 757,316, expired 25,660, reply_within_10_s 136,302 (10), keyed_status_is_final 5,257, replaced_status_is_final 3,631 (3), keyed_id_not_rejected 8,845 (36) | See the failures below. |
| P42 | held | group_answer 231,288, group_atomicity 282,130, linked_entries 38,613, replaced_id_has_no_outcome 435 |  |
| P43 | **broken** | unknown 13,191, key_before_genesis 435 | `recover_with_fast_clock_hides_history`. Also one probe in a probe. |
| P44 | held | refuses_forged 313, no_revoked_signer 1,162,651 |  |
| P45 | held | refuses_invalid 3,283 |  |
| P46 | held | permission_refusal 292, permission_change 119 |  |
| P47 | held | ledger_rules 1,222,464 |  |
| P48 | held | timeout_is_kept 48, altered_reply_is_not_believed 48 | Python only; one flipped bit in each reply. |
| P49 | held | large_call 1 | Only the results' order. |
| P50 | not recorded |  | A property of a client package or of its environment. |
| P51 | held | timeout_is_pending 1, value_error_sends_nothing 1 |  |
| P52 | not recorded |  | A property of a client package or of its environment. |
| P53 | held | monotonic_reads 133,423 |  |
| P54 | not recorded |  | A property of a client package or of its environment. |
| P55 | held | follower_has_no_gap 16,000, verify_chain 1 |  |
| P56 | not recorded |  | A property of a client package or of its environment. |
| P57 | not recorded |  | A property of a client package or of its environment. |
| P58 | held | acknowledged 543,335 | Power loss with a new boot id and boot clock, failed syncs, full disks. A probe: 17 commands lost nothing at a power loss directly after their exit. |
| P59 | held | rejoin 144, monotonic_reads 133,423 |  |
| P60 | held | rejoin 144, audit 125 (1) | Flipped, truncated and deleted files in the `divergence` record. |
| P61 | held | audit 125 (1) |  |
| P62 | held | audit 125 (1), rejoin 144 |  |
| P63 | held | audit 125 (1) | Archives audited with replay in the `retention` and `archive` records; see the failed audit above. |
| P64 | held | held_heights_are_refused 3 | Refusals only; one more in a probe. |
| P65 | not recorded |  | A property of a command's input or files, which a record of requests does not show. |
| P66 | not recorded |  | Needs measurements on idle cores, or a connection flood. |
| P67 | held (probe) |  | A probe: sealing failed for 100 s, was reported, and resumed. |
| P68 | held | backup 3 |  |
| P69 | held | backup 3 |  |
| P70 | held | gateway_reports_log_changed 2, feed_stops 1, client_stops 1 |  |
| P71 | **broken** | acknowledged 543,335 | `recover_with_fast_clock_hides_history`. No block was lost. |
| P72 | held | acknowledged 543,335, request_latency 64,590, draining_gateway_pays 1 |  |
| P73 | held | acknowledged 543,335, audit 125 (1) | 0.2.0 only, node by node. |
| P74 | held | epoch_change 29 |  |
| P75 | not recorded |  | Needs invalid changes, retired keys or read-only services; no time. |
| P76 | held | epoch_change 29, epoch_of_block 21,623, certificate_stake 21,610 |  |
| P77 | held | certificate_stake 21,610 |  |
| P78 | held | epoch_change 29 | The switch to version 3; no old binary remained. |
| P79 | not recorded |  | Needs invalid changes, retired keys or read-only services; no time. |
| P80 | held | key_replacement 29 |  |
| P81 | not recorded |  | Needs invalid changes, retired keys or read-only services; no time. |
| P82 | held | receipt_verifies 726, proof_is_unconfirmed 10 |  |
| P83 | held | altered_receipt_fails 726 |  |
| P84 | held | renewed_proof_verifies 10, forged_is_refused 10 |  |
| P85 | held | balance_reads 41,200, hold_reads 17,701, fresh_reads 70,622 |  |
| P86 | held | proof_survives_site_and_limit 10 |  |
| P87 | held | feed 1,222,478, follower_stays_up 348 |  |
| P88 | held | sink 62,693 |  |
| P89 | held | cutoff 6,000 | Relative to the id; see `rebooted_sequencer_backdates_retry`. |
| P90 | held | export 55,868 |  |
| P91 | held | entry_currency 1,222,464, export 55,868 |  |
| P92 | held | import_exactly_once 144, import_order 144 |  |
| P93 | not recorded |  | A property of a command's input or files, which a record of requests does not show. |
| P94 | not recorded |  | A property of a command's input or files, which a record of requests does not show. |
| P95 | not recorded |  | A property of a command's input or files, which a record of requests does not show. |
| P96 | not recorded |  | A property of a command's input or files, which a record of requests does not show. |
| P97 | not recorded |  | A property of a command's input or files, which a record of requests does not show. |
| P98 | held | entry_currency 1,222,464, log_pages 983,088, feed 1,222,478 |  |
| P99 | held (probe) |  | A probe: the feed stops, and `--from oldest` gave 28,918 entries without a gap. Not the sink. |
| P100 | held | liveness_probe 5,400, readiness_probe 12, live 29, ready 29 |  |
| P101 | **broken** | nodes_states 29, problem_has_metric 16 (6) | `node_report_has_no_metric` |
| P102 | held | zero_missing_blocks_is_true 3 |  |
| P103 | not recorded |  | Needs Prometheus and a browser. |
| P104 | held | skip_is_reported 10, skip_fails_no_probe 10, quarantine_is_reported 1, quarantine_fails_no_probe 42 |  |
| P105 | held | token_scopes 878, refuses_forbidden 4,920 |  |
| P106 | held | conflict_disclosure 457 |  |
| P107 | held | refuses_revoked_token 463 |  |
| P108 | not recorded |  | A property of a command's input or files, which a record of requests does not show. |
| P109 | not recorded |  | A property of a command's input or files, which a record of requests does not show. |
| P110 | held | limit_is_refused 3 |  |
| P111 | held | small_token_under_5_s 11 |  |
| P112 | held | refuses_invalid 3,283, refusal_submits_nothing 22,479, ready_after_sighup_junk_and_idle_connections 12 |  |
| P113 | not recorded |  | Needs measurements on idle cores, or a connection flood. |
| P114 | not recorded |  | A property of a command's input or files, which a record of requests does not show. |
| P115 | held | payment_time 50,693, ledger_rules 1,222,464 | Relative to the id; see `rebooted_sequencer_backdates_retry`. |
| P116 | held | request_latency 64,590 | Also a probe: 58 rounds of reboots with clocks off by 0.6 s to 57 years. The time stayed right. |
| P117 | held | import_exactly_once 144 | Commands with shifted clocks; no `accept-clock`. |

L1 to L36 are exceptions, not promises.
