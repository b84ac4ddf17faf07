# A retry of a pruned first attempt stayed pending in the packages

**Found by** the independent tests of the clients and of recorded requests at cf09303.

**How it showed.** With `retention` below the key period, a keyed retry was `PENDING` after each timeout, where the JSON API said `unknown`.

**Cause.** The binary reply did not tell a pruned first attempt from one that could not be read.

**Fix.** The gateway lists the group's last id as pruned. The client asks each gateway, and reports `UNKNOWN` if half of them say so.

**Test.** `tests/cases/clients/pruned_first_attempt_pending_forever.py`, `tests/cases/record/package_keeps_pruned_key_pending.py`.
