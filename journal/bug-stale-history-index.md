# The account history index outlived a restore

**Found by** the independent test of storage at cf09303.

**Symptom.** After a restore into a directory that still had `history/`, an account's history omitted a transfer that had just been committed.

**Cause.** A run of the index was bound to the cluster id and to heights, and runs above the head were kept.

**Fix.** A run's name holds the hash of its last block, and a start removes each run whose block is not in the log. A running node also discards its
runs when storage sets a segment aside.

**Cost.** Every index is rebuilt once after the upgrade, and old periods answer 503 until then. A start reads one header for each run.

**Tests.** `runs_of_a_replaced_log_are_rebuilt` in `crates/history/tests/history.rs`, and the case `restore_keeps_stale_history_index`.
