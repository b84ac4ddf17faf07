# A replaced disk filled the archive

**Found by** seed 3 of `tests/test_operator_sequences.py`, in two CI runs.

**Symptom.** After a restore, a node was started on its earlier disk, stopped with `fork`, and was emptied as documented. Its archive then held another log,
which suspends archiving for good.

**Cause.** The pruner ran from the start, and went on after the fork. It copied the replaced log's expired segments to the archive.

**Fix.** A node archives only once the cluster has extended its log, and prunes nothing after a fork.

**Cost.** An archiving node frees no space while the log stands still after its start. That at first blocked a state sync on a nearly full disk for good, so a full disk ends the delay.

**Test.** `log_that_is_not_extended_or_has_a_fork_stays_out_of_the_archive`.
