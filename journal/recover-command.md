# `recover` with approvals, and storage without guesses

**Problem.** [An incarnation](incarnations.md) starts only when a quorum has signed one proposal that lists each signer's disk nonce. Release 0.3.0 let each verifier decide alone,
and scripts call `recover NAME --accept-risk` for one verifier after another. Storage and catch-up guessed from timestamps which blocks a recovery had replaced.

## The command

| Option | Cost | |
| --- | --- | --- |
| A `prepare` step that writes each disk's nonce and head to a file | No network code, but every node stops, operators exchange one more file each, and the scripts of 0.3.0 break. | Not built |
| Survey over the mesh, as before | It needs the port of a stopped node, and the mesh connects only one incarnation. A verifier that is restored from before an earlier recovery would be invisible. | Deleted |
| One request outside the mesh, which returns what the node's disk holds | A node's certificates in memory are not seen. | Chosen |

A running node and a stopped disk now give the same `NodeReport`, by the same function. So the survey has no I/O, and seven kinds of request became one. A sequencer's
lock that no disk has stored no longer counts. That loses a block only if every verifier that stored the lock is lost too.

The report also holds the verifier's last approval. `recover NAME` therefore finds the proposal of the previous call on any machine, and adds its signature. The same lookup
completes a command that was killed. Scripts of 0.3.0 keep working if they recover a quorum.

**An approval stops a verifier for good**, which the old command never did. A script that recovers all four of four verifiers would stop the last one just after the first three
have resumed. So the command changes nothing while a quorum can vote. A liar could claim that to block every recovery, so `--without` also discards a remote node's claim.

A lock or an epoch proof without its blocks used to be an error, with a long procedure to discard it, since it would have outranked the new log. It now belongs to another incarnation,
and is only reported.

The time to pay again is one id window after the latest of the start time, the last known replaced block and the command's own clock. The first draft used the start time alone,
which a faulty proposer can set in the past.

## Storage

| Guess | Replaced by |
| --- | --- |
| Blocks below a gap stay hidden until peers confirm them. | A node enters an incarnation only if its head survives, and then so do all its ancestors. |
| Nodes record, state and adopt the pauses of the log. | The recovery proofs |
| An archive with a block in such a pause is foreign. | The incarnation in the last certificate of each of its ranges |
| Downloads of an interrupted state sync are hidden. | They are set aside at the first opening after a recovery, if they lie above its base. |

**Wrong guess.** The search for an anchor below a lost range looked like pure guessing, and the first version accepted any certificate of the current keys. A test showed that one peer
can then plant a block that the keys of an ended epoch have signed. Only its use of the pauses is gone.

An accepted loss still compares one timestamp, to notice that a restore has reused its heights.

## Recoveries by earlier releases

They started no incarnation, so both logs have valid certificates, and no design can order them without the deleted guesses. A new recovery at the upgrade does not help: a replaced
block below its base would count as an ancestor. So the upgrade has one step for such clusters: run every node under 0.3.0 until it is ready, and discard the disks that are not.
What 0.3.0 had found stays in force. A stored fork still stops the node, and a disk with unconfirmed blocks that knew of a recovery does not open. A disk that stayed offline is the
remaining known issue.

## Known issues that no design ends

| Issue | Why |
| --- | --- |
| A disk that missed a recovery by an earlier release | See above. |
| Clients stay `pending` after a recovery that drops most keys. | Such a proof cannot be told from one that leaked keys have forged. Only an operator's checkpoint decides. |
| A node with a replaced log and a full disk archives that log. | It needs the space to start, and may delete no block without its archive, so it archives before it can hear of anything. |
| A running node takes replaced blocks before it gets the proof. | Until then they are valid, and it cannot tell them from lost blocks that have turned up. |
| A node that was paused or cut off answers a direct read from replaced blocks. | It cannot tell a recovery from a stalled log, and only a fresh read asks the others. Its answer is a true proof of the ended incarnation, which a client that knows the recovery refuses. |
