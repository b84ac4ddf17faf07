# A verifier whose disk hangs reports that it votes

**Found by** the independent tests of the core, of storage and under stress at cf09303.

**How it showed.** After 40 s without a completed sync, the probe was 200 and `voting_stake` 4 of 4. Stopping one more verifier stopped the log.

**Cause.** `voting` followed from the role and the catch-up. Votes wait for the journal, while the node follows the log from memory.

**Fix.** The journal's thread records when its current write began. After 5 s a verifier reports `not_voting`, and no longer states that it is ready for an epoch.
Other roles still work from memory, so they report `maintenance` and stay ready. A new kind of problem was rejected, because 0.2.0 could not decode a status that has it.

**Tests.** `core/hung_disk_verifier_reports_voting`, `storage/stalled_journal_reports_voting` and `stress/verifier_ready_while_disk_hangs` in `tests/cases`.
