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

## The 5 s bound without a condition

After those fixes three liars with a signer and a minority still reached 5.6 s. Reading showed two more ways: busy verifiers relayed
nothing, and liars could refuse everything as `Overloaded` and include just the probes, which the client sent ever more rarely.

| Attack | Fix | What was rejected |
| --- | --- | --- |
| A signer keeps the verifiers busy | A starved envelope shortens the term under any load, to 600 ms instead of 400. With 900 ms the search found 5.4 s, and with 700 ms 5.1 s across sites. Both were payments that missed the honest term in a lying standby. | Letting a standby judge overload by its own last term: a signer can flood that too. |
| Leaders include just what the honest standby sees | Rounds of starved envelopes that grow fourfold while they are served, and a starvation that lasts 2 s. | A flag by which the client declares starvation: any client could then suspend the lists. Sending the backlog to every standby: it triples an overload. |
| The next liar withholds the handover certificate, for 100 ms a term | A standby that has reported lately broadcasts it. | |
| Heavy blocks lengthen the grace | At most 100 ms of it depends on blocks. The rest follows the verifier's own disk. | |
| Three failed views and a skip start the backoff | It starts a cycle later. | |

The strategy that had led to 5.6 s, searched again, gave 4.6 s after the first of these commits (d8ff4bc). The same strategy now takes 2.6 s.

## Honest leaders that were skipped

One lying sequencer and two lying verifiers, which withhold their votes from honest leaders, so that these need every honest verifier.
The figure is the share of the time in which an honest sequencer was skipped.

| Attack | Before | Fix | After |
| --- | --- | --- | --- |
| The liar leaves one honest verifier without its blocks. That one waited 200 ms before it asked, and then asked liars. | 96% | It asks at once when a lock or finality is late, and asks the new leader too. A term's first blocks are no samples of its pace. | 0% |
| The same across sites | 95% | Doubling the first blocks' stall limit alone gave 0% in three seeds of four, and raised p99 to 357 to 488 ms: the stalls stayed. The urgency had ended with the view's first lock. | 0% in six seeds, p99 162 to 202 ms |
| A false report that only one verifier believes makes it time out alone. | 98% | The leader ends a term that stalls after a timeout. | 0% |

Each fix was followed by a new search, and the last was not. A minority can still make one leader really slow if some honest verifier is slow.

## What is not met

| Case | Measured | Cause |
| --- | --- | --- |
| One sequencer holds each envelope for 40 or 90 ms, or each receipt for 40 ms | p99 of 52, 100 and 53 ms | Below the overdue timeout of 100 ms nothing is reported. Standbys could compare the leaders' median latencies. That was not built: a liar would delay one envelope in 16, and a quantile that high is noise on real machines. |
| One censor and a signer that fills all its blocks | 1.2 s, in every rotation | Full blocks look like overload, so only starvation shortens the term. |
| One censor that accuses the others with a signer's key | p99 of 0.6 s; 0.8 s across sites | See [censorship.md](censorship.md#what-cannot-be-had). |
| One sequencer with a signer reports envelopes that it never forwarded | 130 views in 50 s instead of 25 | One standby's word shortens a term. The p99 stayed at 15 ms on this network. |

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

## The 35 seeds

8,000 seeds passed at `685a7a0`, which was too few. At `2151c6f`, 35 of about 100,000 from 1,000,000 on failed, all with `NoProgress`. A script that
prints one line for each view of a trace (leader, length, blocks, receipts, refusals) showed four causes, and several seeds had two.

| Cause | Examples | Fix |
| --- | --- | --- |
| After an outage the client sent its backlog at the pace of its receipts, from 8 envelopes on. Envelopes that were final already took those 8. The honest term ended with most still queued. This was most of the 30 late receipts. | 1036413, 1060570, 1068162 | Only a sequencer's own refusals limit what it gets (8e31861). |
| The restarted honest sequencer declined its first view. It had nothing to report, because the client's probes had backed off for seconds. Each liar then took 1.5 s, and one 2 s. | 1026123, 1089609, 1017491 | Rounds of starved envelopes. After two failed views, activity extends a view by half a timeout. |
| A node that was needed had to replay 350 to 1,600 blocks, at the simulator's 100 to 180 blocks a second, while a liar added as many. | 1009115, 1036749, 1064443, 1079139 | A standby that reports does not decline for being behind. **The rest is a change of the simulator:** once the faults end, blocks more than 80 below the head replay 20 times as fast. |
| A node that got no proposals trailed by its fetch delay, which exceeded the seed's tiny threshold. It synced its state 90 times. | 1092919 | A further sync needs a backlog that spans a second. |

The simulator had charged a replayed block as much as a live one, so 1,600 blocks took 9 s with the log stopped. No policy meets 5 s then, and the
seeds turn off the state sync that production would use. Limiting the rate of empty blocks was considered, and would not have helped 1079139.

The suspect had been the client's backoff of hedges, because 12 seeds passed with it capped. That was mostly the effect of moving each seed's
schedule. `run` now prints near misses and has `--timed-liars`, because 4 cores run too few seeds to see a rate of 1 in 3,000. Of the 2,332 such seeds among
1,000,000 to 1,019,999, where 7 had failed, none failed after the fixes and one waited over 4 s.

## The next 200,000 seeds

At `c7a9597`, 3 of 99,000 seeds from 2,000,000 on failed.

| Seed | Cause | Change |
| --- | --- | --- |
| 2059555 | With terms of 200 ms the honest sequencer cut two blocks in each cycle, and each liar took 520 ms. | A term with an overdue envelope lasts at least `short_term_us`. |
| 2092275 | Every node was wiped in turn and none fetched the expired blocks, so none had pruned them. Their ids were unavailable forever. | Such a block counts as pruned. |
| 2081319 | A coalition's signer filled every block with valid payments: 30,002 entries in a second, against the check's 30,000. | **The check changed:** seeds with such a signer allow full blocks, up to 60,000. |

At `83f92db`, which also has changing members and the client's new flow control, 6 of 99,700 from 3,000,000 on failed, and 2 more waited over
4 s. None is fixed. The causes were read from the traces and are not confirmed by a fix.

| Seed | Waited for | Probable cause |
| --- | --- | --- |
| 3042745 | A new block | Both honest verifiers were in a state sync, and a stalling server cost each step of it a timeout of 1 s. |
| 3057698 | A receipt, 5 s | The liar finalized the envelope and withheld the receipt. The honest standby forwarded the later copies without noticing, and lookups had backed off. |
| 3070164 | A receipt, 5 s | The envelope was final and refused as `AlreadyLogged`. The simulator's lookup asks one random node a second. |
| 3066814 | Any new receipt, 30 s | Blocks of 4 operations and a coalition's signer put the load above the capacity. |
| 3073870 | Any new receipt, 30 s | The id window is 600 ms, and three liars take 2 s. |
| 3078222 | | A verifier sent 8.2 MB in a second, against 8 MB, with a signer that fills every block. |

The second is the one to fix first: a standby should answer a forwarded envelope that is final already.

## Three loosened checks, restored

The faster replay, the doubled limit on executed entries and the state sync threshold that was 100 times higher under a coalition are gone again.
Without them, seeds 0 to 2,499 pass. Of the five seeds that had prompted the first two, 1009115 and 1064443 pass, and these fail:

| Seed | Violation |
| --- | --- |
| 1036749 | A receipt takes over 5 s. |
| 1079139 | 101 jobs wait for an executor, against 100. |
| 2081319 | 30,057 entries are executed in a second, against 30,000. |

## Postdated blocks

A seed with `--epochs` showed an honest origin that refused every envelope as expired and so never reported, under a leader whose clock ran ahead.
The origin judged ids at the timestamp of its executor's tip, which no verifier need have seen. `postdate.rs` exploits that with the production
settings: it sends the standbys only a child of each block, dated an hour ahead. Three such sequencers delayed a payment by 7.6 to 8.0 s in six runs,
where plain censors achieve 1.8 s. Origins and verifiers now clamp the tip's timestamp to their own time plus `max_clock_skew`. Using the final
block's timestamp instead would let verifiers blame an honest leader for an id that expired before its block.

## Locks without finality

Seed 9250532 with `--epochs` at 3e7f5c7: a partitioned verifier got proposals and locks through relays, executed them all, and held 161 blocks against
the check's 160. Nodes now execute and retain at most 64 heights above the certified one, and the seed peaks at 111.

A second model read that change for a permanent stall, which needs a base more than 64 above every certificate that honest nodes hold. Verifiers attest
at most 24 above their certificate, or the base itself, and sync the certificate with the vote. So a blocking set of honest verifiers holds a certificate
within 24 of every lock. Carry-over adds at most 24, and a compile-time assertion keeps the sum within 64.

| Test | Result of a mutation |
| --- | --- |
| `leader_that_forms_only_locks_...` | Fails if the depth counts from the base instead of the certificate. |
| `sequencer_and_verifier_with_locks_far_above_...` | Still passes without the answers to heartbeats and the new leader's requests, so certificates have another path too. |

`attestlog recover` is outside that argument. If every holder of the later certificates is lost, it can adopt a lock more than 64 above the highest remaining
one, which no node then executes. The limit on fetching by hash had nearly the same effect before. This was read from the code, and not run.

## Executed entries that become final

Seed 9241827 with `--epochs` at 65893f9 executed 30,242 uncertified entries in a second, against 30,000. They were 48 blocks at 48 heights under a valid
flood. The node had finalized 46 of them, with 29,301 entries. The seed's settings allow 250,000 entries a second, and a verifier must execute
them all, so the limit measured the load. Seed 2081319 had exceeded it in the same way.

**The check changed.** It still allows 30,000, but deducts one execution of each block once that block is final. Blocks that are abandoned or not final yet,
and every repeated execution, count as before. The seed then peaks at 1,989. `attacks.rs` keeps its limit on the total.

## A verifier that lying leaders leave out

Seed 9253604 with `--epochs` failed with `NoProgress`, because verifier 1 committed nothing for 30 s. Seed 15029758 is alike. Commit `57663c7` made the check wait for the end of the
penalty below, which allowed 180 s for readiness too, and a second reader rightly called that weaker. The limit is 30 s again. In this one case the liars crash after 25 s, once every node is ready, and every
verifier must vote in the remaining time. A verifier that lying leaders leave out still does not vote until the quorum needs it.

The only honest sequencer was a twin until the faults ended. It equivocated at 6.1 s, so every verifier rightly lists it for 120 s, and it gets a turn only if its
stream starves. The two liars serve that stream. They send verifier 1 proposals without blocks, in terms of about 100 ms. The verifier is ready, and follows by replay about
250 ms behind. It never requests a block by hash, because each new proposal restarts the fetch delay of 200 ms.

| Experiment at 3e7f5c7 | Result |
| --- | --- |
| A penalty of 16 s instead of 120 s | The verifier commits 0.3 s after the penalty ends, and the seed passes. |
| The faulty verifier crashes, so that the quorum needs verifier 1. Seven different times. | It has committed, and new blocks are final, after 208 to 411 ms. |
| A timeout of 300 s for the vote | It commits once at 98 s, and every other check passes. |

No promise is broken. A leader can always leave out verifiers that its quorum does not need, and their complaints are no quorum. So the check holds only if an honest
sequencer gets a turn within 30 s. Fetching the newest block at once while an older one is overdue might give this verifier an occasional vote. It was not
built: it would also duplicate the blocks of a verifier on a congested link, and a leader could withhold the proposals and locks too.
