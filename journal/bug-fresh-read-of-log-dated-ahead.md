# A lying server could answer a default read from a replaced log that was dated ahead

**Found by** reading the fix for signed freshness rounds, and reproduced with a mock server.

**Cause.** The round bounds an answer's height and time only from below.

**Fix.** A package accepts an answer that is over 10 s ahead of the verifiers' heads only if a third of the stake confirms its header.

**Cost.** The first read after a longer stall may take a second round.

**What remains.** A replaced block within those 10 s passes, and a lying verifier can move them. Confirming every answer would add a quorum round to each read. Commands with `--url` have no such check.

**Rejected.** The times that nodes record as replaced cannot decide, here or for a follower whose cursor is pruned: they include kept blocks, and nodes adopt them from single peers.

**Test.** `test_new_client_refuses_a_replaced_log_that_was_dated_ahead` in `clients/tests/test_python_continuity.py`.
