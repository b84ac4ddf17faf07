# A restore left a silent hole in the archive

Found by the independent test of the operator's tools at cf09303. The backup came from a peer that had pruned further.

**Cause.** The node kept the source's pruned height, and looked for holes only above it.

**Fix.** A start lowers the pruned height to the archive's end. The wait for a hole's blocks now counts from the first failed
backfill, and not from the block's age, which gave old blocks no wait at all.

**Cost.** A backup of that node needs `--allow-gaps` until the hole is filled or given up.

**Tests.** `tests/cases/operator/restore_leaves_hole_in_archive.py`, `crates/storage/tests/storage/retention/last_copies.rs`.
