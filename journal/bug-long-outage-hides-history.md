# A long outage hid the only full history

**Found by** the test of the fix for joined logs, and by `tests/test_wipes.py`, which failed now and then in CI.

**Symptom.** An observer without `retention` was down until its peers had pruned its final height. It then hid its whole log, the gateway answered a
final `unknown` for its payments, and the status called the blocks lost. `accept-loss` confirmed them, and would have confirmed a replaced log's too.
In the wipe test the peers got the restored blocks only if their backfill outran the observer's state sync.

**Cause.** Only a hash confirmed blocks below a gap, and no peer had one. Holdings could not say "stored but unconfirmed".

**Fix.** Only a recovery or retired keys can put certified blocks into another log. `recover` records the time between the block that it continues from
and itself, in which its log has no block. Every node states these times and stores its peers', and so does a backup. A hidden block outside all of them is
confirmed once a quorum has stated its times. One inside stays hidden, also after `accept-loss`. Times, unlike heights, also tell the logs apart after a
second restore from a backup of the first log.

Holdings got a message of their own, with the hidden ranges, these times and the retention, which had been encoded as an accepted loss above height 2^63.

**Rejected.** Keeping the hashes of pruned blocks grows without bound, and a wipe erases them. Confirming whatever nobody contradicts brings the joined logs back.

**Cost.** A file, a peer request and a query. A peer of 0.2.0 logs each new request as a dropped frame. One lying member can keep such blocks hidden until the
operator deletes `segments/unconfirmed`. A recovery on a machine whose clock is behind the replaced blocks leaves no usable time.

**Follow-ups,** found by the test of this fix. A recovery by 0.2.0 left no time either, so a block of protocol version 2 still needs `accept-loss`. A repeated `recover` now releases the
times of the blocks that it keeps. An archive stays stated after its node has pruned the last block below the gap. [The times now come from the log](bug-replaced-times-are-guessed.md).

**Tests.** The case `long_outage_hides_only_full_history`, and `crates/catchup/tests/catch_up/replaced_log.rs`.
