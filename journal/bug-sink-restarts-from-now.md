# The sink resolved `--from now` again after a failover

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** A standby without the table got a new one that lacked three entries.

**Cause:** Each connection resolved `--from` anew.

**Fix:** The process keeps the table's first position, and creates it there again. A process that also restarted still skipped the
entries, so the position is stored in `sink-starts/` of the cluster directory, with PostgreSQL's timeline. A table that is missing on
another timeline was lost, and one on the same timeline was dropped on purpose. An independent test of that fix promoted two sibling
standbys, which both took timeline 2, so the server's start time is compared too.

**Cost:** Without a writable, persistent directory, or after a failover to a logical replica, only a numeric `--from` covers a restart. A server
that hides its timeline, or has restarted since the sink last ran, makes a dropped table start at its earlier position.

**Test:** `tests/cases/connectors/sink_restarts_from_now_after_failover.py`, `test_missing_table_starts_at_the_new_present_only_on_the_same_server`.
