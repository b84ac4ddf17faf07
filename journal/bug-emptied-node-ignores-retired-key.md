# After a restore, an emptied node did not try its retired key

**Found by** the independent test of the operator's tools at 766eaa6f.

**Symptom.** A node had joined after the genesis, and got a new key after the backup. After the restore it never became ready from an empty disk without `epochs.bin`.

**Cause.** Peers serve epoch proofs only to a key of one of their epochs. The node asked with `node.key`, which only the dropped epoch had. It selects a retired key by the epochs, which it did not have yet.

**Fix.** A node that none of its epochs names asks with its retired keys too, at its start and while it polls. The second covers a stale `next-epoch.json`, with which it starts as a joining node.

**Remaining.** If the dropped change added a node, that file makes `recover` ask for it. The restore procedure now deletes the file, and `--without` also works.

**Cost.** One more connection to each peer for each retired key, until the proofs arrive.

**Test.** `tests/cases/operator/emptied_node_ignores_retired_key.py`
