# Keyed calls with a short timeout were never sent

**Found by** the independent test of the clients at cf09303.

**How it showed.** In the child of a `fork`, with a silent second gateway and a timeout of 0.8 s, every keyed call was `PENDING`.

**Cause.** A keyed call waited for the first measurement of the time, which takes 1 s with a silent gateway. Its timeout cancelled the measurement, so the next call began again.

**Fix.** The measurement has its own task, and a call waits for at most a quarter of its timeout.

**Test.** `tests/cases/clients/keyed_calls_never_sent_after_fork.py`.
