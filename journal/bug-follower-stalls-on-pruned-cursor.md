# A package's follower stalled once its cursor's block was pruned

**Found by** the second independent test of the clients.

**How it showed.** After one retention period without entries, a resumed follower failed for ever, although the nodes held every entry that it lacked.

**Cause.** It always began with the block of the last delivered entry, to compare its hash.

**Fix.** If no server has that block and half say that it is pruned, the follower continues by position. It still stops if the log ends before that position, if no later block begins with it, or if a retained block has the entry before it. The first attempt lacked that last check, and skipped a restored log's entries.

**Cost.** No hash links the two parts, so a restore whose lost blocks are all pruned can go unnoticed.

**Test.** `tests/cases/connectors/follower_stalls_when_cursor_block_is_pruned.py`.
