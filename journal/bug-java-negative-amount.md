# A negative amount in Java emptied an account

**Found by** the independent test of open leads at cf09303.

**How it showed.** The public constructor with -5 and `upTo` moved the whole balance.

**Cause.** Only the factories checked the sign.

**Fix.** A submission checks it. The constructor cannot, since logged entries may have larger amounts.

**Test.** `tests/cases/leads/java_negative_amount_empties_account.py`.
