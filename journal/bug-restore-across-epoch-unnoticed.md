# Readers did not notice a restore to an earlier epoch

**Found by** the independent test of the operator's tools at cf09303.

**Symptom.** When the lost blocks included an epoch change, a running gateway reported `no_finality` instead of `log_changed`, and a feed retried forever.

**Cause.** The restored log's headers lie beyond the boundary that the reader knows. They failed verification like a lie, before the comparison with
the last verified header.

**Fix.** Such a failure, or a wrong key at a node's address, makes the reader ask every verifier for its boundary and head. It reports `LogChanged` if a
blocking set with current keys contradicts the known boundary. The certificate alone cannot decide, because one node with retired keys could then stop
every reader. If the lost change replaced keys, the earlier keys count when they answer at the addresses of a quorum.

**Cost.** Whoever holds retired keys and also the addresses of a quorum can stop a reader until its restart. If the lost change gave a third of the stake to new
verifiers and retired the keys of the others, no evidence exists, and the reader keeps reporting unreachable nodes.

**Tests.** The cases `restore_across_epoch_is_not_reported` and `restore_across_rekey_is_not_reported`.
