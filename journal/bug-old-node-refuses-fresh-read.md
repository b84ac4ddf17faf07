# Nodes of 0.2.0 turned an outage into `RequestError`

**Found by** an independent test of an upgrade.

**Symptom.** While the gateway was down, a package with node URLs of 0.2.0 raised `RequestError`, which says that a retry is useless.

**Cause.** Those nodes answer the query for a signed freshness round with 400, and half of the servers refusing ends a read.

**Fix.** That status now leaves the read undecided, so it goes on until a server answers or it raises `UnavailableError`.

**Test.** `clients/tests/test_python_continuity.py`.
