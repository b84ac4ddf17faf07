# The sink resolved `--from now` again after a failover

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** A standby without the table got a new one that lacked three entries.

**Cause:** Each connection resolved `--from` anew.

**Fix:** The process keeps the table's first position, and creates it there again. A process that also restarted still skipped the
entries, so the position is stored in `sink-starts/` of the cluster directory, with PostgreSQL's timeline. A table that is missing on
another timeline was lost, and one on the same timeline was dropped on purpose. An independent test of that fix promoted two sibling
standbys, which both took timeline 2, so the server's start time is compared too.

The record's name had the system identifier, which a logical replica does not share, so a second record is named by the connection's addresses. A sink that could not
write the record only warned. It now writes it before it creates the table, and otherwise stops and names the position. An independent test of that found that
`--from oldest` on a new server took the record of an earlier `--from now`, so it takes the lower of the two.

The independent test of the clients at 766eaa6f read that the crash of one PostgreSQL backend changes neither the timeline nor the start time. With
`synchronous_commit = off` it can lose a new table, and a restarted sink then skipped entries. The sink now commits the creation synchronously.

**Cost:** A new server at the same addresses counts as a failover. A first run with `--from now` or `oldest` needs a writable `--dir`. If that directory is lost with the table, nothing tells a restart from a first run, so only
a numeric `--from` covers it, as it does a logical replica under other addresses. A server
that hides its timeline, or has restarted since the sink last ran, makes a dropped table start at its earlier position.

**Test:** `tests/cases/connectors/sink_restarts_from_now_after_failover.py`, `tests/test_tools_sink_parts.py`, where the lost directory is expected to fail.
