# The feed ignored a copy that held its last write

**Found by** `test_rotations_and_kills_under_load_lose_and_repeat_nothing`, which failed once on an overloaded machine with "no copy is beside it".

**Cause.** If a copy and a truncation both fell between a write and the check after it, the feed counted the write as lost. The copy then seemed too long to be one.
The feed stopped, or repeated the lines if they were the file's first. The failed run's files were gone, so this cause is inferred from its message.

**Fix.** Such a write stays pending, and the copy decides.

**Cost.** None.

**Test.** `truncation_directly_after_a_write_continues_after_its_copy` in `crates/tools/src/feed/tests.rs`.
