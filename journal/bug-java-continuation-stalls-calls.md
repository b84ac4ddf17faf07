# One blocked Java continuation stalled other calls

**Found by** an independent test of the clients during the fixes of cf09303.

**How it showed.** On two processors, a continuation that blocked for 8 s delayed another payment's future beyond its timeout.

**Cause.** The default executor was the common pool, which then has one thread.

**Fix.** The default is a pool of up to 64 daemon threads.

**Failed attempt.** Without a bound, a burst of blocking continuations reached the process's limit on threads and ended the client (`clients/tests/java/JavaCases.java`).

**Test.** `tests/cases/clients/java_continuation_stalls_other_calls.py`.
