# A node with an old disk was ready without its blocks

Found by reading the history gate (K4, K5), and shown by the independent test of storage at cf09303. Nodes that started in
turn on old copies of their directories were all `ready`, and no node held the blocks in between.

**Cause.** An intact disk passes no gate, even if it has a gap or a state sync follows.

**Fix.** After each start and state sync, a node that lacks blocks reports `awaiting_history` and is not `ready` until they
meet the gate's conditions, or every member has stated that it lacks them too. It still votes and answers, because a restart
of backfilling verifiers must not stop the log.

**Cost.** Such a node fails its readiness probe for up to 1 s, or until its backfill ends if half of the stake lacks the
blocks or is down.

**Tests.** `tests/cases/storage/k4_old_directory_copy_skips_history_gate.py`.
