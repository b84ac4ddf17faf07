# The gateway opened accounts in any currency

**Found by** reading the code (K33), and shown by the independent test of the guards at cf09303.

**How it showed.** An `open_account` with `KSH` for `KES` committed through `/v1/envelopes` and `/v1/submit/operations`.

**Cause.** Only the JSON fields were checked.

**Fix.** The three routes for encoded operations answer 422 unless the query has `allow_currency=true`. The packages add it after their own check.

**Cost.** A package of 0.2.0 must be upgraded to open such an account.

**Tests.** `guards/k33_unchecked_currency`.
