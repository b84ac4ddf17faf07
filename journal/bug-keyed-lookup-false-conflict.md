# The lookup of a keyed operation was a conflict

**Found by** the independent test of the clients at cf09303.

**How it showed.** `look_up_outcomes` reported each operation that was paid under a key as `CONFLICT`.

**Cause.** A keyed call adds the key and the links, which the operations of the caller lack.

**Fix.** A lookup takes both from the logged group.

**Test.** `tests/cases/clients/keyed_lookup_false_conflict.py`. `clients/tests/test_suite_keys.py`.

**Failed attempts.** Following the links from the keyed member missed lookups that were split, partial or reordered (`clients/keyed_member_lookup_false_conflict.py`).
Giving every later member its logged link reported a shortened group without a key as committed (`clients/lookup_accepts_shortened_group.py`). A lookup now reads
the entries before such members, once for each block (`clients/lookup_of_keyed_members_stays_pending.py`), and adopts the link only if the group's first member has a key.
