# Model check of the signing rules

## The problem

The first model of the protocol was separate from the code, and checked the restart fence only weakly. The implementation
then deviated from it twice: a finality certificate counts as a lock, and a handover certificate may carry a higher lock than
its timeouts name. An amnesiac votes again only two views after its handshake, so a model with too few views passes without
ever testing it. The check had to run the production `SigningRules`, over enough views, in a time that suits CI.

Times below are from a 32-core machine that was shared with other load (load average 70 to 190), so only the state counts
are comparable.

## Options

| Option | Verdict |
| --- | --- |
| Explore the whole `Core` | Timers, queues and hashes make nearly every state distinct. The simulator samples that space instead. |
| Form each certificate in one atomic step | Few states, but it loses the case that the fence exists for: a signature from before a crash completes a certificate after it. |
| Sort all signatures by view | Sound without restarts. A handshake reply depends on real-time order, so it is unsound with them. |
| Individual signatures, with the reductions below | Chosen. |

The first three were rejected by argument and not built. The search is stateright's breadth-first one, which supplies
counterexample paths and reachability properties.

## Reductions

**Lazy observation.** Certificates never expire, so a verifier observes them only just before it signs. No message is in
flight, and no sequencer has state.

**Forgetting signatures.** A signature is dropped once its statement is certified, or once too many verifiers have left its
view. A timeout is stored as "my lock ranks at most r" for every r from the named rank up, which makes the second deviation
an ordinary quorum test.

**Minimising one verifier.** The rules remember things that no longer matter, such as the last vote of an earlier view.
Clearing those fields by hand would assume what the check should test. Instead the rules are run on every input to learn
their automaton, and Moore's algorithm merges what no input sequence tells apart.

| Bounds | States of `SigningRules` | After merging |
| --- | --- | --- |
| 2 views, 2 blocks | 1,706 | 32 |
| 3 views, 2 blocks | 7,533 | 62 |
| 3 views, 2 blocks, amnesia | 33,769 | 128 |

**Skipping useless signatures.** With the above, amnesia over 3 views had not finished when it was stopped at 1.3 GB. Most
steps signed something that was already certified or never could be. Skipping them outright would be unsound for broken
rules, in which signing may unlock something. So a step is skipped only if the automaton's simulation preorder proves that the
verifier could do at least as much without it. This change by itself:

| Bounds, 3 honest verifiers | Before | After |
| --- | --- | --- |
| 3 views, 2 blocks | 2,015,499 | 268,468 |
| 2 views, 3 blocks | 2,523,195 | 340,976 |
| 2 views, restart with an intact disk | 173,123 | 30,381 |
| 3 views, amnesia | unfinished | 1,900,091 |

Symmetry between blocks and between verifiers is not used. It would gain at most 12 times, and restarts break most of it.

## Results

No bound gave a counterexample with all rules on; `docs/testing.md` lists them. Both deviations are safe within them.

| Disabled | States until the counterexample |
| --- | --- |
| A2 | 16,893 |
| A3 | 26,819 |
| A4 | 4,220 |
| C1 | 15,404 |
| C3 | 11,166 |
| The sync before a vote | 109,646 |
| The restart fence | 66,380 |

The model is safe with an amnesiac and a Byzantine verifier at once, 6 of 10 stake together, although the protocol counts
an amnesiac as faulty. The handshake quorum excludes the amnesiac, so it shares an honest member with the quorum that opened the
amnesiac's last view. An unmarked old disk has no such protection: beside the Byzantine verifier it forks the log, by the same
trace as a missing sync.

## Wrong guesses

- A per-thread cache of successor steps seemed safe because each search starts new threads. Counterexamples are rebuilt on
  the calling thread, which then mixed two models. The cache now belongs to the model.
- The first control, "a third of the stake forks the log", found no fork with 4 of 10 lying against 2, 2 and 2. Two quorums
  still shared an honest verifier. It now uses 3 and 3.
- The first old-disk bound gave that verifier so little stake that no minimal quorum held it. The reachability property
  caught that the test was empty.

## Not covered

Two amnesiacs in a row need 4 views before the second votes again. That search was stopped unfinished after about two
minutes.
