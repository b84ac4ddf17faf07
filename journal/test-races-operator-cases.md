# Races in the operator, storage, record, leads, core and reports cases

**Method.** Every case was read for steps that a stall of 1 to 3 s breaks. The set also ran at load averages of about 200: unchanged, with every
sync of a cluster blocked for 0.5 to 2.5 s about every 5 s, and with a random node paused for as long about every 3 s.

| Case | Race | Seen | Change |
| --- | --- | --- | --- |
| About 15 that begin with `backup` | The disk lacks the first block. | 1 of 12 | [The product](bug-backup-of-new-cluster.md) |
| `old_dissent_quarantines_after_epoch` | One sample of a sequencer's readiness meets `no_quorum` or `replay`. | With blocked syncs, and with pauses | It must become ready within 30 s. The reports and the quarantine are checked as before, and 0.2.0 still fails. |
| The same | `sequencer_skipped` outlasts the wait for no problem. | Read | That wait ignores it. |
| `restore_across_epoch_is_not_reported` | A gateway without a head answers its status after 3 s, the request's timeout. | With pauses | It waits for a status. |
| `k51_signed_block_passed_over` | Fixed sleeps for a fault's loading and two votes | 2 of 5 with frequent pauses | It waits for both. |
| `k50_signed_block_replaced`, `rekey_handshake_race_stops_log`, `recover_skips_views_slowly`, `state_sync_hides_fork`, `gated_sequencer_makes_gateway_unready` | A status omits the height while its node catches up. One read of a block, or 3 s for an epoch. | Read | They wait. If its epoch takes over 3 s, `rekey_handshake_race_stops_log` may now pass without its trigger, where its setup failed. It still fails on 0.2.0. |
| `checkpoint_start_order_exit`, `backup_without_epoch_proofs`, `recover_ignores_later_epoch_on_disk` | One node is taken to have an epoch or a payment that others confirmed. | Read | They wait for that node. |
| `recover_ignores_archive_above_manifest` | The fault begins before the first manifest. | Read | It waits for the pruning that follows it. |
| `silent_verifier_leaves_with_history` | The error names only the last survey's cause. | Read | It submits until the cause is named. A success still fails. |
| `missing_newest_journal_file_is_intact` | The file is deleted before its first sync. A file took up to 51 s, so a second attempt could outlast the load. | Measured | It waits for the watermark, and the load lasts. |
| `package_keeps_pruned_key_pending` | Its polls produced the 512 blocks that empty the cache, in up to 66 of 90 s. | Measured | It produces them first. |
| `k39_state_sync_waits_after_outage` | The node was only 16 blocks behind when it connected, and began no state sync. | With pauses | 300 blocks come first. |
| `k39_state_sync_waits_after_outage`, `stale_epoch_proof_stops_restored_cluster` | A copy of a live cluster directory meets a temporary file. | Read | It ignores them. |
| `k39_...` and nine waits for sealing, pruning, archiving or `history_safe` | The setup took up to 63% of its timeout. | Mostly measured | Longer timeouts, for the setup only |

**Unchanged.** These bound a duration, so a long enough stall still fails them:

| Case | Measured | Limit |
| --- | --- | --- |
| `recover_skips_views_slowly` | 0.6 to 1.5 s | 2.5 s |
| `freeze_without_quorum_outlasts_deadline` | 10.0 s | 11 s |
| `pruned_retries_delay_other_payments` | 0.2 s | 2 s |
