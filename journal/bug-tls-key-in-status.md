# A failed TLS reload publishes the private key

**Found by** the independent test of the guards at cf09303.

**How it showed.** After a key was saved on one line, the log and `/v1/status` held the whole key as decimal bytes.

**Cause.** The PEM parser's error quotes the line, and the server passed it on.

**Fix.** Errors for the key and the certificate file, which can hold both, name the path and the kind of fault only.

**Cost.** The message no longer quotes the faulty line.

**Test.** `tests/cases/guards/tls_key_in_status.py`.
