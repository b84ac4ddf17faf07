# A cluster restored from a pruned backup did not resume

Found by reading the code (K35), and shown by the independent test of the operator's tools at cf09303. The verifiers waited
at their gates for blocks that only an archive held.

**Cause.** Nodes never served their archives.

**Fix.** A node answers a backfill from its archive if its log lacks the blocks. If no archive holds them, they are lost, and
the status names `accept-loss`.

**Cost.** A stalled archive volume blocks the serving thread once for up to 20 s.

**Tests.** `tests/cases/operator/k35_pruned_backup_stops_log.py`, `crates/storage/tests/storage/retention/last_copies.rs`.
