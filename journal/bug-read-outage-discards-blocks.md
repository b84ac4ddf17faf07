# One second of read errors removed intact blocks for good

Found by the independent test of storage at cf09303. The only holder renamed an intact segment to `.damaged`, and a committed
transfer stayed `unknown`.

**Cause.** Nothing ever read a quarantined file again.

**Fix.** While the log lacks its heights, the file is read again with a backoff from 1 s to 30 s, also after a restart. A
frame is imported only if the hash in its child matches. The file is named in a problem meanwhile, and deleted once all of it
is back. Not quarantining on `EIO` was rejected, because a bad sector must still become a gap to backfill.

**Cost.** An outage rewrites the segments that were read during it. The scrubber waits 0.5 s after each failure.

**Tests.** `tests/cases/storage/read_outage_discards_intact_blocks.py`,
`crates/storage/tests/storage/retention/last_copies.rs`.
