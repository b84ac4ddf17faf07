# Java's `close()` returned before its futures were complete

**Found by** the independent test of the clients at cf09303.

**How it showed.** 136 of 300 futures were incomplete after a `try` block, although they had paid.

**Cause.** `close()` waited only until the completions were handed to the executor.

**Fix.** It waits for the futures. After 100 ms it completes them on the default executor, since the caller may occupy its own executor's only thread.

**Test.** `tests/cases/clients/java_close_returns_before_futures.py`, `clients/tests/java/JavaCases.java`.
