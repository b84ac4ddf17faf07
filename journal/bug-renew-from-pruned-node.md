# `renew` from one pruned node keeps the receipt of a dropped block

**Open.** **Found by** the independent test of the clients' fixes at 002686db. After a restore, `renew --node` and `--url` of a verifier that had pruned the height counted the receipt
as still valid. With the cluster or a gateway as the source it was invalid.

**Cause.** The receipt's signatures are valid, and the source has no block to compare it with.

**Not fixed.** Counting it as unavailable would fail every renewal from a backup or node that has pruned, which users rely on. A gateway's URL cannot be told from a node's by its `Pruned`.

**Test.** `connectors/renew_from_pruned_node_keeps_lost_receipt` is expected to fail.
