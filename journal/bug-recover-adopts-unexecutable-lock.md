# `recover` could adopt a lock that no node executes (K42)

**Found by** a reading of the code.

**Symptom.** With a generated disk, `recover` adopted a lock 65 heights above every finality certificate. Nodes execute at most 64. No running cluster has produced such a disk.

**Cause.** The selection ignored that bound.

**Fix.** `recover` refuses, names the holder, and says how to discard the lock. The blocks may have been acknowledged, so that is the operator's decision. Raising the bound would let a partitioned node's memory grow without limit.

**Tests.** `lock_that_no_node_would_execute_is_refused`.
