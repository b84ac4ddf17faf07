# The printed repair of lost blocks failed on a node with `retention`

**Found by** the independent test of the operator's tools at 766eaa6f. A whole backup was restored on a verifier, which pruned the lost range before the observer had fetched it. The backup was unharmed.

**Cause.** The procedure said "any one node", and a node applies its `retention` at once.

**Fix.** The procedure in `docs/catch-up.md` removes that setting until the backfill has ended. The finder's control ran it that way, and passed. No code changed, and the project has no test of it.
