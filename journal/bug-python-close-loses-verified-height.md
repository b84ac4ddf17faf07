# A Python client read below its own receipt after `close()`

**Found by** the independent test of the clients at cf09303.

**How it showed.** A payment that was in progress during `close()` had a receipt at height 3, and the next read accepted a balance of height 2.

**Cause.** `close()` copied the verified height and epochs into a new session, and calls in progress updated only the old one. It also forgot the headers that detect a restore.

**Fix.** The new session has its own connections, and shares the rest (`Client::with_new_connections`).
The child of a `fork` copies those headers, unless another thread held their lock at that instant.

**Test.** `tests/cases/clients/python_close_loses_verified_height.py`, `tests/cases/connectors/closed_client_misses_restore.py`.
