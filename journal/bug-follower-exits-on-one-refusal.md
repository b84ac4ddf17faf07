# One node's refusal ended the feed

**Found by:** the independent test of the connectors at cf09303. A second test of recorded clients found the variant with a
previous key.

**Symptom:** During an outage, one node with an old token file or key made the feed exit.

**Cause:** Any refusal counted as permanent.

**Fix:** The follower then asks every verifier, and stops only if a quorum refuses.

**Cost:** With a revoked token and no quorum it logs and retries.

**Test:** `tests/cases/connectors/follower_exits_on_one_refusal.py`, `tests/cases/record/feed_exits_on_previous_node_key.py`.
