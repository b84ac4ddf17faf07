# One archive with equal retentions kept raising `history_at_risk`

**Found by** the author of the fix that made unarchived blocks count as at risk.

**Symptom.** Whenever the verifiers pruned a block before the archiving node did, that node's data directory held the only copy, and the status said so.

**Cause.** A segment was archived only when its last block had expired, and each node cuts its segments at other heights.

**Fix.** A segment is archived a tenth of `retention` before its first block expires, and removed as before.

**Cost.** It is copied twice, since the removal verifies it again. A segment that the node's oldest snapshot still needs is not archived early, so the risk remains,
and is still reported, where snapshots are rarer than `retention`.

**Test.** `block_is_archived_before_a_node_with_the_same_retention_may_prune_it` in `crates/storage/tests/storage/retention/last_copies.rs`.
`expired_block_is_archived_although_the_oldest_snapshot_needs_it` is expected to fail.
