# Adversaries that adapt

## The problem

134,000 seeds had missed every stall that a protocol review then found by reading. Three things hid them:

- Each simulated liar had one fixed behavior, none timed itself against a timeout, and none lied to a client.
- The check allowed 3 s for each lying sequencer, and then asked for one new block. An empty block satisfied it.
- The test client sent to whoever claimed to accept, so the production submitter's choices were never tested.

## The design

A coalition of up to three sequencers, two of seven verifiers and a client with a valid key follows one vector of 37
parameters. Each parameter has a few values, just below the timeouts. A member wraps an honest node, so any combination is a
running cluster and nothing has to implement the protocol twice. An evolutionary search (24 runs a generation, the best 6 as
parents) maximizes one measure, and then drops each parameter that adds less than 3%. That last step mattered most: the winners had
15 to 25 dishonest parameters, and what remained named the cause.

A run of 20 s costs 0.6 s of one core. The first version cost 2.7 s, with twice the load, snapshots and a longer warm-up.

## Findings

All figures are virtual time, with 40 payments a second and a healthy p99 of 15 ms. A figure above 25 s means that the payment
was still waiting when the run ended. "Reading" means that the attack was guessed first and then confirmed by one run.

| | Found by | Attack | Slowest before | Fix | After |
| --- | --- | --- | --- | --- | --- |
| 1 | Reading | Leaders finalize envelopes, withhold the receipts and ignore second copies. Nothing is overdue, so no defence reacts. | 2.0 s with one liar, 6.0 s with three | The client looks up a few late envelopes. If one is final, it looks up all and uses standbys. | 0.38 s; 0.37 s |
| 2 | Search | Leaders share finality only with each other, and give a chain of 24 blocks to just enough verifiers. The honest leader fetched one block at a time, asking the faulty signers first for each, and timed out. | 34 s | Ask the last supplier and a random verifier, for four times as many ancestors as have arrived. | 2.4 s; 2.7 s across sites |
| 3 | Search | Three liars testify that the honest sequencer censors, and then rotate every 15 ms. No view is old enough for a report. | 34 s | An envelope that has waited 1 s suspends the lists, whatever the view (3ca12b2). | 3.0 s |
| 4 | Search | One standby refuses with `AlreadyLogged` or `Overloaded`. Hedges of refused envelopes were rationed, so the client never learned to avoid it. | 2.3 s | Ration only after `Overloaded`. A hedge that gets through takes over the queue. Cap the hedge delay at 250 ms. | below 1 s |
| 5 | Seeds | After an outage every view had the longest timeout, 3 s with activity. | over 5 s; 9 s by calculation | Back off in one view of n + 1. | below 5 s |
| 6 | Seeds | Reports were limited by rate, so they piled up at a slow executor. | 195 jobs, and growing | At most n checks for each peer. | below 100 |
| 7 | Seeds | All standbys drop envelopes. A trial showed the direct path to be fast, and the older envelopes' results undid that. | every payment took two hedges | A result of an envelope that was sent earlier does not overwrite a direct one. | direct |
| 8 | Seeds | With an id window below 1 s, envelopes expired before they could starve. | 30 s | Starvation begins at a third of the window. | passes |
| 9 | Search | False `Overloaded` closes the client's window to the honest standby, and false `Accepting` empties its list for the next leader. | 41 s | Probes include the oldest envelope and ignore the window. Old envelopes go to each new leader. | 3.9 s |
| 10 | Reading | As 9, and the leaders include the few envelopes that do reach the honest standby, which so has nothing to report. | 1.8 s with one liar, 40 s with three | A standby passes `Overloaded` on only if it has enough outstanding to have filled its share. | 0.04 s; 0.35 s |
| 11 | Search | Complaints about the honest sequencer were sent three views ahead, and outlasted the starvation. | 5.4 s | Complain about a later view only once those before it are skipped. | 4.2 s |
| 12 | Seeds | Envelopes were judged at the last block's time. After a stall of 5 s every new id was in the future, and could not be reported. | over 5 s | Judge at the current time, less the permitted skew. | below 5 s |
| 13 | Seeds | Checks of reported envelopes counted as load, and a loaded verifier does not shorten terms. | over 5 s | Count only block executions. | below 5 s |

Findings 1 to 4 and 9 to 12 are tests in `crates/simulator/tests/simulator/attacks.rs`.

## What is not met

| Case | Measured | Cause |
| --- | --- | --- |
| Three sequencers, two verifiers and a signer, after all fixes | 5.6 s for one payment, 4.7 s for the next | Liars get 0.8 s each. The honest sequencer can be skipped once before an envelope starves, which makes 4.7 s. An envelope that was refused as `Overloaded` goes to a leader only at 1 s, and missed a term of 200 ms. |
| One sequencer holds each envelope for 40 or 90 ms, or each receipt for 40 ms | p99 of 52, 100 and 57 ms | Below the overdue timeout of 100 ms nothing is reported. Catching it needs the standbys to compare the leaders' latencies. |
| One censor whose terms last 10 ms | p99 of 75 ms | It ends each term before a report is due, and is not listed. |
| One censor and a signer that fills all its blocks | 1.2 s, in every rotation | Full blocks look like overload, so only starvation shortens the term. |
| One sequencer, its signer and two verifiers, searching for the time in which an honest sequencer is skipped | 94% of the time, p99 of 220 to 330 ms | Probably, and not confirmed: the liar locks a block without two honest verifiers. The next leader needs their votes, and faulty peers answer their fetches late. Hedging those fetches could load large clusters, and was not measured. |
| One sequencer with a signer reports envelopes that it never forwarded | 130 views in 50 s instead of 25 | One standby's word shortens a term. The p99 stayed at 15 ms on this network. |

The fix for 10 raises the cost and does not remove the attack: liars that leave a sixteenth of the pool outstanding at the standby can
still throttle it. No run has enough load for that.

## Memory and work

Three generations for each measure, against the healthy peak of one node: 35 uncertified blocks (4), 1,265 signatures a second (552)
and 765 kB a second (515). The entries rose from 46 to 2,617 a second, and those were valid payments of the coalition's signer. The
simulator has no budgets and its liars send about 100 messages a second, so floods are left to the tests on real processes. The limits
in the random seeds are loose, because they include catching up. Only the one on the queue has caught a fault.

## Wrong guesses

- The first run of attack 1 showed only 47 ms. The wrapped honest node refused the second copy as `AlreadyLogged`, which made the
  client look it up. A wrapper is more helpful than a real liar wherever one forgets to silence it.
- Looking up every late envelope was rejected before it was built: the lookup of an id that is not final asks many nodes, and in a
  stall every envelope is late. Probes were still too many. Together with the hedges they never backed off, and 500 real clients in
  overload got 3,100 transfers a second against the release's 16,500. The simulator cannot show that, because work costs it no time.
- Most of the first failures of the stricter seeds were the simulator's: blocks of 4 operations every 100 ms are below the load, its
  lookups never said "expired", they covered 16 envelopes at a time, and one padded block exceeded its tiny threshold for a state sync.
- A backoff that applies only while the verifier itself is slow was rejected by reasoning: the last measurement stays until the next
  lock, which liars can avoid. With one long view in n + 1, a cluster that needs it can wait up to n more views for each block.

## Seeds that fail

8,000 seeds passed at `685a7a0`, which was too few. At `2151c6f`, 320 processes started 313 seeds apart from 1,000,000 and ran for 330 s each. Their ranges
overlapped, since one failure appears in up to 4 logs, but a timeout ended them and the exact coverage is unknown. These 35 failed, all with `NoProgress`:

    1009115 1011718 1012050 1013941 1015941 1017491 1018809 1020392 1021085 1025179 1026123 1027334 1032183 1034282
    1036413 1036749 1040515 1042410 1043465 1060570 1062695 1064022 1064443 1068095 1068162 1075314 1077204 1078257
    1078968 1079119 1079139 1083782 1087949 1089609 1092919

| Waited for | Seeds |
| --- | --- |
| A payment's receipt | 30 |
| A new final block, for 5 s | 1026123, 1064443, 1079139, 1089609 |
| Every node to be ready, for 30 s; a sequencer and an observer are still in a state sync | 1092919 |

None is diagnosed. The client's [backoff](client-paths.md#hedges-caused-a-congestive-collapse) is a suspect: 12 of them pass with it capped at 1 s, 15 at 0.5 s, and 29
with the client before it. But any change moves a seed's schedule, so only a comparison of failure rates can tell. The cap was not applied, because its
effect on the collapse was not measured.
