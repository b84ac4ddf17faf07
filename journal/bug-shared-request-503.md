# A 503 for one call's permission failed the calls in its request

**Found by** the independent test of the clients at cf09303.

**How it showed.** After the gateway's key lost `freeze`, one freeze kept 481 of 600 concurrent transfers pending.

**Cause.** The client took that 503 for a failure of the server. It did not split the request, and backed off for all calls, which then shared the next request too.

**Fix.** The problem has the type `urn:attestlog:missing-permission`. The client splits the request, and does not back off. A split no longer resends cancelled calls.

**Test.** `tests/cases/clients/shared_request_503_blocks_payments.py`.
