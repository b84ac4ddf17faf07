# A node with a new archive backfilled until its disk was full

Found by the independent test of storage at cf09303. It then exited.

**Cause.** The backfill runs from the newest block, and pruning waited for the oldest.

**Fix.** Expired segments above a hole are archived and removed at once, except the one whose hash the backfill needs. The
backfill skips what the archive holds. An import first archives the earlier ones, because the backfill is three times as fast
as the paced copy.

**Cost.** Its files have about 6 MB: with whole imports of 24 MB, the case still filled its disk of 90 MiB.
That backfill runs at the speed of the archive, and stops while the archive fails.

**The case was replaced.** It failed once on a loaded machine with 17 MiB of segments, and its control reached 84 of the 90 MiB: the journal
alone takes 48 to 80 MiB. It now limits the segments to the 42 MiB that the smallest journal left, and gives the journal its own space.
They peak at 26 to 28 MiB, and at 94 on cf09303. It also fails with whole imports, at 57 MiB.

**Tests.** `tests/cases/storage/empty_archive_backfill_fills_disk.py`,
`crates/storage/tests/storage/retention/last_copies.rs`.
