# A gateway that lied about the time could pay a key again

**Found by** the independent test of the clients at cf09303.

**How it showed.** A proxy reported a time 25 hours ahead, kept the signed envelope, and submitted it after the key period.

**Cause.** The client made ids from an unsigned time without a bound.

**Fix.** A time over 60 s ahead of the wall clock counts only with a verified block at most 60 s before it.

**Cost.** A client with a slow clock reads the head every 10 s. The client still trusts its own wall clock.

**Test.** `tests/cases/clients/lying_gateway_time_pays_key_again.py`.
