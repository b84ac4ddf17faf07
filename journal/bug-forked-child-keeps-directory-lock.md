# A closed store's directory stayed locked

- **Found by** `crates/cli/tests/recover.rs`, which failed once at a839dba3 with `Locked` when it reopened a store.
- **Cause, from the code:** another test's thread was starting a process. Until its `exec`, that child shares every open file, and so its lock.
- **Fix:** the lock is released explicitly. No cost.
- **Test:** none of its own; the window is that of one `fork`.
