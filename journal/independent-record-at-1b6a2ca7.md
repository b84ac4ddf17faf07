# An independent record against every promise, at 1b6a2ca7

A model that wrote none of this code recorded clients' requests under faults, and checked them with a checker that shares no code with the product.
No check shows a lost, moved or repeated payment, and the record found no new bug. The ids are those of the list of promises at cf09303.

Of 127 promises, 57 held in the records, 30 held in a probe, and **40 are broken by a [known issue](../README.md#known-issues)**.
Those 40 were assigned by reading that list: no record aims at their triggers. Of the 14 scripts of known issues in `tests/cases`, the 11 outside `stress` ran once each, without controls.
**All 11 still fail as listed**, including the import of 0.1.0 that pays again. The other tests of known issues did not run.

## Method

- 22 records and 7 groups of probes ran once, with a new seed, in 28 minutes on 4 busy cores. They hold 1,140,611 log entries and gave 13,007,604 checks. A first start was abandoned, unchecked, because a port was in use.
- A record has 4 to 7 verifiers with unequal stakes at its start, 4 sequencers, an observer and 2 gateways, and up to 2 million accounts. One probe ran 25,000/s for 25 s.
- The faults were kills, pauses, partitions, lossy links, wipes, old disks, restores, slow and failing disks, damaged files, reboots, clock steps, liars, twins, an upgrade and 38 epoch changes.
  The liars, three records and two groups of probes ran the fault-injection build.
- "held" covers only the named checks, of which a row shows three and all that failed. A probe is a few direct requests or commands, often for a small part of the promise.
- A delay counts from the end of an outage of the quorum, or of a period with slow syncs on a quorum. By that measure, the slowest new payment took 2.4 s.
- The harness is that of [the earlier record](independent-record-at-f0d8f144.md), extended. Its checker detected that record's 50 planted alterations.
- `bench_id` now lets a keyed group run under new ids. **It missed one of four further alterations**: a requested id that is not in the log.
  A stricter check, which demands that a replaced id has expired or has an unpaid entry, detected all four. All 526,945 rows passed it, 2,416 of them with a replaced id.
- `unknown` accepts any `history_pruned` in the record with retention. A stricter check of its 297 such groups found a member without an outcome in each.

## Failed checks

| Check | Count | Explanation |
| --- | --- | --- |
| retry_latency_without_observer | 9 | Retries took up to 10 s, or stayed `pending`, around faults of the only node with the whole log. That wait is documented. |
| retry_latency | 1 | A request with pruned ids took 5.6 s while three nodes were killed and two joined. That fits the documented wait for every possible holder, but was not traced. |
| no_quorum_no_commit | 2 | An error of the harness. It kills verifiers one by one, which took over the 1 s that the check allows. Both payments are in a block that 14 of 20 stake signed before the last kill. |
| reads_at_rekey | 3 | Reads got 503 with `Retry-After` within 0.5 s, as a verifier switched keys. P19 permits a failure. |

The two records with the first three failures were repeated, outside the totals. With retention, the same two checks failed, 8 and 2 times: two keyed retries took 5.9 s while three nodes were restored, also not traced.
The other passed, but ended before its outage of the quorum.

## Promises

| Id | Result | Checks (failures) | Note, or the known issue |
| --- | --- | --- | --- |
| B1 | **known issue** | acknowledged 530,171, bench_acknowledged 526,945, bench_id 526,945 | A false statement of an archive lets the last holders leave; a wipe after a raised `retention`. |
| B2 | held | agreement 10,753, same_head 279, audit 224 |  |
| B3 | held | balance_reads 37,732, hold_reads 17,389, monotonic_reads 127,559 |  |
| B4 | **known issue** | bench_latency 528,464, receipt_gap 44,665, retry_latency 54,344 (1), retry_latency_without_observer 1,667 (9) | The last sequencer needs a state sync; slow syncs beside withheld votes; slow links. |
| B5 | **known issue** | signed_block_keeps_height 9 | A signed block is replaced if no signer reports in time. |
| B6 | held | agreement 10,753, audit 224 | A clock read or map order on a minority; not at 5,000 a block. |
| B7 | held | rejoin 171, catches_up 5 | Seconds behind, with up to 2 million accounts; not an hour. |
| B8 | held (probe) | peak_rate 1 | Only the rate and the interval: 25 s, 4 verifiers, 1,000 accounts. |
| B9 | **known issue** | audit 224, feed 1,140,928, sink 74,988 | Liars omit a pruned entry from a history, or backdate a payment. |
| B10 | held | ledger_rules 1,140,611, same_head 279, certificate_stake 34,426 |  |
| P1 | held | certificate_stake 34,426, no_quorum_no_commit 11 (2) | The failures are an error of the harness. |
| P2 | held | ledger_rules 1,140,611, replaced_id_has_no_outcome 396, no_unsent_entry 120,195 |  |
| P3 | **known issue** | signed_block_keeps_height 9 | A faulty sequencer replaces a signed block without a lock. |
| P4 | held | quarantine 1, quarantine_is_reported 1 |  |
| P5 | held (probe) | equivocation_is_reported 1, evidence_names_offender 56, one_report_for_each_view 9 | A verifier that votes for two blocks. No fork was produced. |
| P6 | held | agreement 10,753, same_head 279, replay_with_other_thread_count 1 | Only the thread count varied. |
| P7 | held | agreement 10,753, audit 224 | The reports were not checked. |
| P8 | **known issue** | bench_latency 528,464, request_latency 61,870, payment_across_crash 107 | Three liars with a flood, a block interval, slow syncs or after equivocation. |
| P9 | **known issue** | receipt_gap 44,665, rejoin 171 | A long replay; an earlier disk after a restore; a long pause; a hung archive; a full disk. |
| P10 | **known issue** | payment_under_1_s 161 | One liar: 1.4 s, and p99. |
| P11 | **known issue** | request_latency 61,870 | Three lying origins; a report lost in a reconnection. |
| P12 | **known issue** | slow_sequencer_is_skipped 1 | A delay of 40 ms keeps its turns; pauses cost an honest one its turns. |
| P13 | **known issue** | follower_stays_up 342, no_crash 29 | Memory grows on a node that cannot seal. No soak ran. |
| P14 | held (probe) | junk_and_sighup 3 |  |
| P15 | held | block_interval 2 |  |
| P16 | **known issue** | small_token_beside_bulk 4 | An overload of slow nodes or a slow network. |
| P17 | held | agreement 10,753 | One site. |
| P18 | held | rejoin 171 |  |
| P19 | held | read_availability 34,299, fresh_reads 66,074, reads_at_rekey 3 (3) | The failures are permitted 503s. |
| P20 | held | monotonic_reads 127,559 |  |
| P21 | held | empty_page 372, min_height 20,554, past_block_needs_no_quorum 1 |  |
| P22 | **known issue** | log_positions 1,140,611, log_pages 922,108, empty_page 372 | A liar hides blocks below a gap. |
| P23 | **known issue** | history 7,001 | Lying observers, or an ended epoch's keys, omit entries. |
| P24 | **known issue** | request_latency 61,870 | Heavy reads raise p99, which was not measured. |
| P25 | held | pending_lookups 13,810, absence 4,088, only_gateway_says_expired 914 |  |
| P26 | held | balance_reads 37,732, hold_reads 17,389, lookups 154,416 |  |
| P27 | held (probe) | limit_is_lowered 1, past_block_needs_no_quorum 1 |  |
| P28 | held | ledger_rules 1,140,611, currency_totals 82 |  |
| P29 | held | ledger_rules 1,140,611, limits 667,219 |  |
| P30 | **known issue** | hold_expiry 148,557, hold_resolves_once 66,974 | Over a million holds due at once. |
| P31 | held | ledger_rules 1,140,611 |  |
| P32 | held | ledger_rules 1,140,611 |  |
| P33 | held | ledger_rules 1,140,611 |  |
| P34 | held | key_pays_once 3,068, key_never_expired 43,199, key_period 27,081 |  |
| P35 | held | key_first_outcome 54,114, key_repeated_ids 6,484, key_conflict 2,581 |  |
| P36 | held | key_replacement_range 396, replaced_id_has_no_concurrent_outcome 396, refuses_invalid_header 2,894 |  |
| P37 | held | hold_expiry 148,557, balance_reads 37,732 |  |
| P38 | held | key_pays_once 3,068, hold_reads 17,389, audit 224 |  |
| P39 | **known issue** | acknowledged 530,171, conflict 36,256, status_is_final 61,688 | A pruned id stays `pending` after restarts, or below an accepted loss. |
| P40 | held | valid_request 28,845, refusal_submits_nothing 22,517, error_format 23,109 |  |
| P41 | held | result_order 725,922, keyed_id_not_rejected 8,600, final_answer 76,070 |  |
| P42 | held | group_atomicity 266,874, group_conflict 266,874, group_answer 219,848 |  |
| P43 | **known issue** | unknown 10,512, key_before_genesis 396 | The same as P39. |
| P44 | held | no_revoked_signer 1,076,217, refuses_forged 301, revoked_envelope_latency 1 |  |
| P45 | held | refuses_invalid 3,497 |  |
| P46 | **known issue** | permission_change 467, permission_refusal 503, latency_after_permission_repair 257 | A liar uses up an id whose signer lacks a permission. |
| P47 | held | ledger_rules 1,140,611 |  |
| P48 | **known issue** | timeout_is_kept 15, altered_reply_is_not_believed 15 | A lying server serves replaced blocks after a restore. |
| P49 | held (probe) | large_call 1 |  |
| P50 | held (probe) | other_genesis_is_refused 1, currency_needs_option 1, refusal_sends_nothing 1 |  |
| P51 | held (probe) | currency_needs_option 1, refusal_sends_nothing 1, timeout_is_kept 15 |  |
| P52 | **known issue** | threads_get_own_account 199, fork 1, java_reads_text_and_close_waits 1 | Concurrent reads use up descriptors, or all wait for one lost reply. |
| P53 | held | monotonic_reads 127,559, threads_get_own_account 199 |  |
| P54 | held (probe) | openapi_amounts_are_not_numbers 22 | Only the schema. |
| P55 | **known issue** | follower_resumes 1, verify_chain 1 | A signal handler drops an entry of a Python follower. |
| P56 | held (probe) | incomplete_group_is_refused 1, java_reads_text_and_close_waits 1 |  |
| P57 | held (probe) | loopback_uses_no_proxy 1 | Only loopback. |
| P58 | held | acknowledged 530,171 | Kills and failing disks; no power loss. |
| P59 | **known issue** | monotonic_reads 127,559, rejoin 171 | A liar hides blocks below a gap from a backfill. |
| P60 | **known issue** | audit 224, rejoin 171 | A flipped bit in memory hides an id or a key. |
| P61 | **known issue** | audit 224 | A wipe of the only holder after a raised `retention`. |
| P62 | **known issue** | audit 224, rejoin 171, replay_with_other_thread_count 1 | Liars keep a verifier from voting. |
| P63 | held | audit 224, nothing_is_pruned_before_archiving 1, pruning_resumes 1 |  |
| P64 | held (probe) | held_heights_are_refused 1 | Only a refusal. |
| P65 | held (probe) | no_second_first_disk 1, invalid_addresses_are_ignored 1, moved_node_rejoins 1 |  |
| P66 | held (probe) | catch_ups_add_no_memory 1 | Only the memory. |
| P67 | held (probe) | failed_archive_is_reported 1, pruning_resumes 1 | A hung archive prevents a start (counted under P9). |
| P68 | held | intact_backup_passes 1, backup 4 |  |
| P69 | held | backup 4 | The fix for an archive's epoch proofs was not targeted. |
| P70 | **known issue** | gateway_reports_log_changed 1, client_stops 1, feed_stops 1 | Packages miss a restore; replaced blocks are served, confirmed or archived. |
| P71 | held | acknowledged 530,171, recovered_cluster_resumes 1 |  |
| P72 | held | acknowledged 530,171, request_latency 61,870 |  |
| P73 | held | acknowledged_across_upgrade 1 | 0.2.0 only, node by node. |
| P74 | held | epoch_change 38, used_name_is_refused 1, submit_is_repeatable 1 |  |
| P75 | **known issue** | used_name_is_refused 1, activation_waits_for_new_key 1 | A false statement of an archive lets the last holders leave. |
| P76 | **known issue** | epoch_of_block 34,448, certificate_stake 34,426, epoch_change 38 | The same; no activation in an overload with tiny blocks. |
| P77 | **known issue** | certificate_stake 34,426, removed_node_reports_retired 1 | An ended epoch's keys count in a read with `min_height`. |
| P78 | held | version_switch 1 | No old binary remained. |
| P79 | held (probe) | retired_keys_prove_nothing 1 | No second history. |
| P80 | held | key_replacement 38, activation_waits_for_new_key 1, gateway_completes_change 1 |  |
| P81 | held (probe) | warns_of_stake_and_single_sequencer 1 | Only the warnings. |
| P82 | held | receipt_verifies 836, retired_keys_prove_nothing 1 |  |
| P83 | held | altered_receipt_fails 836 |  |
| P84 | **known issue** | renewed_receipt_verifies 1 | One pruned node calls a dropped block's receipt valid. |
| P85 | held | balance_reads 37,732, hold_reads 17,389, fresh_reads 66,074 |  |
| P86 | held (probe) | proof_survives_limit_change 1 |  |
| P87 | **known issue** | feed 1,140,928, follower_stays_up 342 | An output that is copied and deleted. |
| P88 | **known issue** | sink 74,988 | `--from now` after the loss of table and directory. |
| P89 | **known issue** | cutoff 6,377, call_time 263,564 | A liar backdates a payment of a 0.2.0 client. |
| P90 | held | export 86,026 |  |
| P91 | held | entry_currency 1,140,611, export 86,026 |  |
| P92 | **known issue** | import_exactly_once 156, import_order 156, new_name_needs_pay_again 1 | An import of 0.1.0 without journal and blocks. |
| P93 | held (probe) | invalid_row_is_named 3, expected_rows 1, nothing_is_sent 1 |  |
| P94 | held (probe) | dry_run_names_line 1, nothing_is_sent 1, retry_sends_only_corrected 1 |  |
| P95 | held (probe) | invalid_row_is_named 3, same_batch 1 |  |
| P96 | held (probe) | lagging_node_gets_no_verdict 1, intact_backup_passes 1, changed_byte_names_height 12 |  |
| P97 | held (probe) | compare_passes 1, rejected_payment_fails 1, compare_fails_on_silence 1 |  |
| P98 | held | entry_currency 1,140,611, log_pages 922,108, feed 1,140,928 |  |
| P99 | held (probe) | feed_from_oldest 1 | Only the feed. |
| P100 | **known issue** | liveness_probe 5,417, readiness_probe 101, problem_is_named 1 | A gateway that reaches only liars stays ready. |
| P101 | held (probe) | problem_is_named 1, problem_has_metric 1, node_states 1 |  |
| P102 | **known issue** | zero_missing_blocks_is_true 1 | A single copy is unreported after a raised `retention`. |
| P103 | held (probe) | badge_changes_without_quorum 1, badge_recovers 1 | Only the status page. |
| P104 | held | quarantine_is_reported 1, step_is_reported 1, skip_is_reported_and_fails_no_probe 4 |  |
| P105 | held | refuses_forbidden 4,506, token_scopes 920 |  |
| P106 | held | conflict_disclosure 482 |  |
| P107 | held | refuses_revoked_token 485 |  |
| P108 | held (probe) | loopback_uses_no_proxy 1, only_tls_1_3 2 | Only the TLS version and the proxy. |
| P109 | held (probe) | secret_mode 13, start_is_refused 3 |  |
| P110 | held (probe) | limit_is_refused 2 |  |
| P111 | **known issue** | small_token_beside_bulk 4 | A split request holds other tokens for 500 ms. |
| P112 | held | refusal_submits_nothing 22,517, refuses_invalid 3,497, junk_and_sighup 3 |  |
| P113 | held (probe) | full_port_admits_a_token 1 |  |
| P114 | held (probe) | owner_mode_and_link 1 |  |
| P115 | **known issue** | ledger_rules 1,140,611, payment_time 56,220, call_time 263,564 | A liar backdates a payment of a 0.2.0 client. |
| P116 | **known issue** | request_latency 61,870, step_is_reported 1, true_time_pays 1 | A second clock step; a liar spends a verifier's step budget. |
| P117 | held | import_exactly_once 156, accept_clock_steps_every_server 1, new_time_pays 1 |  |

L1 to L36 are exceptions, not promises.
