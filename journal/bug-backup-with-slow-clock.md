# A slow clock let `backup` miss final entries

**Found by:** reading the code (K9); reproduced by the independent test of the operator's tools at cf09303.

**Symptom:** Without a token and with a clock 10 s slow, a stopped node's backup succeeded without the last payment.

**Cause:** The newest block was compared with the wall clock.

**Fix:** It is compared with the cluster's time, from the anchor that the node keeps, and must also be new on the disk. Asking the
peers with the node's key was not built, because the running node uses the same identity.

**Test:** `tests/cases/operator/k9_backup_with_slow_clock.py`.
