# A recovered log gets its own identity

**Status: built.** [protocol.md](../docs/protocol.md#recovery) has the rules, and [disaster-recovery.md](../docs/disaster-recovery.md) the procedure.

**Problem.** Up to 0.3.0 a signature covered the cluster id and the epoch, and `recover` changed neither. The replaced log's certificates stayed valid, and could outrank the new ones.
So about 2,500 lines in 14 files guessed from timestamps which blocks were replaced, and twelve known issues remained. A plain new epoch does not help: a restore can drop
epochs, so the next number may exist in the replaced log.

## The design

A **proposal** holds a base header with its incarnation, a start time, and the **disk nonce** of each verifier that was consulted. Its hash is the **incarnation id**. With the signatures
of a quorum of the base's epoch it is a **recovery proof**. The id excludes the signatures, so every quorum yields the same one. Incarnation 0 encodes as before, and proofs are never pruned.

| Rule in the model | In the protocol | Without it |
| --- | --- | --- |
| `SignedIncarnation` | Signatures cover the id. | A node takes a higher block of the replaced log. |
| `DiskNonce` | R1 | After a second disaster an old proposal is approved again, and one incarnation forks. |
| `BaseExtendsHead` | R2 | A final block is lost although no disk was. |
| `StopBeforeSigning` | R3 | The old log grows after the proof, so the list of lost payments is wrong. |
| `LastSignature` | R4 | Restored verifiers get an old proof with their signatures, and vote in it twice. |
| `FreshQuorum` | R5 | See below. |
| `RoundTimeout` | R5's 2 s | Replies from different moments add up to a quorum that never existed, because a restore forgets what was left. |
| `CurrentKeys` | R5's keys | Leaked retired keys stop every node. |
| `NoReturn` | R6 | Replies from different moments add up to a quorum that never existed. |
| `SurvivingHead` | R7 | A process joins two logs. |
| `AmnesiacEntry` | R8 | A verifier that was restored from an earlier incarnation votes twice. |

R9, the start time, is outside the model. Envelopes keep their digest, so a Byzantine sequencer could otherwise date a block back and replay replaced ones at any later time.

## What the build changed

| The design said | The code does | Why |
| --- | --- | --- |
| The header names the incarnation. | The certificate does. | The ledger and the executor stay unaware of recoveries, a cluster of protocol version 2 or 3 recovers like any other, and a locked block keeps its hash. A certificate grows by 32 bytes after a recovery. |
| The base may be a lock. | The base is final, and the proposal lists the locked blocks' hashes. | A lock can be abandoned, so a final block below its height need not be its ancestor. Heights alone would have called a replaced receipt valid. |
| A signer first stores the base. | It stores the locked blocks, and may lack the base. | The only holder can be an observer, far ahead. Ordinary catch-up fetches from it once it has entered. |
| The restart handshake is the freshness round. | A node has one incarnation for the life of its process, the mesh refuses every other, and the round runs outside it. | No message of catch-up, streams, clocks or holdings needs a check, and no part needs a reset. Entering costs one restart. |
| Any change of keys retires a round. | It counts if each of its quorums holds the current keys of a third of the stake. | Otherwise a restore below the change of one key in four needed a checkpoint for every client. The model only changes all keys at once. |

**Rejected: a recovery as an epoch.** The code that carries epoch proofs would have carried it, but that code believes every valid proof, which `FreshQuorum` forbids. The ledger's state also holds the epoch number and
a scheduled change. Both kinds of proof now share one list, and only `append_link` on a candidate chain accepts a recovery.

**Wrong guesses in the build.**

- An epoch proof was first required to have a certificate of the current incarnation. If the last locked block is a boundary, a liar who holds its earlier finality certificate could then have finalized it everywhere, with no valid proof and
  no leader that proposes it again. Such a certificate now counts, like any other of a surviving block.
- The entry into an incarnation was to erase the stored lock. A second recovery would then have lost the evidence for R2 until the first new lock. The lock stays, and names its incarnation.
- The check of an epoch proof against the node's own final block looked like one of the guesses. It also exposes blocks that retired keys have forged, so it stays.

## What the model changed

The draft had one random nonce in the proposal, ordered proofs by a number, `max(highest known + 1, wall clock)`, and let any higher proof move a node.

1. **A proof does not show that its incarnation runs.** Verifier 0 signs and stops, and the recovery is abandoned. Its operator empties it, and it rejoins the old log. Later one more
   verifier signs, and the Byzantine one completes the proof. Every clock is right, and that proof takes the running nodes out of their log (`FreshQuorum` disabled, 6 steps).
2. **Numbers need clocks.** A second recovery from an earlier backup knows nothing of the first. If its clock is behind, the first proof outranks it, and any old disk stops the cluster.
   With right clocks the same bounds are safe. A freshness round needs no clock, and the restart handshake already is one. So the number is gone.
3. **One nonce is not enough.** It makes two proposals differ, but the same file can be approved again after the next restore. The nonce must come from the signer's disk (`DiskNonce`).
4. **A proof under retired keys must not stop a node.** The draft said to stop with an error, which is the harm that `CurrentKeys` prevents.
5. **Rounds take time.** The first model had atomic rounds, and passed. With replies that the adversary collects and delays, three checks failed: a late round moved a verifier back into the incarnation that had just ended. That added
   `NoReturn` and `RoundTimeout`. It also weakened one property: a process is protected only once it holds a block of its incarnation, since any evidence can be older than a start.

**Wrong guesses.** A rule that discards the open round at each new block seemed necessary. Nine bounds of up to 5.7 million states had no counterexample without it, so it is gone.
The numbered design first failed with right clocks and no lost disk, but only because the model let a signer follow a lower number than it had signed. The comparison above forbids that.

## The model

`crates/model-check/tests/recovery` drives the production `IncarnationRecord`, which decides R1 to R4, R6 and R8. The round, the keys and the survival of a head are modelled, and `crates/types/tests/recovery.rs`,
the consensus scenarios and the simulator run their code. Consensus is one step, in which a quorum with equal heads extends them; `signing_rules` checks what that stands for. The adversary picks
every step, proposal and backup, replays every certificate and proof, and signs everything with its verifier. That covers old disks that lie, within its stake. Every stake is 1.

| Property | |
| --- | --- |
| Agreement | No two final blocks of one incarnation conflict. |
| Durability | Two final blocks conflict only if a disk was lost between them. |
| Single chain | No node or client joins two logs. |
| Fence | A proof ends the incarnation of its signers, unless a disk is lost. |
| Running log | A process with a block of its incarnation stays in it while a quorum votes there. |

| Honest + Byzantine | Blocks | Recoveries | Lost disks | Also | States | In CI |
| --- | --- | --- | --- | --- | --- | --- |
| 3 + 1 | 3 | 2 | | | 50,814 | yes |
| 3 + 1 | 3 | 2 | All, twice | | 901,100 | yes |
| 3 + 1 | 2 | 1 | One, then another | | 12,996 | yes |
| 3 + 1 | 3 | 1 | Two | A client | 21,273 | yes |
| 3 + 1 | 3 | 1 | Two | A client, and a change of keys to drop | 30,829 | yes |
| 3 + 1 | 3 | 1 | | A client, and leaked retired keys | 2,995 | yes |
| 4 + 0 | 3 | 1 | Three | One old disk runs again | 32,854 | yes |
| 3 + 1 | 3 | 2 | One, then another | | 3,142,831 | |
| 3 + 1 | 3 | 2 | All, twice | A client | 5,154,180 | |
| 3 + 1 | 3 | 2 | Two, then two | A client | 6,711,010 | |
| 4 + 0 | 3 | 2 | All | One old disk runs again | 7,048,450 | |

The tests in CI, with all counterexamples, take 17 s on one busy core, and the others 420 s. Each run must also reach its scenario, such as two unrelated recoveries or an abandoned proof.

**Not modelled:** votes in flight and locks that are not final, uneven stakes, changes of membership within a run, time and replayed envelopes, archives, and liveness beyond the reachable scenarios.

## Limits that the model shows

- **The old disk of a restored verifier counts as faulty stake** if it runs again. Beside a Byzantine quarter of the stake it forks the log.
- **A restore below a change of keys trusts the retired keys again.** If they have leaked, their holder can forge the next recovery. A proposal that names the new incarnation's keys may end this. That is not checked.
- A process that has seen the later keys cannot follow such a recovery. It needs a checkpoint from its operator.
- A verifier that has signed an abandoned proposal votes again only in a later incarnation, or after it is emptied.
- A tool without a connection cannot order two proofs. It must report both, or take a checkpoint.

[recover-command.md](recover-command.md#known-issues-that-no-design-ends) argues each known issue that remains, and [one-client-verifier.md](one-client-verifier.md) has the clients' side.

**Considered: a restored node takes no block before its restart handshake.** The simulator found that a running node without the proof can take replaced blocks from an old disk, and must then be emptied. That rule would only narrow
the case, since a liar can feed a node whose handshake is complete. It would also keep a verifier that has not approved yet from taking, and so saving, such blocks.

**Not done:** the objects of the planned archive must carry the id.
