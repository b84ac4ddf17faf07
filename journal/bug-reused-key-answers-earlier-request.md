# A paid request got the results of its key's next use

**Found by** an independent check of recorded keyed requests, during the fixes of cf09303.

**How it showed.** A request paid under replaced ids. After the key period its key paid, or failed to pay, something else. The first request's repeat was then `rejected` or `conflict`.

**Cause.** Any binding of the key counted as the request's first attempt.

**Fix.** A binding after the last block that could admit the request's replacement ids gives `unknown`. Only such a binding can follow an attempt whose key became due.

**Cost.** A request whose id is over 12 hours older than its key's binding is `unknown` also if the key is in its first use, which the ledger cannot tell.

**Test.** `tests/cases/record/reused_key_turns_paid_request_into_rejected.py`, `clients/tests/test_retry_table.py`.
