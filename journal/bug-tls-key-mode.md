# A world-readable TLS key is accepted

**Found by** the independent test of the guards at cf09303.

**How it showed.** A gateway started with a TLS key of mode 0666, although it refuses every other accessible secret.

**Cause.** The PEM library opened the file, and not `read_secret`.

**Fix.** The start and each reload use `read_secret`.

**Cost.** Such a server needs a `chmod` before its upgrade.

**Test.** `tests/cases/guards/tls_key_mode_unchecked.py`.
