# The only keeper could leave before the others had pruned

Found by the independent test of untried leads at cf09303. A payment was later `unknown`.

**Cause.** Any unexpired copy counted as a replacement of the leaving node's.

**Fix.** Only a copy with at least the leaving node's [lifetime](bug-wipes-of-longer-retention.md) replaces it, in any role.
An accepted loss of its oldest blocks also covers newer ones that a remaining node holds, because the log grows after the
command.

**Cost.** Removing the node with the longest retention needs `accept-loss --force`, or a lower `retention` on that node
first.

**Tests.** `tests/cases/leads/only_keeper_leaves_before_pruning.py`, `last_keeper_does_not_leave_before_the_first_pruning`.
