# `compare` reported a block at risk directly after a pause of the log

**Found by** restarts of a cluster's only verifier at 602a616d. In 2 of 9, `compare` exited with `identical: false` and "stake 0 of 1" for the newest height,
although all heads and roots were equal. The next call passed.

**Cause.** The nodes' statements are not simultaneous, so one whose stored tip is at most 5 s older than the newest counts as current. That compares block
timestamps. After a pause, a lag of one block, which lasts milliseconds, measures as the whole pause.

**Fix.** If a node has proved the compared height and still seems to lag, `compare` reads the holdings again for up to 5 s.

**Rejected.** Counting every node that proves the height as holding it: a node with a hung disk proves it from memory. Waiting until every node has synced
the height: nothing forces a sync of the last certificate while the log stands still.

**Test.** `first_block_after_a_pause_is_at_risk_only_if_the_verifier_does_not_store_it`. Six restarts of the released binary did not show the alarm again, so
the cause is from the code, and the test simulates the statements.
