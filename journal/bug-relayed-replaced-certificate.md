# A replaced certificate reached a restored cluster without its header

**Found by** the test of the fix for [a node ahead on a replaced log](bug-replaced-log-ahead.md), and by reading that fix.

**Symptom.** A node that missed a restore returned with release 0.2.0, or first reached a peer with an empty disk. Every verifier became amnesiac.

**Cause.** A peer counted as sound unless its announced header showed otherwise. Release 0.2.0 announces none, and the empty peer's header is the genesis.

**Fix.** Once a node's log has passed a recorded recovery, it takes a peer's certificates only after that peer has stated a later final block, in its first
frame or its holdings. A node also compares its peers' headers with each other. One that has already adopted a replaced head's certificate stops with `fork`.
A peer gets 16 comparisons a second, since each may read the disk.

**The first attempt** had only the first rule. The relay then replayed the new log, passed it, and still sent the replaced certificates.

**The second attempt** left a gap that its independent test found: an emptied or restored node knew of no recovery, and had no header of the 0.2.0 node to compare. It now takes
such a peer's certificates only once verifiers with a third of the stake have stated no later recovery. The same test found a verifier that was catching up at the disaster, with a replaced lock
and only kept blocks. It now stops if the handshake replies of a quorum with later blocks all lie below its stored view, which one log never allows.

**Rejected.** Choosing the view of `recover` from the elapsed time: views are skipped one by one at 50 ms, so a backup that is a day old would stop the log for over half an hour
even with terms of 2 s, and failed views pass as fast as they are skipped. A jump needs a new vote, in which verifiers that were not recovered give up their views.

**Cost.** In a cluster with a recorded pause, the certificates of a node that was emptied or runs 0.2.0 are dropped for up to 2 s after it has caught up.
During an upgrade, a node that has just started waits about as long for the statements before it takes certificates from 0.2.0.

**Still open.** A liar can state any header. Nodes that were not recovered themselves learn of the recovery up to 2 s after the log resumes.
That window is read from the code: without its wait, the case passed 5 of 5 runs. A unit test in `crates/driver/src/driver/replaced_logs.rs` shows it, and is expected to fail.

**Tests.** The cases `released_node_stops_restored_cluster`, which now waits until the nodes know of the recovery, and `emptied_peer_relays_replaced_certificate`.
`crates/driver/src/driver/replaced_lock.rs` tests the stored lock.
