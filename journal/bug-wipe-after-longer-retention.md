# After retention was raised, a wiped verifier never voted

Found by the independent test of storage at cf09303. It waited for blocks that every node had pruned.

**Cause.** A wipe erased the pruned height, so fewer and fewer nodes stated it.

**Fix.** A node with `retention` records its lowest gap as pruned if every member has answered, none holds or delivers it,
and it has expired for a third of the stake that keeps blocks as long as the node.

**Cost.** None.

**Tests.** `tests/cases/storage/wipe_after_longer_retention_never_votes.py`.
