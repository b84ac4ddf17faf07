# A package's check for restores missed some, and failed reads

**Found by** an independent test of the fix for `package_ignores_restore`.

**How it showed.** After a restore, a client that had just submitted looked a dropped payment up as `EXPIRED`, and one with eight longer pauses read a balance without its receipt. With retention, one stopped node failed all reads of a running client.

**Cause.** A lookup ignored unchecked headers, the list kept only the eight longest pauses, and a read needed each old header or the word that it is pruned.

**Fix.** A lookup checks whenever a header is unchecked. Beyond eight, the oldest are checked in the background. Each header is also asked of the other servers, which get 250 ms if the first has it. If the verifiers have pruned it and its holder is down, which a gateway now says with an error of its own, reads go on and it is retried every 10 s, so a restore stays undetected until a holder of that block returns.

If a lookup's check fails, only its expired ids become `PENDING`. A follower that starts at the end of the log takes the last entry's block as its cursor, since it otherwise skipped a restored log's new entries.

A signed round below a verified block, or a higher block with an earlier time that the verifiers confirm, also shows a restore.

**Failed attempt.** Deferring the check after any `Unavailable` let a read pass after a restore, in 2 of 2 runs of one build.

**Test.** `tests/cases/connectors/lookup_after_restore_says_expired.py`, `new_follower_skips_entries_after_restore.py`, `tests/cases/clients/lookup_discards_outcomes_with_paused_node.py` and `clients/tests/test_python_continuity.py`.
