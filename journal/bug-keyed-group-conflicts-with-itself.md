# A keyed group was a conflict with its own earlier attempt

**Found by** an independent check of recorded keyed requests, during the fixes of cf09303.

**How it showed.** A group was `pending` at a full capacity. Its repeat had one new id and lacked funds, and was `conflict`. After a top-up it paid.

**Cause.** The repeat was rejected beside a used id, so it bound no key. Only certain reasons left the answer to the key, and any other made the earlier attempt's neighbors a conflict.

**Fix.** The key decides unless an id has paid or has other content. That also covers a member whose proof is still missing. A lookup reads no key, so it always compares the neighbors.

**Test.** `tests/cases/record/pending_keyed_group_becomes_conflict.py`.
