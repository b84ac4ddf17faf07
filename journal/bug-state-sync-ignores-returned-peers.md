# A state sync ignored honest peers after a partition

**Found by** reading the code (K39), and reproduced by the independent test of storage at cf09303: 50 s instead of 2.

**Cause.** The timeout of a target with few sources doubles, so that a slow honest minority suffices. Nothing ended an attempt when the others returned.

**Fix.** The attempt ends once verifiers with a third of the stake, silent during its search, answer. Ending it whenever a majority lacks the state was rejected: that is also
so when the log waits for this node, and no download would finish.

**Test.** The case `k39_state_sync_waits_after_outage`.
