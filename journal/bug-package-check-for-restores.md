# A package's check for restores missed some, and failed reads

**Found by** an independent test of the fix for `package_ignores_restore`.

**How it showed.** After a restore, a client that had just submitted looked a dropped payment up as `EXPIRED`, and one with eight longer pauses read a balance without its receipt. With retention, one stopped node failed all reads of a running client.

**Cause.** A lookup ignored unchecked headers, the list kept only the eight longest pauses, and a read needed each old header or the word that it is pruned.

**Fix.** A lookup checks whenever a header is unchecked. Beyond eight, the oldest are checked in the background. Each header is also asked of the other servers, which get 250 ms if the first has it. If the verifiers have pruned it and its holder is down, which a gateway now says with an error of its own, reads go on and it is retried every 10 s, so a restore stays undetected until a holder of that block returns.

If a lookup's check fails, only its expired ids become `PENDING`. A follower that starts at the end of the log takes the last entry's block as its cursor, since it otherwise skipped a restored log's new entries.

A signed round below a verified block, or a higher block with an earlier time that the verifiers confirm, also shows a restore.

A lookup without an expired id made no check, which an independent test saw after the restored log's own epoch change. It also occurs without one.
Now every lookup with an outcome checks after a pause of 2 s, which costs it two queries, 250 ms if another server is silent, and at most 3 s.
Concurrent lookups share one check: at first each made its own, and 2,000 of them exhausted the process's descriptors, as the independent test of this fix showed.

A block that directly follows the lost one now shows the restore by its `parent_hash`, also to a follower whose cursor is pruned.

**Still open**, with tests that are expected to fail:

- With more blocks between them, nothing links the two while the lost height is pruned or its holder is down. A hash path needs that height too. The nodes' stated pauses are unsigned
  and no gateway relays them, so one server could stop any client with them.
- A server can answer a fresh read from a replaced log that is dated less than 10 s ahead of the verifiers' head. Their signed statements hold no block hash, and a lower limit only narrows the window.
  Closing it takes a second signed round for each read, or a new wire message.

**Failed attempt.** Deferring the check after any `Unavailable` let a read pass after a restore, in 2 of 2 runs of one build.

**Test.** `tests/cases/connectors/lookup_after_restore_says_expired.py`, `new_follower_skips_entries_after_restore.py`, `tests/cases/clients/lookup_discards_outcomes_with_paused_node.py` and `clients/tests/test_python_continuity.py`.
