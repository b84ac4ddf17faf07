# Liars against nodes whose work takes time

## Problem

Every search for the liars' best strategy had run without a `CostModel`, so a full block cost as little as an empty one. I wanted to remove a doubtful rule, which gave a held-back stream
the largest window on conditions that liars control. I could not make that denial fail in 1,008 runs: liars that serve a window each second leave little backlog.

To compare replacements at a realistic scale, I combined the coalition with the cost model (`simulate attack --costs`). Commit `ef3ff86` then missed the bound in 5 of 12 runs of a
hand-written strategy across sites. The first two searches both found payments that **got no receipt in 20 s**. The real cluster had shown 2.4 s, because its injected liars only censor.

The lesson: a bound that depends on capacity must be searched with capacity in the model.

## Causes and changes

Each row was found after the rows above it were fixed. Times are the slowest payment of the strategy that showed the cause.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A liar takes the end of a client's backlog during the honest term. | The client copies such envelopes once its backlog is empty, so they use only spare credit. | 2 of 400 variants of seed 17093809 | 0 |
| Copies from before a restart fill the honest sequencer's credit. | Old copies hold a quarter of it. | 12 of 1,600 variants of seed 15045008 | 0 |
| Eight inherited full blocks leave the honest term one round of credit. | The origin collects the backlog in its queue before its term. | 6.1 s | 4.1 s |
| One false timeout makes a leader abandon its term when a full block takes 100 ms. | A leader that has reported a lag does not abandon. | No receipt | 2.7 s |
| Liars hide 20 unfinalized blocks, which take the whole honest term to execute. | Verifiers attest few full blocks beyond finality in a short term. | No receipt | 7.4 s |
| Instant refusals make the client sign each transfer alone. | A backlog splits into parts of at least 15 operations. | 31 s | 2.1 s, with the next row |
| The honest leader still starts to cut only after 300 to 400 of its 400 ms. | A starved leader gets 250 ms more. | 7.4 s | 2.7 to 7.2 s in four seeds |
| Once liars claim that time too: inherited blocks count as censorship, false `PartlyLogged` splits small envelopes, credit is announced only to clients that named a backlog, and the queue is left behind when the oldest batch closes. | Four small changes, not measured apart. | No receipt | 4.4 s in one site; across sites 22 of 56 strategies over 5 s |
| Clients notice a stall late. | They watch the oldest quarter of their envelopes, and split into 60 operations. | 22 of 56 | 5 to 7 of 56 |
| Four hidden blocks from each liar add up, and hedged replies delay each other. | Three blocks, and hedges after 50 ms. | 7.1 s | 5.2 s |
| The standby learns of locks only at the handover. | It asks a random verifier with each heartbeat. | 2 of 56 | 1 of 84 |
| Eight inherited blocks fill the honest leader's own pipeline, and a small window collects too slowly. | It does not count them, and collects five windows a second. | 6.0 s | 4.0 s |

The counts of strategies come from running the worst ones of one search again. They are noisy, since any change shifts the timing.

The extension costs something. The argued bound rose from 4.4 s, which left out two cases, to 4.9 s. One liar with a signer's key can claim it, so its slowest payment rose from 1.05 to 1.2 s.

## Where the backlog waits

A flood by liars looks to an origin exactly like the recovery from an honest pause. So each option was also run against a pause of 1.2 s at 80% of the capacity, in eight seeds.

| Option | Attack across sites | Recovery from the pause | Other effect |
| --- | --- | --- | --- |
| The largest window for one term (`ef3ff86`) | 6.0 s | 4.3 to 6.3 s | |
| A window from the speed of execution, divided by the sequencers | 6.1 s | 4.3 to 5.8 s | Standbys verify no signatures, so it overestimates. An overload with single signatures copied up to 0.23. Commit `8e318c1` has it. |
| The stream grows with its wait | 4.0 s | 4.3 to 18 s | Every handover sends the backlog again. |
| Only the credits grow, and the leader's blocks free its window at once | 3.8 s | Never, in half of the seeds | Each leader starves the others, which then do the same. |
| Only the credits grow, and the own term takes the queue (chosen) | 4.1 s | 3.3 to 4.3 s | |

The backlog needs a limit from capacity. Without one, nodes five times slower fell from 850 to 300 transfers a second. The leader's block limit as a measure did not help, and the speed of execution did.
Execution says nothing about the network, however. With receiving 30 times dearer, an overload keeps 36 to 177 transfers a second, against 229 to 480 before. Ending the growth once a batch has
outlasted an own term recovered only part of that.

## Tried and dropped

- Fetching a hidden chain in one request, instead of 1, 4 and 20 blocks, raised the strategies over 5 s from 9 to 22 of 56. Urgent requests repeat within a round trip, so the chain arrived several times.
- My first limit on unfinalized blocks deadlocked an honest term. A verifier that got a later proposal first never attests an earlier one, and the others stopped at the limit. A verifier now passes the limit only block by block.

## Seed 30053441

A sole sequencer with a slow clock skipped an envelope as too early, before it was ready to refuse it. It never rewinds its streams, so the envelope blocked the window. A lagging leader with nothing left to take now examines its streams again.

## What remains

Three windows a second left 5.9 s with `--epoch`, and five give 4.1 s. Halving the limit on unfinalized blocks with a block interval, together with that, took 7.1 s to 5.4 s. This strategy still misses the bound at `96fca87`:

```sh
simulate attack --costs --block-interval 200 "sequencer_behavior=ShowCertificatesToFew term=1100 short_term=650 proposal_targets=blocking_set omits_bodies=yes lock_delay=never finality_delay=never handover_delay=never certificate_targets=blocking_set reply_delay=never false_term_ending=yes false_proposals=yes heartbeat_interval=90 pong_delay=190 padding=continuous victim_ratio=256 refusal=exceeds_credit overdue_delay=480 receipt_delay=never credit_claim=unlimited false_reports=distinct batch_delay=190 equivocates_batches=yes stream_flood=supersets verifier_behavior=ExtremeValues vote_delay=never timeout_delay=never false_relays=yes"
```

The honest leader carries over eight unlocked blocks, and executes them for a second time because it had not checked their signatures.
A fix must not drop a block that one honest verifier signed.

On the reference cluster, a batched overload copied 0.04 to 0.14 of the transfers after these changes, against 0.003 to 0.026 before them on other hosts. I have not separated the changes from the hosts.
One run of 46 core-hours was almost wholly lost, because I released the machines before I saw that the load hosts' results had not been copied.
