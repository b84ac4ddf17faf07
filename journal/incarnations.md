# A recovered log gets its own identity

**Status: designed and model-checked, not built.** `recover` still works as [protocol.md](../docs/protocol.md#recovery-when-a-third-of-the-stake-is-amnesiac) says.

**Problem.** A signature covers the cluster id and the epoch, and `recover` changes neither. The replaced log's certificates stay valid, and can outrank the new ones.
So about 2,500 lines in 14 files guess from timestamps which blocks were replaced, and twelve known issues remain. A plain new epoch does not help: a restore can drop
epochs, so the next number may exist in the replaced log.

## The design

A **proposal** holds a base header with its incarnation, a start time, and the **disk nonce** of each verifier that was consulted. Its hash is the **incarnation id**. With the signatures
of a quorum of the base's epoch it is a **recovery proof**. The id excludes the signatures, so every quorum yields the same one. Incarnation 0 encodes as today, and proofs are never pruned.

| Rule in the model | | Without it |
| --- | --- | --- |
| `SignedIncarnation` | Signatures cover the id, and count only in that incarnation. | A node takes a higher block of the replaced log. |
| `DiskNonce` | A verifier signs only a proposal that lists its nonce, which each signature and each restore replaces. | After a second disaster an old proposal is approved again, and one incarnation forks. |
| `BaseExtendsHead` | It signs only a base that extends its lock, and stores that base first. To give up blocks, the operator restores it. | A final block is lost although no disk was. |
| `StopBeforeSigning` | It first stops, durably, to vote and to answer freshness rounds. | The old log grows after the proof, so the list of lost payments is wrong. |
| `LastSignature` | A proof alone moves only a verifier whose disk records that proposal as its last. It then votes at once. | Restored verifiers get an old proof with their signatures, and vote in it twice. |
| `FreshQuorum` | Every other node or client changes its incarnation only after a freshness round of a quorum in the new one. | See below. |
| `NoReturn` | A disk never returns to an incarnation that it has left. | Replies from different moments add up to a quorum that never existed. |
| `RoundTimeout` | A round expires sooner than a verifier can be restored and rejoin. | The same, because a restore forgets what was left. |
| `CurrentKeys` | A round counts only under keys that the process has not seen retired. Otherwise it is ignored and reported. | Leaked retired keys stop every node. |
| `SurvivingHead` | A process whose head is not the base or its ancestor reports that, and stops. Any other continues by itself. | It joins two logs. |
| `AmnesiacEntry` | A verifier that enters by a round is amnesiac. | One that was restored from an earlier incarnation votes twice. |

Outside the model: no block of an incarnation is dated before its start time, and operators pay again under new ids only one id window later. Envelopes keep their digest, so a Byzantine sequencer
could otherwise replay replaced ones.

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

`crates/model-check/tests/recovery` runs no production code. Consensus is one step, in which a quorum with equal heads extends them; `signing_rules` checks what that stands for. The adversary picks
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
| 3 + 1 | 3 | 2 | | | 57,315 | yes |
| 3 + 1 | 3 | 2 | All, twice | | 946,901 | yes |
| 3 + 1 | 2 | 1 | One, then another | | 13,344 | yes |
| 3 + 1 | 3 | 1 | Two | A client | 22,697 | yes |
| 3 + 1 | 3 | 1 | Two | A client, and a change of keys to drop | 32,646 | yes |
| 3 + 1 | 3 | 1 | | A client, and leaked retired keys | 3,250 | yes |
| 4 + 0 | 3 | 1 | Three | One old disk runs again | 34,504 | yes |
| 3 + 1 | 3 | 2 | One, then another | | 3,281,537 | |
| 3 + 1 | 3 | 2 | All, twice | A client | 5,490,249 | |
| 3 + 1 | 3 | 2 | Two, then two | A client | 7,347,598 | |
| 4 + 0 | 3 | 2 | All | One old disk runs again | 7,993,105 | |

The tests in CI, with all counterexamples, take 10 s on one busy core, and the others 196 s. Each run must also reach its scenario, such as two unrelated recoveries or an abandoned proof.

**Not modelled:** votes in flight and locks that are not final, uneven stakes, changes of membership within a run, time and replayed envelopes, archives, and liveness beyond the reachable scenarios.

## Limits that the model shows

- **The old disk of a restored verifier counts as faulty stake** if it runs again, as today. Beside a Byzantine quarter of the stake it forks the log.
- **A restore below a change of keys trusts the retired keys again.** If they have leaked, their holder can forge the next recovery. A proposal that names the new incarnation's keys may end this. That is not checked.
- A process that has seen the later keys cannot follow such a recovery. It needs a checkpoint from its operator.
- A verifier that has signed an abandoned proposal votes again only in a later incarnation, or after it is emptied.
- A tool without a connection cannot order two proofs. It must report both, or take a checkpoint.

## Remaining work, in order

1. **One verifier without I/O** for the Rust client, the gateway, the packages and the tools. It changes no format, and each later rule is then written once. It should hold the epochs and the verified head, and own the freshness round.
2. **Types, in protocol version 4:** the proposal, the proof, and the id in the signing digest and the header. Pin their encodings. Recoveries by 0.2.0 and 0.3.0 stay in incarnation 0, and `tests/test_stored_recovery.py` holds their logs.
3. **The verifier's rules in `SigningRules`**, with the nonce, the signed proposal and the incarnations that it has left as safety records. Then let this model drive that code, as `signing_rules` does.
4. **The simulator** runs recoveries: the scenarios above, and replayed envelopes around the start time.
5. **`recover` as propose, approve and submit**, like an epoch, with the list of lost payments and one runbook page. The handshake and catch-up carry the id.
6. **Clients** follow by `FreshQuorum`. Cursors, checkpoints and renewals name the incarnation.
7. **Delete the guesses**, `--last-view` and the skipping of views, and make each expected failure pass. Before the deletion, the upgrade must audit each disk of a log that an earlier release recovered.
8. Archive objects carry the id.
