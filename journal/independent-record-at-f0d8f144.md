# An independent record against every promise, at f0d8f144

A model that wrote none of this code recorded clients' requests under faults, and checked them with a checker that shares no code with the product.
No check shows a lost, moved or repeated payment, and the record found no new bug. The ids are those of the list of promises at cf09303.

Of 127 promises, 57 held in the records, 32 held in a probe, 1 was not recorded, and **37 are broken by a [known issue](../README.md#known-issues)**.
Those 37 were assigned by reading that list: no record aims at their triggers.

Three small fixes followed it: [the check of expired lookups](bug-expired-lookups-exhaust-descriptors.md), [an error of the sink](bug-sink-advises-oldest-again.md) and
[a revoked signer's 403](bug-second-refusal-hides-revocation.md). Their own independent test led to two corrections, which have had none.

## Method

- 17 records and 6 groups of probes ran once, with a new seed, in 18 minutes on 4 cores. **None was repeated or discarded.** They hold 821,740 log entries and gave 9,404,024 checks. The checker detected 50 of 50 planted alterations.
- A record has 4 to 7 verifiers with unequal stakes at its start, 4 sequencers, an observer and 2 gateways, at about 1,000 entries/s. One probe ran 25,000/s for 25 s.
- The faults were kills, pauses, partitions, lossy links, wipes, old disks, restores, slow and failing disks, damaged files, reboots, clock steps, liars, twins, an upgrade and 26 epoch changes.
  The liars, two records and one group of probes ran the fault-injection build.
- "held" covers only the named checks, of which a row shows three and all that failed. A probe is a few direct requests or commands, often for a small part of the promise.
- A delay counts from the end of an outage of the quorum, or of a period with slow syncs on a quorum. By that measure, the slowest new payment took 2.4 s.
- A separate case hung one verifier's disk beside another's syncs of 1.5 s, which stopped the log at fa96976b. Now 15 blocks became final in 30 s, as in its control, and its 4 payments committed, in about 7 s each.

A run at fa96976b had relaxed five checks, and repeated one record. This run reviewed each:

| Relaxed for | Documented? | In this run |
| --- | --- | --- |
| A request that waits for a permission of the gateway's key | Yes, in `docs/payments.md`, but the exemption was too wide. | The 5 s count from the repair: 244 checks passed. |
| A keyed id 4.3 s ahead is replaced, while another request pays it | Yes: `docs/time.md` puts the limit at 4 s. | Strict again: 341 passed. |
| A package's call after a simulated day | No. It is plausibly an effect of the simulation. | Strict again: 36 passed. |
| A just-revoked signer's envelope is `pending` for 10 s | **No**: `docs/http-api.md` says 403. | Strict again. It did not recur, and was [traced later](bug-second-refusal-hides-revocation.md). |
| 10% of the blocks may share a multiple of the interval | The exception is, in `docs/protocol.md`, but not the 10%. | Not needed: 0 of 120. |
| Censors restart before they count as honest (the repeat) | The injected censor never answers an envelope, so its credit does not return. That fits the delays, but was not traced. | Kept. A censor that turns honest without a restart is not covered. |

## Failed checks

| Check | Count | Explanation |
| --- | --- | --- |
| retry_latency_without_observer | 15 | Retries took 5.4 to 10 s, or stayed `pending`, while the only node with the whole log was down or in a state sync. That is documented. **Its download of 7 chunks took 8.4 s, which the logs do not explain.** The run's other 84 took at most 1.6 s. One further record, outside the totals, killed that node 7 times: each download took at most 1 s, and only this check failed, 50 times. |
| retry_latency | 1 | A request with pruned ids took 8.1 s while five nodes were down, and was answered 0.3 s after the last had loaded its state. Such ids wait for every possible holder (documented). |
| bench_id | 193 | A check that is new in this run, and too strict. Each keyed group was first rejected for a full key capacity, and then ran once under new ids. The history of `bench` shows the request's id. |
| key_before_genesis | 2 | The same generated request in two records. Its id from before the genesis was still in its window and was logged as `linked_failed`, so it had not paid and was replaced. A neighbor had just been rejected in another request, for which `docs/payments.md` says `conflict`. No id of the request paid, and its key paid once. |
| reads_at_rekey | 1 | One read got 503 with `Retry-After` as a verifier switched keys and a partition began. P19 permits a failure. |

## Promises

| Id | Result | Checks (failures) | Note, or the known issue |
| --- | --- | --- | --- |
| B1 | **known issue** | acknowledged 435,862, bench_acknowledged 370,993, bench_id 370,993 (193) | A false statement of an archive lets the last holders leave. |
| B2 | held | agreement 7,776, same_head 210, audit 165 |  |
| B3 | held | balance_reads 25,648, hold_reads 12,070, monotonic_reads 86,563 |  |
| B4 | **known issue** | bench_latency 372,816, receipt_gap 29,499, request_latency 41,127, retry_latency 37,348 (1), retry_latency_without_observer 1,309 (15) | The last sequencer needs a state sync; slow syncs beside withheld votes; slow links. |
| B5 | **known issue** | signed_block_keeps_height 9 | A signed block is replaced if no signer reports in time. |
| B6 | held | agreement 7,776, audit 165 | A clock read or map order on a minority; not at 5,000 a block. |
| B7 | held | rejoin 122, catches_up 5 | Seconds behind, not an hour. |
| B8 | held (probe) | peak_rate 1 | Only the rate and the interval: 25 s, 4 verifiers, 1,000 accounts. |
| B9 | **known issue** | audit 165, feed 821,997, sink 76,932 | Liars omit a pruned entry from a history, or backdate a payment. |
| B10 | held | ledger_rules 821,740, same_head 210, certificate_stake 25,257 |  |
| P1 | held | certificate_stake 25,257 | No request fell wholly into an outage of the quorum. |
| P2 | held | ledger_rules 821,740, replaced_id_has_no_outcome 341, no_unsent_entry 83,085 |  |
| P3 | **known issue** | signed_block_keeps_height 9 | A faulty sequencer replaces a signed block without a lock. |
| P4 | held | quarantine 1, quarantine_is_reported 1 |  |
| P5 | not recorded |  | Twins and liars caused no equivocation report. |
| P6 | held | agreement 7,776, same_head 210, replay_with_other_thread_count 1 | Only the thread count varied. |
| P7 | held | agreement 7,776, audit 165 | The reports were not checked. |
| P8 | **known issue** | bench_latency 372,816, request_latency 41,127, payment_across_crash 111 | Three liars with a flood, a block interval, slow syncs or after equivocation. |
| P9 | **known issue** | receipt_gap 29,499, rejoin 122 | A long replay; an earlier disk after a restore; a long pause of most machines. |
| P10 | **known issue** | payment_under_1_s 163 | One liar: 1.4 s, and p99. |
| P11 | **known issue** | request_latency 41,127 | Three lying origins; a report lost in a reconnection. |
| P12 | **known issue** | slow_sequencer_is_skipped 1 | A delay of 40 ms keeps its turns; pauses cost an honest one its turns. |
| P13 | **known issue** | follower_stays_up 272, no_crash 23 | Memory grows on a node that cannot seal. No soak ran. |
| P14 | held (probe) | junk_and_sighup 3 |  |
| P15 | held | block_interval 1 | 120 blocks; none shared a multiple. |
| P16 | **known issue** | small_token_beside_bulk 3 | An overload of slow nodes or a slow network. |
| P17 | held | agreement 7,776 | One site. |
| P18 | held | rejoin 122 |  |
| P19 | held | read_availability 25,466, fresh_reads 45,071, reads_at_rekey 1 (1) | The failure is a permitted 503. |
| P20 | held | monotonic_reads 86,563 |  |
| P21 | held | min_height 13,305, empty_page 203, past_block_needs_no_quorum 1 |  |
| P22 | **known issue** | log_positions 821,740, log_pages 633,739, cutoff 4,545 | A liar hides blocks below a gap. |
| P23 | **known issue** | history 4,658 | Lying observers, or an ended epoch's keys, omit entries. |
| P24 | **known issue** | request_latency 41,127 | Heavy reads raise p99, which was not measured. |
| P25 | held | pending_lookups 11,437, absence 3,639, only_gateway_says_expired 746 |  |
| P26 | held | balance_reads 25,648, hold_reads 12,070, lookups 108,109 |  |
| P27 | held (probe) | limit_is_lowered 1, past_block_needs_no_quorum 1 |  |
| P28 | held | ledger_rules 821,740, currency_totals 68 |  |
| P29 | held | ledger_rules 821,740, limits 506,410 |  |
| P30 | **known issue** | hold_expiry 95,000, hold_resolves_once 47,676 | Over a million holds due at once. |
| P31 | held | ledger_rules 821,740 |  |
| P32 | held | ledger_rules 821,740 |  |
| P33 | held | ledger_rules 821,740 |  |
| P34 | held | key_pays_once 2,061, key_never_expired 29,615, key_period 18,262 |  |
| P35 | held | key_first_outcome 36,436, key_repeated_ids 4,337, key_conflict 1,795 |  |
| P36 | held | key_replacement_range 341, replaced_id_has_no_concurrent_outcome 341, refuses_invalid_header 1,971 |  |
| P37 | held | hold_expiry 95,000, balance_reads 25,648 |  |
| P38 | held | key_pays_once 2,061, hold_reads 12,070, audit 165 |  |
| P39 | **known issue** | acknowledged 435,862, conflict 25,425, status_is_final 41,822 | A pruned id stays `pending` after restarts. |
| P40 | held | valid_request 20,774, refusal_submits_nothing 15,388, error_format 15,639 |  |
| P41 | held | result_order 571,092, keyed_id_not_rejected 5,377, final_answer 51,838 |  |
| P42 | held | group_atomicity 181,799, group_conflict 181,799, group_answer 149,412 |  |
| P43 | **known issue** | unknown 9,847, key_before_genesis 341 (2) | A pruned id stays `pending` after restarts. |
| P44 | held | no_revoked_signer 775,992, refuses_forged 210, revoked_envelope_latency 1 |  |
| P45 | held | refuses_invalid 2,338 |  |
| P46 | **known issue** | revoked_gateway_reply 64, permission_change 283, permission_refusal 628 | A liar uses up an id whose signer lacks a permission. |
| P47 | held | ledger_rules 821,740 |  |
| P48 | **known issue** | timeout_is_kept 15, altered_reply_is_not_believed 15 | A lying server serves replaced blocks after a restore. |
| P49 | held (probe) | large_call 1 |  |
| P50 | held (probe) | other_genesis_is_refused 1, currency_needs_option 1, refusal_sends_nothing 1 |  |
| P51 | held (probe) | currency_needs_option 1, refusal_sends_nothing 1, timeout_is_kept 15 |  |
| P52 | held (probe) | threads_get_own_account 199, fork 1, java_reads_text_and_close_waits 1 |  |
| P53 | held | monotonic_reads 86,563, threads_get_own_account 199 |  |
| P54 | held (probe) | openapi_amounts_are_not_numbers 22 | Only the schema. |
| P55 | **known issue** | follower_resumes 1, verify_chain 1 | A signal handler drops an entry of a Python follower. |
| P56 | held (probe) | incomplete_group_is_refused 1, java_reads_text_and_close_waits 1 |  |
| P57 | held (probe) | loopback_uses_no_proxy 1 | Only loopback. |
| P58 | held | acknowledged 435,862 | Kills and failing disks; no power loss. |
| P59 | **known issue** | monotonic_reads 86,563, rejoin 122 | A liar hides blocks below a gap from a backfill. |
| P60 | **known issue** | audit 165, rejoin 122 | A flipped bit in memory hides an id or a key. |
| P61 | held | audit 165 | Wipes of a minority; no rolling wipe. |
| P62 | **known issue** | audit 165, rejoin 122, replay_with_other_thread_count 1 | Liars keep a verifier from voting. |
| P63 | held | audit 165, nothing_is_pruned_before_archiving 1, pruning_resumes 1 |  |
| P64 | held (probe) | held_heights_are_refused 1 | Only a refusal. |
| P65 | held (probe) | no_second_first_disk 1, invalid_addresses_are_ignored 1, moved_node_rejoins 1 |  |
| P66 | held (probe) | catch_ups_add_no_memory 1 | Only the memory. |
| P67 | held (probe) | failed_archive_is_reported 1, pruning_resumes 1 |  |
| P68 | held | intact_backup_passes 1, backup 3 |  |
| P69 | **known issue** | backup 3 | An archive can need an `epochs.bin`. |
| P70 | **known issue** | gateway_reports_log_changed 1, client_stops 1, feed_stops 1 | Packages miss a restore; replaced blocks are served, confirmed or archived. |
| P71 | held | acknowledged 435,862, recovered_cluster_resumes 1 |  |
| P72 | held | acknowledged 435,862, request_latency 41,127 |  |
| P73 | held | acknowledged_across_upgrade 1 | 0.2.0 only, node by node. |
| P74 | held | epoch_change 26, used_name_is_refused 1, submit_is_repeatable 1 |  |
| P75 | **known issue** | used_name_is_refused 1, activation_waits_for_new_key 1 | A false statement of an archive lets the last holders leave. |
| P76 | **known issue** | epoch_of_block 25,274, certificate_stake 25,257, epoch_change 26 | The same; no activation in an overload with tiny blocks. |
| P77 | **known issue** | certificate_stake 25,257, removed_node_reports_retired 1 | An ended epoch's keys count in a read with `min_height`. |
| P78 | held | version_switch 1 | No old binary remained. |
| P79 | held (probe) | retired_keys_prove_nothing 1 | No second history. |
| P80 | held | key_replacement 26, activation_waits_for_new_key 1, gateway_completes_change 1 |  |
| P81 | held (probe) | warns_of_stake_and_single_sequencer 1 | Only the warnings. |
| P82 | held | receipt_verifies 578, retired_keys_prove_nothing 1 |  |
| P83 | held | altered_receipt_fails 578 |  |
| P84 | held (probe) | renewed_receipt_verifies 1 |  |
| P85 | held | balance_reads 25,648, hold_reads 12,070, fresh_reads 45,071 |  |
| P86 | held (probe) | proof_survives_limit_change 1 |  |
| P87 | **known issue** | feed 821,997, follower_stays_up 272 | An output that is copied and deleted. |
| P88 | **known issue** | sink 76,932 | `--from now` after the loss of table and directory. |
| P89 | **known issue** | cutoff 4,545, call_time 204,955 | A liar backdates a payment of a 0.2.0 client. |
| P90 | held | export 71,908 |  |
| P91 | held | entry_currency 821,740, export 71,908 |  |
| P92 | **known issue** | import_exactly_once 130, import_order 130, new_name_needs_pay_again 1 | An import of 0.1.0 without journal and blocks. |
| P93 | held (probe) | invalid_row_is_named 3, expected_rows 1, nothing_is_sent 1 |  |
| P94 | held (probe) | dry_run_names_line 1, nothing_is_sent 1, retry_sends_only_corrected 1 |  |
| P95 | held (probe) | invalid_row_is_named 3, same_batch 1 |  |
| P96 | held (probe) | lagging_node_gets_no_verdict 1, intact_backup_passes 1, changed_byte_names_height 12 |  |
| P97 | held (probe) | compare_passes 1, rejected_payment_fails 1, compare_fails_on_silence 1 |  |
| P98 | held | entry_currency 821,740, log_pages 633,739, feed 821,997 |  |
| P99 | held (probe) | feed_from_oldest 1 | Only the feed. |
| P100 | **known issue** | liveness_probe 3,608, problem_is_named 1, readiness_probe 29 | A gateway that reaches only liars stays ready. |
| P101 | held (probe) | problem_is_named 1, problem_has_metric 1, node_states 1 |  |
| P102 | held (probe) | zero_missing_blocks_is_true 1 |  |
| P103 | held (probe) | badge_changes_without_quorum 1, badge_recovers 1 | Only the status page. |
| P104 | held | quarantine_is_reported 1, step_is_reported 1, skip_is_reported_and_fails_no_probe 4 |  |
| P105 | held | refuses_forbidden 3,049, token_scopes 669 |  |
| P106 | held | conflict_disclosure 348 |  |
| P107 | held | refuses_revoked_token 349 |  |
| P108 | held (probe) | loopback_uses_no_proxy 1, only_tls_1_3 2 | Only the TLS version and the proxy. |
| P109 | held (probe) | secret_mode 13, start_is_refused 3 |  |
| P110 | held (probe) | limit_is_refused 2 |  |
| P111 | **known issue** | small_token_beside_bulk 3 | A split request holds other tokens for 500 ms. |
| P112 | held | refusal_submits_nothing 15,388, refuses_invalid 2,338, junk_and_sighup 3 |  |
| P113 | held (probe) | full_port_admits_a_token 1 |  |
| P114 | held (probe) | owner_mode_and_link 1 |  |
| P115 | **known issue** | ledger_rules 821,740, payment_time 36,880, call_time 204,955 | A liar backdates a payment of a 0.2.0 client. |
| P116 | **known issue** | request_latency 41,127, step_is_reported 1, true_time_pays 1 | A second clock step; a liar spends a verifier's step budget. |
| P117 | held | import_exactly_once 130, accept_clock_steps_every_server 1, new_time_pays 1 |  |

L1 to L36 are exceptions, not promises.
