# Every node waited for a state that none had

**Found by** the second independent test of the operator's tools.

**Symptom.** A cluster was restored from a backup, with a later archive on its observer, as `recover` advises. The archive did not begin at height 1, so the observer had no
state. All others were too far behind to replay, and the log never resumed.

**Cause.** A state sync never fell back to a replay.

**Fix.** If a quorum answers and offers no higher head, the node reloads its own state, which the core then replays from. A partition or a liar alone cannot cause that.

**Test.** The case `restored_archive_without_state_stops_cluster`.
