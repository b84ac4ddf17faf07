# A change of the verifiers makes the blocks below an accepted loss unprovable

**Open.** **Found by** the independent test of the operator's tools at 766eaa6f. The only observer had an accepted gap, the verifiers had pruned, and then a stake changed.
For some of that epoch's blocks below the gap, retries stay `pending`, and `export` and `renew` say that the height was pruned or lost. The observer still holds them.

**Cause.** A block of an ended epoch is proven by a path of headers from the boundary, or by a third of the current stake. The path lands in the gap, and the verifiers have pruned the block.

**No fix was attempted.** Only the retired keys vouch for those blocks, and [they are not trusted](retired-keys.md). A fix would have to commit to the blocks below each gap before the change, which needs a new format.

**Test.** `operator/accepted_loss_hides_held_blocks_after_epoch` is expected to fail.
