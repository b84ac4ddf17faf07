# A flooding token overtook the backlogs of the others

**Found by** tracing the attack of three liars and a flooding client with blocks of 200 ms, which had become worse since cf09303.

**How it showed.** Payments reached their timeout of 10 s. The times are each seed's slowest payment, and the mean counts a timeout as 10 s.

| Code | Seeds with a timeout | Mean |
| --- | --- | --- |
| cf09303 | 2 of 96 | 7.2 s |
| ba072926 with the fixes of the clock | 8 of 96 | 7.8 s |
| The same, without a standby's early check of signatures | 1 of 48 | 7.5 s |
| The same, without the pacing of reports, or without the window's adopted latency | Identical runs | |
| **With the fix** | 0 of 48 | 7.0 s |

So the regression is real but small. The early check may explain a part of it, and the rest was not isolated. Removing that check would bring back the fault that it fixed.

**Cause of the timeouts.** The flooder reconnected for each envelope, so it held eight windows and stated no backlog. The honest clients' copies state theirs, which makes them bulk, and a builder lets other envelopes overtake those.

**Fix.** The envelopes of a token that holds over twice the largest sum of the credits are bulk too.

**Cost.** A small submitter that shares such a token overtakes nothing. A flooder that stays below that weight still overtakes, and the attack [still misses 5 s](bug-limits-of-the-delay-bounds.md).

**Test.** `token_that_reconnects_beyond_all_credit_overtakes_nothing`.
