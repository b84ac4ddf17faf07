# A raised retention counted as a copy of the blocks that were pruned before

Found by the independent test of the operator's tools at 766eaa6f. After another node got the `retention` of the only keeper, that keeper's removal
activated at once. After the verifiers got the observers' `retention`, both observers could be wiped in turn while every node was `history_safe`.
Committed payments became `unknown`.

**Cause.** A node that keeps blocks as long as the subject also replaced it for its own expired heights, as too old for both.
But `expired_height` includes what an earlier, shorter `retention` pruned.

**Fix.** Those heights count only if the statement shows their age: the node still holds an expired block, or its oldest block is older than
the subject's lifetime. A cap at the subject's own `expired_height` would not do, because a silent or wiped subject has none.

**Cost.** After a raise, and until the oldest remaining blocks are as old as the new `retention`, a leaving node with that `retention` needs `accept-loss`
if it is silent, or holds older blocks than the others. Any node can also fail to show the age for as long as the pause of the log that precedes its oldest block.

**Open.** If one node holds the blocks that the majority pruned before its raise, no status reports that single copy. Counting that node as a keeper would also
put nodes at risk for a whole `retention` after a raise on all of them, because their segments end at different heights.

**Tests.** `raised_retention_replaces_no_block_that_was_pruned_before` in `crates/catchup/src/readiness.rs`. In `crates/catchup/tests/catch_up/history_gate.rs`,
`raised_retention_of_the_verifiers_does_not_make_a_wiped_observer_safe`, and `only_copy_of_blocks_that_a_shorter_retention_pruned_is_at_risk`, which is expected to fail.
