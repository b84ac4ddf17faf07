# A 503 for one call's permission failed the calls in its request

**Found by** the independent test of the clients at cf09303.

**How it showed.** After the gateway's key lost `freeze`, one freeze kept 481 of 600 concurrent transfers pending.

**Cause.** The client took that 503 for a failure of the server. It did not split the request, and backed off for all calls, which then shared the next request too.

**Fix.** The problem has the type `urn:attestlog:missing-permission`. Only that call waits for the `Retry-After`. Calls share a request only if their kinds need the same
permissions, and a request with payments is split, since any of them may debit an issuer. Splits add at most 32 requests in flight.

**Failed attempt.** Splitting every such request, with no bound, opened a connection for each call (`clients/missing_permission_exhausts_descriptors.py`).

**Test.** `tests/cases/clients/shared_request_503_blocks_payments.py`.
