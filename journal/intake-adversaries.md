# Attacks on credits and streams

## Problem

The intake's 5 s bound was an argument, and its old adversaries attacked forwarding, which is gone. The bound had to be searched again, with
liars that withhold, equivocate and flood batches, grant false credits, accuse honest leaders and mark envelopes as bulk falsely. The coalition also
got a client that floods with a token of its own, and delays that rise as slowly as a retry timer follows them.

All figures are the slowest payment of one simulated run, unless they say otherwise. [docs/simulator.md](../docs/simulator.md#coalitions) has the setup
and the final results.

## What did not work as an attack

No lie about a stream alone cost more than 70 ms: valid, expired or forged floods, with one liar or three. A false `is_bulk` only reorders the liar's
own stream, and the client's copy bypasses it. The harm came from terms that the honest sequencer lost or could not use.

## What the search and the scenarios found

| Liars | Attack | Before | Fix | After |
| --- | --- | --- | --- | --- |
| 3 | Blocks every 200 ms. False reports leave the honest term two blocks, and unlimited credit keeps payments unbatched. | 32 s | A leader that has reported ignores the interval. | 2.5 s |
| 3 | Across sites, a batched copy waits for credit that small new envelopes keep taking. | 40 s, never served | A link with waiting copies takes no new envelope. | 7.8 s |
| 3 | The same. The honest leader proposes the liars' blocks again, and those lack the liars' false reports, so a verifier ends its term. | 7.8 s | Only blocks after a view's first lock are evidence. | 4.0 s |
| 3 | Across sites, the honest sequencer's skip certificate is complete just before its stream counts as starved. | 5.9 s | Verifiers ignore it then. Alone that gave 6.2 s, because a faulty verifier's timeout ended the term after 200 ms. A starved leader now ignores that too. | 4.0 s |
| 3 | The last liar ends an epoch, and the rotation restarts at the first. | 5.1 s | While a stream is starved, verifiers time out until the last leader's view. Measured together with the row above. | 3.3 s |
| 3 | A false `PartlyLogged` removes operations from an envelope. They waited for the receipt of the rest, and could be removed again. | 6.2 s | They are looked up when the rest is copied, and never removed twice. | 2.8 s |
| 3 | The liars keep one verifier behind and withhold their votes. It waited 400 ms to fetch, in two honest terms. | 6.4 s | It fetches inherited blocks at once for a starved leader. | 3.1 s |
| 3 | `--busy`: each relayed envelope gets a receipt, which ended the client's batching in a stall. | 38 s | A stall is the age of the middle unresolved envelope. | 6.0 s |
| 1 | It refuses envelopes, which were copied after 500 ms, and then stalls its term. | 1.2 s | Copy when the first lookup finds nothing. | 0.66 s |
| 1 | Its stalled term raises the retry timeout to 500 ms, and it then holds the payments that had waited for credit. | 1.05 s | One stall raises the timeout only fourfold. | 0.70 s |
| 1 | It adds 100 ms to its delay each second, so the retry timer never fires. | p99 of 300 ms with held envelopes | The client takes its next sequencer after a receipt that its lowest timeout would have called late. | Within 1.5 times the healthy p99 with held receipts |
| 1 | A censor in the client's site. Fresh copies made the other sequencers look late, so the client went back to it. | p99 of 334 ms | A copy is late only after the retry timeout. | 132 ms |
| 0 | A pause of 1.2 s at 80% of the capacity. Every leader served only its own stream. | 1 to 3 listed, in five seeds of six | Priority is eight shares. | none in six |

## What random seeds found

Before these fixes, 11 of 24,000 seeds from 9,000,000 on failed, and 5 of about 13,000 from 4,000,000 on.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 4013708, 9004623, 9023966 | A restart dropped a signed block that conflicted with a final one, but kept its tip. A blocking set reported it, and every leader waited for it for ever. | Report only tips whose blocks are present. |
| 4012902, 9015293, 9021331 | A leader dated its blocks back, and ended each term before the complaint. The others were listed, so the log's time stopped and nothing expired. | Skip nobody while the final timestamp is stale. |
| 9002820, 9008579 | On links of up to 30 ms the latency exceeded the window's target without any queue, so the window shrank to its minimum. | The target is three times the lowest latency. |
| 4003868, 9006080, 4115646, 9023481 | The honest term was too short for the backlog: a block interval, a configured term of 200 ms, or one envelope for each payment of a stall. | The first row above, a whole short term, and batching in a stall. |
| 9012249 | With an id window of 600 ms, each envelope expired before its copy or its report. | Both timers stay within the window. |
| 9011953, 9013931 | A needed node replayed 600 to 1,100 blocks of up to 10 ms each, with state sync disabled. | **The seeds changed**, see below. |

Half of the seeds had no state sync threshold, which no real node can be configured to lack. No policy meets a fixed bound with an unbounded replay. Those seeds
now sync after 3 s of replay. The default threshold is 4 million entries, and [catch-up.md](catch-up.md) replayed 14 million in 12.5 s. The bounds, the limits on usage and the speed of
replay are unchanged.

Seed 4002502 offered five times the capacity of its 4-operation blocks with an id window of 1 s, and its test client got no receipt in 30 s. It passes now, but no fix
was aimed at it.

### The window across sites

A seed's run changes with any edit, so one seed says little. Each candidate ran 9002820 and 9008579 with 16 other streams of random delays.

| Rule | Over 5 s, of 16 and 16 | Slowest otherwise |
| --- | --- | --- |
| Target of 120 ms, or 1.5 times the lowest latency | at least 10; 8 | |
| The same, and the lowest latency starts unknown | 1; 0 | 4.7 s |
| A floor of twice the promised rate times the lowest latency | 0; 0 | 3.4 s |
| That floor, learned only from light traffic | at least 10; 8 | |
| Target of three times the lowest latency, up to 240 ms | 1; 0 | 4.2 s |
| The same up to 300 ms (chosen) | 0; 0 | 4.0 s |

The floor does best, but a sequencer that restarts into an overload of slow machines would take their queue for distance, and hold over a second of work. A
target bounds that at 300 ms. [intake-credits.md](intake-credits.md) has the rule as it is now.

## The last searches

Most searches before these found a new cause within about 200 runs, and the margins are thin. A longer search may well exceed 5 s. At commit `7644e96`:

| Condition | Runs | Slowest | Strategy |
| --- | --- | --- | --- |
| One liar, seed 3 | 130 | 0.80 s | `short_term=never first_proposal=950 proposal_targets=sequencers omits_bodies=yes lock_delay=90 finality_delay=never end_term_delay=290 certificate_targets=blocking_set reply_delay=190 pong_delay=90 padding=honest envelope_delay=190 ramps_delay=yes refusal=exceeds_credit overdue_delay=never false_reports=forged batch_delay=never equivocates_batches=yes stream_flood=gaps bulk_claim=clients client_flood=no_backlog verifier_behavior=ExtremeValues vote_delay=never timeout_delay=290 false_relays=yes` |
| Three, seed 2 | 145 | 4.22 s | `proposal_delay=never proposal_targets=blocking_set handover_delay=never end_term_delay=never certificate_targets=verifiers reply_delay=never false_proposals=yes heartbeat_interval=420 heartbeat_claim=ahead pong_delay=10 padding=continuous envelope_delay=never victim_ratio=256 overdue_delay=190 receipt_delay=40 accepting_claim=always false_reports=latest batch_delay=never equivocates_batches=yes stream_flood=expired verifier_behavior=FalseDissent timeout_delay=40 false_relays=yes` |
| Three, `--epoch` | 143 | 4.88 s | `sequencer_behavior=StarveStandbys first_proposal=190 proposal_targets=blocking_set omits_bodies=yes lock_delay=10 end_term_delay=never reply_delay=never false_proposals=yes heartbeat_interval=420 heartbeat_claim=behind pong_delay=190 envelope_delay=10 overdue_delay=never receipt_delay=never accepting_claim=alternating false_reports=own batch_delay=190 equivocates_batches=yes stream_flood=supersets client_flood=unlimited_backlog verifier_behavior=ExtremeValues vote_delay=never false_relays=yes` |
| Three, `--sites`, seed 3 | 147 | 4.90 s | `honest_period=8000 first_proposal=90 proposal_targets=blocking_set omits_bodies=yes lock_delay=never finality_delay=950 handover_delay=290 end_term_delay=never certificate_targets=blocking_set reply_delay=never false_term_ending=yes false_proposals=yes heartbeat_claim=ahead pong_delay=never padding=honest ramps_delay=yes victim_ratio=256 refusal=partly_logged overdue_delay=190 receipt_delay=90 false_reports=forged batch_delay=never equivocates_batches=yes stream_flood=expired verifier_behavior=ExtremeValues vote_delay=never timeout_delay=950 false_relays=yes` |
| Three, `--block-interval 200` | 146 | 4.12 s | `idle_spacing=290 finality_delay=never handover_delay=190 certificate_targets=blocking_set reply_delay=never false_term_ending=yes heartbeat_claim=behind pong_delay=950 padding=own envelope_delay=never refusal=partly_logged overdue_delay=never receipt_delay=290 credit_claim=alternating false_reports=own batch_delay=290 stream_flood=valid bulk_claim=clients verifier_behavior=ExtremeValues vote_delay=never timeout_delay=never` |

## Tried and dropped

| Idea | Result |
| --- | --- |
| A leader with priority cuts short blocks, so that its window turns over faster | Worse: 6.0 to 34 s with `--busy`, and 5.9 to 8.3 s across sites. |
| A stream without progress for 400 ms opens its window fully | One attack fell from 5.8 to 2.3 s, and another rose from 5.6 to 6.2 s. After an honest pause, copies rose from 0.02 to 0.35 for each transfer, and recovery from 3.3 to 5.8 s. |
| Copy a backlog at once if it has waited through a stall | Not built. One late receipt in an overload would then quadruple the whole backlog. |

## What remains

- Payments that wait in the client for credit during a stall can go to a liar afterwards, and their copy can miss the honest term. That costs one more rotation.
- With `--busy`, which offers over twice the promised weight, three liars and a flooding client reach 4.8 s in one site and 8.5 s across sites, without a search.
- The final searches across sites and with a block interval left out the flooding client, whose load exceeds the promised one. Earlier ones with it reached 6.6 and 10 s. Those two strategies now take 4.0 and 2.5 s.
- One liar with a signer's key keeps its turns, by accusing the others or by filling their blocks, which excuses its own stalls. The p99 is then 0.6 s. With 400 payments a second its slowest payment
  took 1.01 s, and 1.25 s across sites: the retry timeout and a short term can add up. The timeout started at its maximum of 500 ms, and since `3f92ae0` it starts at 330 ms.
  That gives at most 718 ms in 40 seeds, and 1.03 s across sites.
- A leader can hold streams just below the reported lag, and a client's only near sequencer can slow down gradually. Neither is detected.

## The backlog of an outage

Seeds 15021790 and 15045008 have an outage of 5 and 15 s, then two or three liars, hops of up to 30 ms and syncs of up to 20 ms. The honest term of about 400 ms held two or three round trips
of its initial window, and the clients spent those on the oldest copies, many of which had expired. A payment that was sent just after the outage waited over 5 s.

| Change, each added to those above it | 15021790 | 15045008 | Of three other seeds, those above 4 s |
| --- | --- | --- | --- |
| None | fails | fails | 3 |
| A leader whose stream was stalled for 1 s has the largest window for that term | under 4 s | fails | 0 |
| Copies older than 5 s go last | under 4 s | 4.3 s | 1 |
| The credits for that window are sent when the term starts | under 4 s | under 4 s | 0 |

The order of the copies alone fixed neither seed. Opening the window had been dropped before, when it applied to all four streams after 400 ms and stayed open. Now only one stream opens, for one term.
A simulated overload was identical with the first change. With all three, recovery from a pause takes 2.8 s as before, with 0.04 to 0.07 copies for each transfer instead of 0.03 to 0.04.

The largest window was a mistake, which the [second reader](independent-check-of-intake.md#the-collapse) found. Nodes that are five times slower need over 1 s for it, so it caused the next
origin's stall, and that one the next. The window is sized to take at most 300 ms, so the term now gets three times the window instead. An unshrunk window is a third of the largest, so the two seeds run as before.

| Window after a stall | Final transfers a second after a pause in overload, on those nodes (8 seeds) |
| --- | --- |
| The largest | 179 to 313 in six, 801 and 856 |
| Three times the window | 811 to 857 |
| Twice | 811 to 883 |
| Unchanged | 812 to 868 |

## An overload with a short id window

In seed 18005129, one submitter had no receipt for 30 s. Its cluster finalizes about 3 envelopes a second under two liars and is offered over ten times as many, and ids expire after 2 s. The copies reached the
honest sequencer when they were about to expire. The table shows that seed's cluster and faults with 400 different seeds for the delays.

| Copies that go last | Median wait until both submitters have a receipt | 90th percentile | Over 30 s |
| --- | --- | --- | --- |
| Older than 5 s | 6.2 s | 17.4 s | 4 |
| Or than the id window | 6.2 s | 17.1 s | 3 |
| Or than half of it (kept) | 5.6 s | 11.9 s | 1 |

So the seed passes, but the case is only rarer. Credit is shared fairly, and receipts are not once the queue is as long as the id window.

## When to open the window

Tripling was wrong twice. Nodes seven times slower still collapsed, because their smallest window takes over 300 ms. And seed 17093809, which passed with 4.7 s, broke the bound in 33 of 400 variants
(`--variants-of`): the liars served the stream 0.8 s before the honest term, so it did not count as stalled. One passing seed says little, and I should have varied the near misses earlier.

The first column counts failures in 400 variants each of 15021790, 15045008 and 17093809. Recovery follows a pause at 80% of the capacity. The rates are final transfers a second after a pause in overload, in eight runs.
"Capacity" means that the window has its initial size or more, and that the last own term of 300 ms closed the batches that preceded it.

| The window opens | Over 5 s | Recovery | 7 times slower | 10 times slower |
| --- | --- | --- | --- | --- |
| Never | 127, 259, 103 | | 394 to 527 | 145 to 222 |
| After a wait of 1 s (tripled) | 0, 2, 33 | | 115 to 288 | 41 to 66 |
| After 1 s without any final batch | 0, 2, 65 | | 378 to 496 | 64 to 183 |
| After a wait of 650 ms, with capacity | 1, 0, 14 | 4.3 to 6.3 s | 403 to 504 | 125 to 187 |
| With a lag or a wait of 1 s | 0, 2, 1 | | 109 to 261 | 41 to 71 |
| With a lag and the initial size | 0, 1, 0 | | 300 to 490 | 67 to 145 |
| With a lag and capacity | 0, 0, 0 | 12 to 21 s | 390 to 511 | 125 to 219 |
| With a lag and the initial size, once until the lag ends | 0, 1, 0 | 6.8 to 9.8 s | 390 to 504 | 126 to 205 |
| With a lag, if under two windows became final during the wait | 0, 3, 2 | 4.3 to 7.3 s | 128 to 274 | 60 to 88 |
| With a lag and capacity, if the cluster carried under twice the promised load or the wait was 1 s (kept) | 0, 0, 0 | 4.3 to 6.3 s | 390 to 511 | 125 to 219 |

A lag is the signal that liars cannot hide, but every stream also lags after an honest pause. The cluster's recent rate tells the two apart. The whole mechanism exists because a node starts with a third of the largest window
and learns better only in its own terms. A window that the node derived from its measured execution rate might replace it.
[liars-with-processor-time.md](liars-with-processor-time.md) has what did.
