# The sink ignored two of libpq's TLS settings

**Found by:** a second independent test of the clients.

**Symptom:** It connected despite `~/.postgresql/root.crl` or `PGSSLMINPROTOCOLVERSION`.

**Cause:** Neither was read.

**Fix:** The list is refused like `sslcrl`, and the version is honored.

**Test:** `tests/cases/connectors/sink_ignores_revocation_list.py`.
