# A keyed retry was a conflict at random

**Found by** the independent test of the clients at cf09303.

**How it showed.** 55 of 120 retries of a group of three, which kept one id, were `CONFLICT`.

**Cause.** The client followed the first attempt inside one receipt, which could hold only a part of the group.

**Fix.** It takes each successor from the receipt of the member before it, and returns nothing for an incomplete group.

**Test.** `tests/cases/clients/keyed_retry_false_conflict.py`.
