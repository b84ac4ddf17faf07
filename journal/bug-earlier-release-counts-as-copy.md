# During an upgrade, nodes of 0.2.0 counted as copies of the blocks that they had pruned

**Found by** the independent test of the fixes of retention at 002686db. The observers were upgraded first, and kept 7 years. Each was `ready` and `history_safe` at once after a wipe,
and two wipes in turn lost the blocks that the verifiers had pruned.

**Cause.** A node of 0.2.0 does not state its `retention`, and counted with the shortest stated one, which was the observers' own. Its expired heights then looked too old for them too.

**Fix.** Expired heights replace no copy unless the node states its `retention`.

**Cost.** While most of the stake runs 0.2.0 and prunes, a wiped node with a longer `retention` waits for its backfill, and a dead one needs `accept-loss` to leave.

**Test.** `earlier_release_replaces_no_block_that_it_has_pruned` in `crates/catchup/src/readiness.rs`.
