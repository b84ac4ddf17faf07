# During an upgrade, nodes of 0.2.0 counted as lasting copies

**Found by** the independent test of the fixes of retention at 002686db. The observers were upgraded first, and kept 7 years. Each was `ready` and `history_safe` at once after a wipe,
and two wipes in turn lost the blocks that the verifiers had pruned.

**Cause.** A node of 0.2.0 does not state its `retention`, and counted with the shortest stated one, which was the observers' own. Its blocks then counted as lasting, and its expired heights as too old for them too.

**Fix.** A node with an unstated `retention` replaces no other node's copy.

**Failed attempt.** The first fix excluded only its expired heights. The independent test of the last fixes at 1b6a2ca7 wiped both observers before the verifiers' first pruning, and lost blocks again.

**Cost.** While most of the stake runs 0.2.0 and prunes, a wiped node is `history_safe` only after its backfill, and an upgraded node leaves only if another upgraded one keeps its blocks.

**Test.** `earlier_release_with_a_retention_replaces_no_keeper` in `crates/catchup/src/readiness.rs`.
