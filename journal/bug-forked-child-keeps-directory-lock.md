# A closed store's directory stayed locked

- **Found by** `crates/cli/tests/recover.rs`, which failed once at a839dba3 with `Locked` when it reopened a store.
- **Cause, from the code:** another test's thread was starting a process. Until its `exec`, that child shares every open file, and so its lock.
- **Fix:** the lock is released explicitly. No cost.
- **Test:** `dropped_lock_is_released_although_a_duplicated_descriptor_is_open` in `crates/storage/src/file_system/real.rs`.
