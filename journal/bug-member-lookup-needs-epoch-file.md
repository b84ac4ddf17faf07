# Nodes could not start without an intact `epochs.bin`

**Found by** the independent tests of the operator's tools, of storage and of the core at cf09303.

**Symptom.** After a restore or on a replaced machine, an added or rekeyed node was refused by `node`, `recover` and `init-node --replacement`. A flipped bit in the file, or a checkpoint without a running peer, also ended the start.

**Cause.** Each command looked the node up in that optional file, before it read the data directory or asked a peer, and asked only once.

**Fix.** One function merges the file with the data directory's proofs and rewrites it, and the peers are asked if the node is still unknown. In a read-only cluster directory, a file beside the node's key supersedes the damaged one. A node waits for proofs that must exist. Clients still refuse a damaged file, which may be their only defense against retired keys.

**Tests.** `tests/cases/operator/restore_after_node_replacement.py`, `tests/cases/operator/lost_machine_after_membership_change.py`, `tests/cases/storage/damaged_epoch_cache_prevents_start.py`, `tests/cases/core/checkpoint-start-order-exit.py`.
