# An independent check of recoveries

**Problem.** The simulator never ran `recover`, and its checker knew one final chain. The [incarnations](incarnations.md) were model-checked only.

**One checker for each incarnation.** A single checker with a tree of chains would have changed every check. A copy that begins with the kept blocks changes none: the
event loop selects the checker of the process that runs. A node that enters with another block then fails the existing check of published heads.

## Each rule's removal fails a scenario

One build had a switch for each row, and ran 3 seeds of `tests/simulator/recovery.rs`.

| Removed | Failing scenarios of 10 | How |
| --- | --- | --- |
| The id in the signing digest | 4 | Relabelled certificates make verifiers amnesiac, and the log stops. |
| `SurvivingHead` | 7 | Nodes and readers join two logs. |
| `CurrentKeys` | 1 | A node runs a round under retired keys. |
| The start time | 1 | A quorum signs a backdated block of expired payments. |
| `StopBeforeSigning` | 1 | The signer votes again. |
| `DiskNonce` | 1 | A restored verifier approves the abandoned proposal. |
| `BaseExtendsHead` | 1 | A verifier approves a proposal that drops its blocks. |
| `AmnesiacEntry` | 1 | A returning verifier is not amnesiac. |
| `FreshQuorum`, in nodes | 4 | A liar's proof stops the log. |
| `FreshQuorum`, in clients | 1 | A reader enters the abandoned incarnation. |
| A client's report of a replaced head | 2 | A reader joins two logs. |
| The locked blocks in a proposal | 2 | The survivors refuse to approve. |

Rounds take no time in the simulator, so only the model and unit tests cover `RoundTimeout` and `NoReturn`. `LastSignature` was not removed by itself.

## Findings

- **A node without the proof can replay replaced blocks.** Two seeds of 112 stopped both restored sequencers with `fork`. The blocks came from a liar's frames that were in transit during a
  restore, which took no time then. It takes 100 ms now, and the real effect has its own scenario: an excluded verifier runs on its old disk before the new quorum does. It is a known issue.
- **A dropped change of the epoch can return.** A client that resends its envelopes within the id window schedules and activates the change again, like any lost payment.
- **A gateway missed a restore that dropped new keys for every node.** An existing case showed it, and the gateway now reports `log_changed`.
- **A node once ended without a message as it restarted in a new incarnation**, in about 170 recoveries. The inferred cause: `Command::exec` restores the default action of `SIGPIPE` while other threads still write.

`recover` was killed at each of its 116 syncs on a cluster of three nodes. Each repetition completed, and the log resumed with its payment. CI tries every fifth sync.
