# After `accept-loss`, no backup was checked for the newest entries

**Found by** the independent test of the operator's tools at cf09303, from the code.

**Cause.** Every backup of such a log needed `--allow-gaps`, which also skipped the wait for the final entries.

**Fix.** `backup` omits the node's accepted losses without that option. With it, the command still waits, and says if the copy may be stale.

**Cost.** `--allow-gaps` takes about 5 s longer if nothing confirms the copy.

**Tests.** `tests/test_wipes.py`, and `backup_may_lack_exactly_the_accepted_losses_if_it_has_a_state`.
