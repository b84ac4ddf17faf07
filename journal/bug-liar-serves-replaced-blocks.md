# A node that hid its head served blocks of a replaced log

**Found by** the independent test of [the fix for nodes that missed a restore](bug-node-that-missed-a-restore.md).

**Symptom.** A node that showed the current head, or none, gave a new client a dropped payment's receipt. A gateway that started before the first new block served an honest stale node's balances,
and then stopped with `log_changed`.

**Cause.** Only the node's own word about its head was compared with the log, and only a later block could contradict it.

**Fix.** Nodes already state the pause that a recovery leaves in their log, and every replaced block has a time in it. A `Reader` collects those pauses, and asks the verifiers about a block in one. If they have
pruned its height, a third of the stake must state the pause. A package takes any node's pause as a reason to ask that node for a newer certified block. A head is also refused while a quorum's commit heights are below it.
That verdict lasts 200 ms, since verifiers may still be fetching a recovery's last blocks.

**Rejected.** A hash path from the head to each old block costs a query for each block of a lookup. No path crosses a gap or many blocks of format 1, and gateways relay none, so a liar could claim that it has no path.

**Failed attempt.** A package first checked a gateway's blocks and epoch proofs too. One paused fallback node then made every old lookup through a healthy gateway take 1.26 s instead of 4 ms,
and `pending` with a timeout of 1 s, as the independent test of this fix showed.

**Cost.** Two queries to each verifier, or to each node URL of a package, every 5 s while old blocks are read. The first such read after 10 s waits for them, at most 1 s, or 400 ms in a package.

**What remains.** The node is believed if no verdict arrives within 1 s, which a client cannot tell from a stopped log. Its blocks are also accepted if it lies about its head and no pause is known: 0.2.0 recovered the log,
the replaced log was dated ahead, or a package has no other node's URL. A package also believes a lying gateway.

**Test.** `crates/client/tests/mock_cluster/restored_log.rs`, whose timers are stopped so that load delays no verdict, and the cases `package_confirms_replaced_payment` and `gateway_before_first_block_reads_replaced_log`.
`clients/tests/test_python_continuity.py` has the lying gateway as an expected failure.
