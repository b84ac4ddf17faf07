# Fresh reads

## The problem

A reader's floor height covered only the receipts of its own process. Paying through one gateway and reading through another
was stale, because verifiers learn of finality up to 15 ms late on purpose. A tool asked every node and took the highest head within
250 ms of the first answer, so a partitioned observer that was near won, with exit status 0. With a second gateway, the fault harness
found 435 of 4,194 gateway reads of release 0.1.0 below an earlier answer.

## What to ask, and of whom

| Option | Verdict |
| --- | --- |
| The leader's head | By reasoning: a deposed or lying leader is stale. |
| A quorum's final heads | By reasoning: a receipt exists before any verifier holds its certificate. |
| A lease, or a bound on the head's age | By reasoning: depends on clocks, and still misses the last receipts. |
| The receipt of the gateway's own next envelope | By reasoning: costs no packet, but a whole payment latency, and nothing on an idle gateway. |
| A quorum's lock certificates | The first plan. Verifying them costs 0.4 ms each, and they are not needed: see below. |
| **A quorum's heights, unsigned** | Chosen. |

The caller does not take the maximum of a quorum, which one liar could set. It waits until *some* quorum is at or below a height that
it has a certificate for, so a false high reply just does not count. Views turned out to be unnecessary too: a lock that outranks a
final block descends from it, so the height of the highest-ranked vote suffices, and the result is an ordinary `min_height`. Comparing
ranks would have been worse: a block that is finalized again in a later view keeps its first certificate on every node.

An abandoned lock can name a height that the log reaches only much later. A waiting read therefore joins a new round every 100 ms.

A rejoined amnesiac has an empty vote record, so its last `Commit` would be too low. Until it votes above its restart fence, a
verifier reports its lock.

## Roofline

A round is 62 packets for the caller and 2 for each verifier. At one round in 2 ms that is 31,000 a second for a gateway, and 1,000
for each verifier and gateway; loopback counted 25,000 more. The spacing grows with the verifier count, so that the caller's rate
stays the same: 19 ms at 301 verifiers, which was not measured. A read pays half the spacing, one round trip, and the wait for the certificate of a
block that a third of the stake has voted for. The next certificate is long-polled from a sequencer during the round.

So the added p99 is at least the spacing plus a round trip. With the 3.8 ms round trip of the reference cluster, a target of 5 ms
cannot be met this way.

## Measurements

Local cluster of 31 verifiers and 4 sequencers on a virtual machine of 32 AMD EPYC cores, 1 million accounts, 25,000 transfers/s with default
batching, and `--reads-per-payment 3`, which is 49,300 reads/s. Variants alternate, 5 s each after a warm-up of 1 s. Cells are the reads' p50/p99
in ms. A star marks a run in which the hypervisor withheld more than one core.

| Path | Variant | Three runs | Payments' p99 |
| --- | --- | --- | --- |
| Rust client | No round | 3.3/10.5, 3.2/8.9, 3.1/8.6 | 30, 26, 26 |
| | Round | 4.8/10.5, 4.8/9.9, 4.9/11.0 | 32, 28, 31 |
| | Round, overlapped with the read | 4.6/9.7, 4.5/9.0, 4.6/9.6 | 26, 24, 27 |
| | **Round, one node for each height** | 4.6/9.5, 4.7/9.6, 4.8/10.2 | 22, 26, 24 |
| Gateway, 4 threads | No round | 8.8/80*, 4.0/10.0, 4.0/9.1 | 166*, 24, 28 |
| | Round | 317/416*, 8.0/21.5, 8.3/17.0 | 142*, 30, 27 |
| | Overlapped | 23/98*, 9.0/23.6, 9.1/23.6 | 82*, 30, 32 |
| | One node for each height | 16/93*, 8.1/19.1, 8.0/17.5 | 80*, 27, 28 |
| | Asking one quorum, and the rest after 5 ms | 9.3/26.9, 8.5/17.4, 9.2/17.4 | 33, 26, 29 |
| | A round every 4 ms | 9.2/19.3, 9.8/24.4*, 12/66* | 31, 53*, 79* |
| Gateway, **8 threads** | No round | 4.3/10.9, 4.4/10.5*, 7.3/21* | 28, 36*, 70* |
| | Round | 7.0/14.7, 7.1/15.7, 9.9/28* | 30, 43, 68* |
| | A round every 4 ms | 8.0/15.9, 7.9/15.4, 10/34* | 33, 34, 75* |

Commit ef6eb5f holds the three variants.

- **The round itself is cheap.** The Rust client had its quorum after 0.6 ms at the median and its certificate after 1.0 ms. Most of the
  rest is the wait for the next round.
- **The gateway was the surprise.** With four threads its rounds had a p99 of 11 to 13 ms until the quorum, against 5 with eight. It was
  nearly saturated by HTTP, and each reply queued behind requests. A local cluster's gateway now gets a quarter of the cores.
- **Overlapping** was expected to win. But about whenever a block is in flight, the read is repeated, so p99 keeps both round trips and
  the proofs are made twice. It gained 0.3 ms for the Rust client and lost 1 ms at the gateway. It may win on an idle log across sites, which was not measured.
- **One quorum** saved 4% of the packets, not a third of the round's: the slowest of 21 often missed the hedge. The median was 0.7 ms worse.
- **The lock instead of the sent `Commit`** (commit 1c516a5) leads by one disk sync, which reads then wait for. The one comparison ran on a
  starved host and shows no gain: p99 of 62, 34 and 28 ms for the lock, and 124, 38 and 40 ms. The sent vote is kept by reasoning, for slow disks.

Commit f3d2dac adopted one node for each height, and let the spacing grow to half of the last quorum's delay, to relieve a saturated gateway.
On a quiet host that only lengthened the tail, so it was removed:

| Gateway | Variant | Three runs | Payments' p99 |
| --- | --- | --- | --- |
| 8 threads | No round | 3.7/8.5, 3.9/8.7, 4.0/8.8 | 38, 26, 27 |
| | Growing spacing | 6.0/13.3, 6.2/14.5, 6.0/12.6 | 27, 26, 27 |
| | **Fixed spacing** | 5.9/11.8, 6.1/12.8, 6.0/12.6 | 24, 26, 25 |
| 4 threads | No round | 3.8/7.9, 4.0/8.1, 4.1/8.3 | 24, 25, 28 |
| | Growing spacing | 7.4/14.4, 8.1/15.6, 8.7/16.5 | 26, 27, 30 |

Two series compared f3d2dac with 1b032a2, which precedes fresh reads and some other changes. In the first, the hypervisor withheld 12 to 40 cores and gateway
reads took up to seconds with both. In the second, runs of 6 s, it withheld up to 1.3 cores, and the difference was much larger than above. The cause
was not isolated; each was the first load on a new cluster, and the old gateway had four threads.

| Path | Before | Payments' p99 | After | Payments' p99 |
| --- | --- | --- | --- | --- |
| Gateway | 3.3/8.0, 3.5/10.1, 3.4/9.0 | 26, 28, 25 | 7.8/20.7, 8.7/20.9*, 7.7/19.2 | 45, 46*, 48 |
| Rust client | 4.6/22* (7 cores withheld), 2.6/6.1, 2.6/6.9 | 92*, 26, 32 | 4.9/11.4*, 4.9/11.6, 5.0/17.2* | 31*, 30, 49* |

## On separate machines

The reference cluster with `--real-traffic` at 25,000/s from four load hosts of 4 cores, each of which runs its own rounds. One run of 16 s for each row,
in this order. The hypervisor withheld up to 22% of single machines, so only the larger differences count.

| Variant | Payments p50/p99 ms | Reads p50/p99 ms | A load host's tunnel, % of a core |
| --- | --- | --- | --- |
| Every verifier, every 2 ms or half the last quorum's delay | 37/75 | 17/50 | 44 to 53 |
| Every verifier, every 8 ms | 38/63 | 18/38 | 32 to 39 |
| Release 0.1.0, whose reads are not fresh | 28/72 | 3.6/8.0 | 25 to 32 |
| **A quorum and a tenth of the stake, highest stakes first, every 4 ms** | 32/65 | 14/34 | 32 to 47 |
| The same every 8 ms | 32/61 | 16/37 | 29 to 40 |
| No reads | 29/45 | | 18 to 29 |

Where a packet costs something, the rounds slow payments, and asking fewer verifiers wins. It had lost on one machine, where it had no margin and
hedged after 5 ms. With stakes of 1 to 3 it asks 19 of 31. The product uses 3 ms, between the two measured spacings. A read takes three exchanges
in a row there (the round, the certificate, the balance), so it misses the aim of 5 ms more at p99 by about 20 ms.

Not solved: each process runs its own rounds. Hundreds of backends that each read through the Rust client, without a gateway and without `min_height`,
would send the verifiers about 20 requests for each read.

## Balances above a node's head

A query named an executed block by its hash, on the theory that clients learn hashes only with certificates. A sequencer or a verifier
knows them earlier, so the query now carries the certificate, and the node checks it once. That is 1.4 kB and 0.4 ms, and why one
node serves each height. Checking a sample of the signatures was rejected: a caller can retry until the sample misses its forgeries.

Lookups, blocks, manifests and history were read for the same fault, and stop at the published head. `PartlyLogged`, `AlreadyLogged` and divergence reports
still depend on blocks that are not final. They state no outcome or balance, and clients confirm them with a lookup.

## Detecting a restored log

A stream compares each parent hash. A gateway sees only some headers, so it cannot. Three checks cover it:

| Case | Check |
| --- | --- |
| The new log is shorter | A quorum reports less than a verified height, which one log never does. |
| It has a new block at a lower height | That block's timestamp is later than the verified one's. |
| It overtook the old log while the process was idle | A restore closes every connection, so each new one is asked for the verified header first. |

Exiting instead of answering 503 was rejected: a supervisor would restart the gateway onto the new log, and nobody would reconcile.
