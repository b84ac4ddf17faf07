# The sink resolved `--from now` again after a failover

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** A standby without the table got a new one that lacked three entries.

**Cause:** Each connection resolved `--from` anew.

**Fix:** The process keeps the table's first position, and creates it there again.

**Cost:** A process that also restarts knows nothing of the lost table; a numeric `--from` covers that.

**Test:** `tests/cases/connectors/sink_restarts_from_now_after_failover.py`.
