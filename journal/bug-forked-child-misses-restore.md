# The child of a `fork` could miss a restore

**Found by** reading the code.

**Cause.** The child copies its parent's verified headers, and skipped that if a parent's thread held their lock at the `fork`. It also read the parent's epochs under a lock, and would have waited for ever during their update.

**Fix.** Both values have two copies, of which an update locks one at a time. A reader takes whichever is free.

**Cost.** Each verified header copies the list of unchecked ones, which is usually empty.

**Test.** `crates/client/src/http/continuity.rs` and `fork_safe_lock.rs`, which hold the locks as such a thread would.
