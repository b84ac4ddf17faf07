# Concurrent reads after a pause exhausted a package's descriptors

**Found by** the independent test of the clients at 766eaa6f.

**Symptom.** After 2 s without a call, 500 concurrent `read_account` calls of a client with seven node URLs left the application unable to open a file. The answers were right.

**Cause.** The reads shared one request, but each then made its own [check for a restore](bug-package-check-for-restores.md), which asks every server.
[The fix for lookups](bug-expired-lookups-exhaust-descriptors.md) had not covered reads.

**Fix.** One check runs at a time for each server. A read that waited for it checks only the headers that are still unchecked, and takes the error of a check that failed meanwhile.

**Cost.** A read may wait for an earlier check on the same server, and fail with it. It then tries the next server, as after a failure of its own check.
If the reply to that check is lost, the wait is 6 s: 41 of 80 reads with a timeout of 2 s failed, against 1 before. The fix stays, because the old bug needed no fault.
`lost_check_reply_stalls_all_reads.py` is expected to fail.

**Still open.** Each concurrent `read_head`, and each read of an unknown account, still has a connection of its own.

**Failed attempt.** A limit of 128 such requests for each server. The wait for a permit counted against the attempt's 7 s, so on a busy machine the reads moved on to every
other server, and held up to 750 descriptors. Those requests must be merged, or be limited outside the attempts.

**Test.** `tests/cases/connectors/reads_after_pause_exhaust_descriptors.py`. `unshared_reads_exhaust_descriptors.py` beside it is expected to fail.
