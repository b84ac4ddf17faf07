# Taking turns away from a slow sequencer

## The problem

Four sequencers take turns, so one bad sequencer has a quarter of all payments, and sets the p99. On the reference cluster a delay of
100 ms on one gave a p99 of 444 ms in every rotation, and a link of 100 Mbit/s gave 2.2 s. A review also found five ways for one liar to
stall the log for 26 s to forever. The goal: from 10 s after a fault, a p99 within 1.5 times the healthy one, and no payment over 1 s.

## Method

`simulator/examples/sequencer_faults.rs`: the production driver and submitter in virtual time, 7 verifiers, 4 submitters, 400 payments/s,
50 s, seed 0, one run each. Hops take 0.2 to 2 ms, and 15 ms more between sites. A lost packet is modelled as 50 ms late, without
head-of-line blocking. The throttle is 616 kB/s. Processor time is not modelled, so these figures compare designs and predict no
cluster. Commit a11635e has the switches and aa70d4b removes them. Its short term is 500 ms, and 400 ms shipped.

## First, the stalls

Each has a test in `consensus/tests/scenarios/lying_sequencers.rs`, and all nine failed before the change.

| Stall | Fix | What was rejected |
| --- | --- | --- |
| The leader sends the standbys nothing, so they decline | Verifiers answer a lagging heartbeat with certificates. A standby catches up for 200 ms before it declines. | Asking after 300 ms without finality: a trickle of stale certificates suppresses that. |
| A claim of pruning starts state syncs | It takes a blocking set. | Counting the asker's own stake: with 4 verifiers, one liar would do. |
| A locked block leaves memory | Each signer loads it from disk when it learns of the lock. | Serving requests from disk, which lets any peer cause reads. |
| Hoarded certificates extend a view | Only the view's own finality counts, and the term counts from view entry. | |
| A verifier cuts every term to 200 ms | A token bucket on each sequencer: 4 and one more each 20 s. | One in 10 s broke the rolling restart. One for each verifier lets ten liars cut every term. |
| 24 heavy blocks outlive their view | Three queued at most, and no block of replayed envelopes. | |
| A tip that does not exist costs 200 ms each handover | A sequencer whose tip was missing is not awaited for 10 minutes. | Distrusting the reporter: ten of them take turns. |

## Short terms, reputation, or both

p99 / slowest payment, in ms. "Reports" are the [overdue envelopes](censorship.md). Short terms are 500 ms, with a grace of 200 ms and a
progress timeout of 230 ms.

| One site | Neither | Short terms | Reputation | Both | Reports alone | **Reputation and reports** |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy | 16.8 / 23 | 17.0 / 27 | 16.8 / 23 | 17.0 / 27 | 16.9 / 23 | 16.9 / 23 |
| Leader paused | 17 / 467 | 17 / 247 | 17 / 171 | 17 / 220 | 17 / 374 | 17 / 166 |
| Delay 20 ms | 93 / 101 | 95 / 102 | 17 / 100 | 17 / 101 | 92 / 100 | 17 / 100 |
| Delay 100 ms | 408 / 421 | 403 / 413 | 17 / 421 | 18 / 410 | 390 / 413 | 17 / 325 |
| Delay 300 ms | 1,196 / 1,217 | 537 / 561 | 17 / 525 | 17 / 520 | 736 / 802 | 17 / 354 |
| Throttled | 303 / 342 | 273 / 301 | 18 / 342 | 20 / 283 | 264 / 295 | 19 / 290 |
| 5% loss | 64 / 102 | 65 / 103 | 36 / 98 | 37 / 100 | 60 / 93 | 35 / 65 |
| One censor | 2,446 / 2,528 | 705 / 730 | 2,326 / 2,530 | 339 / 730 | 663 / 729 | 17 / 417 |
| Three censors | 7,973 / 8,061 | 2,565 / 4,683 | 4,666 / 7,552 | 1,041 / 2,154 | 2,117 / 4,158 | 19 / 2,055 |

| Four sites | Neither | Short terms | Reputation | Both | Reports alone | **Reputation and reports** |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy | 147 / 210 | 160 / 185 | 147 / 210 | 160 / 185 | 148 / 194 | 148 / 194 |
| Delay 100 ms | 546 / 623 | 580 / 800 | 168 / 593 | 168 / 581 | 517 / 609 | 169 / 576 |
| Throttled | 328 / 355 | 284 / 332 | 330 / 349 | 287 / 332 | 326 / 348 | 317 / 340 |
| One censor | 2,646 / 2,740 | 902 / 943 | 2,338 / 2,738 | 547 / 939 | 854 / 956 | 149 / 786 |
| Three censors | 8,231 / 8,359 | 2,918 / 5,396 | 5,011 / 7,823 | 1,284 / 3,675 | 2,888 / 5,475 | 205 / 2,817 |

Short terms bound the slowest payment and leave the bad sequencer its share, so they never fix the p99. They cost a healthy cluster
1% of its p99 in one site and 9% across sites. Reputation fixes every slow link and cannot see a censor. So terms stay at 2 s, and
become short only while an envelope is overdue. A healthy cluster pays 10 more heartbeats a second from each sequencer, and 4 pings a
second on each link between a verifier and a sequencer. Their processor time was not measured.

The table exposed two misses, fixed afterwards:

- **Throttled across sites, 317 ms.** The threshold was twice the typical wait plus 15 ms, which is 75 ms there. At 1.5 times it is 178 ms.
- **Loss, 35 ms, although the sequencer was skipped.** Clients had moved to the standbys and chose the lossy one, whose average was fine.
  A late receipt now costs a standby its rank: 20 ms.

## What is measured

- **Pings, out of turn.** A probation under a delay of 300 ms stalls for about 350 ms, which is over 1% of 30 s. Pings find a bad link
  and its repair without a turn, and no other node can make them look bad. The reference is the median of the other sequencers. With the
  best as the reference, each of four sites would object to the three remote sequencers, and each would get 75% of the complaints.
- **The wait for a lock,** less the verifier's own time, finds what pings miss: a throttle, or a liar with prompt pings. A slow term
  counts only once a later one is fast, because load may have risen.
- **Complaints are not timeouts.** A verifier that timed out on a suspicion would stop voting, and with the liars make a blocking set.

## Fixed or adaptive timeouts

Every node pauses about once a second for up to the given time. Views in 50 s, where 24 or 25 are scheduled, and p99 in ms:

| | Fixed (150 and 100 ms) | Adaptive |
| --- | --- | --- |
| One site, pauses of 100 ms | 34; 79 | 27; 70 |
| One site, 300 ms | 74; 255 | 96; 242 |
| Four sites, healthy | 25; 147 | 24; 148 |
| Four sites, 100 ms | 31; 200 | 24; 193 |
| Four sites, 300 ms | 147; 507 | 26; 420 |

Adaptive timeouts win across sites. The guess that they would also end false alarms in one site was wrong: with pauses of 300 ms honest
sequencers were listed as censors. Excusing a leader that waits for votes, and lifting ambiguous penalties once most sequencers have
trouble, took that case to 43 to 47 views in four seeds. An honest sequencer is still skipped at times there. That costs a handover.
