# After a recovery, a new or emptied sequencer could not lead until it was polled

**Found by** the independent test of [the fix for relayed certificates](bug-relayed-replaced-certificate.md), on real processes.

**Symptom.** Replacing the only sequencer stalled writes for about 1 s. The wait is up to 2 s, or 50 ms for each node, so it could exceed 5 s above 100 nodes.

**Cause.** The sequencer had connected with a final block from before the recovery, so verifiers dropped its certificates until their next poll of its holdings.

**Fix.** A sequencer announces its final header again whenever it has caught up.

**Cost.** One frame to each node at that time, which release 0.2.0 drops with a warning. It was not run above 100 nodes.

**Test.** The case `operator/emptied_sequencer_waits_for_poll`, whose sequencer answers no poll.
