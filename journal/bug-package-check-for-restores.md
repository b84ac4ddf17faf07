# A package's check for restores missed some, and failed reads

**Found by** an independent test of the fix for `package_ignores_restore`.

**How it showed.** After a restore, a client that had just submitted looked a dropped payment up as `EXPIRED`, and one with eight longer pauses read a balance without its receipt. With retention, one stopped node failed all reads of a running client.

**Cause.** A lookup ignored unchecked headers, the list kept only the eight longest pauses, and a read needed each old header or the word that it is pruned.

**Fix.** A lookup checks whenever a header is unchecked. Beyond eight, the oldest are checked in the background. A header that one server lacks is asked of all others. If none can supply it, reads go on and it is retried every 10 s, so a restore stays undetected until a holder of that block returns.

**Test.** `tests/cases/connectors/lookup_after_restore_says_expired.py` and `clients/tests/test_python_continuity.py`.
