# The lookup of a keyed operation was a conflict

**Found by** the independent test of the clients at cf09303.

**How it showed.** `look_up_outcomes` reported each operation that was paid under a key as `CONFLICT`.

**Cause.** A keyed call adds the key and the links, which the operations of the caller lack.

**Fix.** A lookup takes both from the logged group.

**Test.** `tests/cases/clients/keyed_lookup_false_conflict.py`. `clients/tests/test_suite_keys.py`.

**Failed attempt.** Following the links from the keyed member missed lookups that were split, partial or reordered (`clients/keyed_member_lookup_false_conflict.py`).
Every later member of a logged group now takes its link, with or without a key.
