# The consent to a removal disabled the protection against wipes

**Found by** the independent test of the fixes of retention at 002686db. A verifier that had never run was removed with the printed `accept-loss --force` of the whole log.
Later wipes in turn, each after `ready` and `history_safe`, lost those heights on every node.

**Cause.** The consent is an accepted loss, which stays until it is removed. Nothing said so, and [the fix for unknown silent nodes](bug-silent-keeper-leaves.md) had made the advice more common.

**Fix.** The error and `docs/membership.md` add the step that removes the entry after the change. That is only a procedure: an operator who omits it is unprotected.
A consent that ends by itself needs a new field in the stated holdings.

**Failed attempt.** The first advice said only to remove the entry. The independent test of the last fixes at 1b6a2ca7 followed it, which left an empty file. That did not parse,
so running nodes kept the loss, and none could restart. An empty file now accepts no loss, and the advice deletes it, which 0.2.0 needs.

**Tests.** `earlier_release_with_a_retention_replaces_no_keeper` checks that the error names the step. Also `file_whose_last_entry_was_removed_accepts_no_loss`.
