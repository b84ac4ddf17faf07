# Archived segments from a backfill could not be restored

**Found by** the independent test of the operator's tools at ba072926.

**Symptom.** A node with an archive had got its blocks by a backfill. `audit --archive` said "holds no log", `restore --allow-gaps` exited with 0 at height 0 of 1,049, and
`recover` refused until `--without` gave the blocks up.

**Cause.** An archive's height moved only to a segment that ends with a certificate. A downloaded segment ends anywhere, and keeps about one certificate a second.

**Fix.** After archiving such a segment, the node also copies the blocks up to the next certificate. The next segment replaces that file. A restore, or a rebuilt manifest,
takes the last certificate of a segment wherever it is, which also covers the archives of earlier releases.

**Rejected.** Only searching backwards would leave up to a second of pruned blocks unprovable, and `recover` would replace them.

**Cost.** Up to a second of blocks is copied twice for each such segment.

**Tests.** The case `backfilled_archive_cannot_be_restored`, and `archive_of_downloaded_segments_ends_with_a_certificate` in `crates/storage/tests/storage/retention/last_copies.rs`.
