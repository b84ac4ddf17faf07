# The sink exited while PostgreSQL could not fork

**Found by:** a second independent test of the clients.

**Symptom:** "Server does not support TLS" ended a running sink.

**Cause:** The driver reads the fork error as a refusal of TLS.

**Fix:** After a first connection, that failure of the handshake is retried.

**Test:** `tests/cases/connectors/sink_exits_when_database_cannot_fork.py`.
