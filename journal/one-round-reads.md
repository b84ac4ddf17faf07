# Fresh reads that wait for no slow verifier

## The problem

On 35 machines at 25,000 transfers/s and 50,000 reads/s, release 0.3.0 had a read p99 of 25 to 93 ms in one site, and 88 to 138 ms across four sites
30 ms apart. A read waits for a round, a certificate and a balance query. Reading the code showed four causes:

1. The query went to a node chosen by the height alone. A slow verifier got its share, and was replaced only after 50 ms.
2. That node could be in another site. That doubled the median on separate machines, and only the tail on one machine.
3. A round asked the highest stakes, however slow, and hedged after a fixed 25 ms. Across sites every round therefore asked all 31 verifiers.
4. Hedges had no limit, and reached the sequencers.

## Why the query still follows the round

The plan was one round trip, with the balances in the round's replies or fetched beside it. None of these was built.

| Option | Verdict |
| --- | --- |
| A round's reply proves the balances at the verifier's commit height | That block is not final, and reads may show only certified blocks. [fresh-reads.md](fresh-reads.md) removed the same leak. |
| It proves them at the verifier's final head | That head trails the quorum's commit height by about two blocks under load, so the answer is stale. |
| A nearby node is asked at the start, at the caller's latest certificate | It serves only if no block gets `Commit` votes before the round arrives. Commit ef6eb5f measured that: the same p99, and proofs made twice. |
| A nearby node learns finality as early as the caller, and answers then | It cannot know which height the quorum will report, so it is asked after the round. By reasoning that saves one local hop, about 1.2 ms, for a certificate to each verifier for each block. |
| **The query follows the round, and goes to a prompt node in the caller's site** | Chosen. Across sites it is one long round trip and one short. |

In the measurements below the query costs 3.3 ms at the median. The tail was 40 ms, and came from who was asked.

## The design

The rounds already time most verifiers 250 times a second. One probe in each round covers the other nodes. That one estimate chooses the round's verifiers,
the balance server and the hedge's delay. A request stays open after its read has finished, since the late replies are the information.

A round has no early hedge of its own. Under load the next round starts 4 ms later, sees which requests are overdue, and serves the earlier reads too.

Silence no longer demotes a verifier in rounds. A false high height still does, but only if the round was then confirmed at a lower one. The old rule also
demoted every honest verifier whenever a certificate was 25 ms late, which would now have put the slow ones first.

## On one machine

31 verifiers with the stakes 1 to 31, 4 sequencers and one load process, each in its own network namespace, on 16 shared cores with data on tmpfs. A TUN relay delays
packets for a round trip of 2.2 ms in a site and 30 ms between sites. The load is 2,000 transfers/s of real traffic with keys, from 8 submitters, and 6,300 reads/s:
the cores do not carry the full job. "Slow" stops five verifiers for 2 to 30 ms and runs them for 2 to 20 ms in turn, chooses others every 3 s, and keeps one further
random verifier stopped for 2 to 30 ms. Runs last 6 or 7 s, of which 1 s is warm-up. No read failed. Cells are the reads' p50/p99 in ms, and a star
marks a run in which the host withheld more than one core.

| Sites | Verifiers | 0.3.0 | Now | The load process's packets/s |
| --- | --- | --- | --- | --- |
| 1 | Calm | 18.7/43*, 10.1/17.5, 9.2/14.5 | 9.7/14.9, 11.5/22*, 10.5/16.9 | 14,100 to 16,100; 12,000 to 12,300 |
| 1 | Slow | 16.3/50*, 13.7/46*, 10.9/42 | 10.3/16.8, 10.9/19.2, 10.9/18.7 | 15,600 to 17,500; 14,400 to 15,400 |
| 4 | Calm | 37/94, 38/70, 38/69 | 38/44, 38/43, 37/42 | 24,000; 11,100 |
| 4 | Slow | 38/81, 38/77, 39/87 | 38/46, 38/45, 38/44 | 24,000; 12,700 to 13,300 |

**One calm site gains nothing in latency.** Its p99 is the sum of the spacing (4 ms), the quorum (5), the certificate (4) and the query (5), less their overlap.

Each change by itself, in one site with slow verifiers, one run each. The base has rounds every 3 ms and a hedge at 1.5 times the delay.

| Variant | Reads | Quorum p99 | Query p99 | Packets/s |
| --- | --- | --- | --- | --- |
| Base, three runs | 9.6/18.7, 9.7/17.8, 9.6/17.7 | 5.7 to 5.9 | 11 | 19,300 to 19,600 |
| Rounds ignore the delays | 11.3/26.0 | 17 | 11 | 15,200 |
| Balance queries rotate, and hedge after 50 ms | 9.8/44.7 | 6.5 | 39 | 19,400 |
| They go to the nearest, and hedge after 50 ms | 9.7/24.8 | 7.4 | 17 | 19,300 |
| They hedge at the delay plus 1 ms | 9.8/16.8 | 6.6 | 8.7 | 19,400 |
| Each goes to two nodes at once | 9.6/15.3, 9.4/15.2 | 5.8 | 5.0 | 20,200 |
| **Rounds every 4 ms** | 9.6/16.7 | 5.3 | 9.7 | 14,400 |
| A margin of 4% of the stake instead of 10% | 8.9/18.2 | 13 | 9.5 | 17,000 |
| Delays within 2.5 ms count as equal, instead of 1 ms | 8.9/16.5 | 5.0 | 10 | 18,900 |
| One sequencer is slow too | 9.7/33.3 | 6.7 | 9.9 | 19,600 |
| The same, and certificates are hedged after 20 ms instead of 4 | 9.9/37.6 | 11 | 10 | 19,100 |

- Avoiding slow verifiers **adds** packets: without five large stakes a round asks 24 verifiers, not 18. The longer spacing pays for that.
- **Wrong guess:** a server that the latest round has just asked is less likely to have stalled. Preferring those gave 17.7 against 17.8 ms, and the same
  query p99. The commit "Prefer balance servers that the latest round has asked" (e8e619c9) holds it, and the third base run and the rows from the third on have it.
- The earlier hedge for certificates is within the noise here, because receipts bring this process certificates from several sequencers. It is kept by reasoning, for a process that only reads.
- With a slow sequencer the wait for the certificate had a p99 of 24 ms. No choice of nodes helps while one sequencer collects the `Commit` votes.
- A node checks a multiproof once, after merging its paths. An earlier profile at 200,000 reads/s had a verifier at 0.34 and 0.31 cores against 0.42. It was not measured again.

## On separate machines

The whole job on 35 machines of 4 cores, without AVX-512, and four load hosts: 25,000 transfers/s and 50,000 reads/s, for 12 to 20 s. The binary had these changes and
the consensus of 0.3.0. The runs in one site alternated; across sites, those of 0.3.0 came a few minutes earlier. Cells are p50/p99 in ms.

| Sites | Variant | Reads | Payments | A load host's thousand packets/s | Its MB/s | Cores withheld from the worst load host |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.3.0 | 13.8/37.6, 14.5/33.3 | 37/82, 41/76 | 20.6, 20.8 | 17, 18 | 1.0, 0.4 |
| 1 | **Now** | 13.5/28.3, 14.1/29.2 | 40/77, 46/81 | 18.7, 20.7 | 18, 19 | 0.7, 0.2 |
| 1 | Each query goes to two nodes | 12.1/26.4, 13.3/26.9 | 38/74, 42/71 | 18.8, 20.5 | 28, 29 | 0.3, 0.1 |
| 4 | 0.3.0 | 67/108, 66/92 | 138/206, 133/194 | | | 2.2, 0.3 |
| 4 | **Now** | 38/54, 38/48 | 137/213, 135/197 | | | 1.2, 0.5 |

- Across sites p99 is 0.51 times that of 0.3.0. **In one site it is 0.81 times, which misses the target of 0.6.** Payments gained nothing, and the packets fell by at most a tenth.
- The steps of a read were not timed there. The second copy hides nearly every slow server and gains only 2 ms, so the rest is the quorum, the certificate or the load host.
- That copy also doubles the proofs and their bytes, which was judged too much for 2 ms. The commit "Send each balance query to two nodes at once" (6e656ce2) holds it.
- A first series is left out: its load hosts lost 5 of 8 cores, and every binary's reads had a p99 of 270 to 690 ms.
