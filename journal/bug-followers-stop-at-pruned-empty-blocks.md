# The feed and the sink stopped when only empty blocks were pruned

**Found by:** an independent test of the clients, after the first fixes.

**Symptom:** After an idle period longer than the retention, a stopped feed said "no node holds the next entries", although every node did.

**Cause:** A follower needed the block after its cursor.

**Fix:** If that block is pruned everywhere, and the oldest retained block starts at the follower's next position, it continues there. The packages'
followers already did.

**An intermittent failure:** With the first version, a paused feed once exited after it resumed, and its message was not kept. 89 more attempts passed.
By the code, pruning between two queries could end it, so now only a verified later header does. That this was the cause is not shown.

**Cost:** No hash links the two blocks, so a restore is missed if the new log had exactly as many entries at the end of its pruned part.

**Test:** `test_followers_continue_if_only_empty_blocks_are_pruned`.
