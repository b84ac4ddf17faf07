# Reads named no cause, or waited for a node that could not help

**Found by** a reading of the fixes for restores and pruned ids, and an independent test of the reads.

| How it showed | Cause | Fix | Test in `crates/client/tests/mock_cluster` |
| --- | --- | --- | --- |
| An id of a pruned period stayed `pending`, without the node that it waited for. | The lookup's result had no cause. | A gateway's 503 and `detail`, a package's `detail` and `attestlog lookup` name those nodes. A submission's `pending` does not. | `unknown_ids.rs` |
| After a restore that undid a replacement of the verifiers, readers said "unreachable". | Only the latest epoch's verifiers were asked about its boundary. | A round without a quorum starts that check, and an earlier epoch's quorum counts while no blocking set agrees with the known log. Retired keys can thus stop a reader that is already cut off, but give it no answer. | `restored_log.rs` |
| A pruned history took 5 s with one paused verifier. | It waited for every verifier. | It stops once the others are no blocking set. | `history.rs` |
