# `backup` of a new cluster failed now and then

**Found by** a reading of the cases for races at 766eaa6f. About 15 of them take a backup as soon as the cluster is ready. That failed in 1 of 12 runs on a loaded machine.

**Symptom.** `backup` of a ready node exited at once with "it holds no final block".

**Cause.** A node serves a final block before its disk has the certificate, so `backup` waits for the disk. It compared only log positions, and without an entry the genesis has the final position.

**Fix.** While a node is ready, it also waits for the first block.

**Cost.** The backup of a node without any block, in a running cluster without entries, fails after about 5 s instead of at once.

**Test.** `tests/cases/operator/backup_of_new_cluster_fails.py`
