# An archive mixed two logs after a restore

Found by the independent test of the operator's tools at cf09303. New segments inside an old range counted as archived, and
were deleted.

**Cause.** The archive was identified by its cluster id and its file names.

**Fix.** Before each copy and each listing, the highest block that the archive shares with the log is compared by hash. A
mismatch suspends pruning and withdraws the claim. Refusing an archive that ends above the log was rejected, because every
wiped node has one. A wiped node's archive can be compared only once the backfill has reached it, so its manifest does not
advance before.

**Cost.** One header is read for each check. The operator has to provide an empty directory.

**Tests.** `tests/cases/operator/archive_mixes_logs_after_restore.py`,
`crates/storage/tests/storage/retention/last_copies.rs`.
