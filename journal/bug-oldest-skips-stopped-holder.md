# `--from oldest` skipped the entries of a stopped node

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** While the only node with the whole log restarted, a new feed began at position 5 instead of 0.

**Cause:** The start came from the nodes that answered.

**Fix:** A start above position 0 needs a permanent "pruned" for the block before it. Otherwise the follower waits, or fails with
`--once`.

**Test:** `tests/cases/connectors/oldest_skips_entries_of_stopped_holder.py`.
