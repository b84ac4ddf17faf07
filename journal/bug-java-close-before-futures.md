# Java's `close()` returned before its futures were complete

**Found by** the independent test of the clients at cf09303.

**How it showed.** 136 of 300 futures were incomplete after a `try` block, although they had paid.

**Cause.** `close()` waited only until the completions were handed to the executor.

**Fix.** It waits for the futures. It gives up if the executor completes none for 5 s, since the caller may occupy that executor's only thread.

**Failed attempt.** Moving the remaining futures to other threads after 100 ms ran a busy executor's continuations concurrently, and past its termination
(`clients/java_close_bypasses_executor.py`).

**Test.** `tests/cases/clients/java_close_returns_before_futures.py`, `tests/cases/clients/java_close_returns_before_follower_future.py`, `clients/tests/java/JavaCases.java`.
