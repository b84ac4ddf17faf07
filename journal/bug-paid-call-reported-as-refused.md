# A paid call was reported as refused

**Found by** the independent test of the clients at cf09303.

**How it showed.** After any epoch change, each payment of a token without `read` committed and raised a 403.

**Cause.** Verifying the receipt needs epoch proofs from `/v1/query`, which required `read`. The client took that refusal for the refusal of its
submission.

**Fix.** After a 200, the client reports no refusal. Any token may run the queries that verify a receipt.

**Cost.** Any token can read headers, which hold no entry.

**Test.** `tests/cases/clients/paid_call_reported_as_refused.py`. `clients/tests/test_retry_table.py`.
