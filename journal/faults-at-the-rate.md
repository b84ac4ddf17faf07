# Faults at 250,000 transfers/s

With a third of the stake killed for 4 s, p99 was 1.3 to 1.7 s while they were down, and 5.6 s after their restart. [national-rail.md](national-rail.md) has the load, the machines and the final table.
Times are in ms. Every run here is a single one on virtual machines of Zen 4, with each node's metrics sampled once a second.

## While the nodes are down

The first guesses were relays through dead verifiers, and the serving of catch-up. Neither is the cause: half of a site's shards suffice, and a block reached the median verifier after 24 (killed) and 25 (paused) instead of 20.

**The quorum needs nearly every remaining verifier, so the slowest machine sets the rate.** Of 351 remaining stake it needs 331. In each series two or three hosts withheld about 2 of a verifier's 4 cores, and this load needs 2.3 to 2.6.
Such a verifier is 100 to 470 behind even without a fault, which the others hide. The clients then wait for credit, their envelopes grow, and the load fits again at a p99 of 500 to 700.

**From there the cluster could fall into a second stable state**, with a p50 of 940 and a slowest payment of 10 to 15 s, while the nodes were three quarters idle:

1. The windows were at their largest, so the oldest envelope passed 400. Its report shortened the term.
2. Handovers took half of the time and counted as latency, so the windows shrank from 90,000 to 15,000.
3. The clients' envelopes grew from 3.4 to 60 transfers, which divides a transfer's weight by four. The whole load then weighed less than four streams' promised rate, so every origin with a backlog reported a deficit, even at a wait of 100.

"End a long term only when a third of the stake asks at one time" made that state rarer. It appeared in one of the next 10 runs with a third down, which had a necessary verifier pinned to one core, and then in two of the three final ones. **It is not solved.**

### Options

A simulation of this load at a thirty-second of its size reproduces that state. It has four verifiers, of which one is killed and another takes 185 or 200% of the processor time and stalls for a fifth of the time.
Its submitters share no connections, so its latencies are too high. The commit "Try lower targets and fewer reports while the quorum needs a slow verifier" (b6be300e) holds it, with the last two rows' options as environment variables.

| Option | Views in 14 s, at 200% with three seeds | Sent again | Kept |
| --- | --- | --- | --- |
| None | 22 (15 s), 19, 19 | 0.61, 0.73, 0.70 | |
| Verifiers attest 12 full blocks of a short term instead of 3 | 17 | 0.60 | No |
| A wait counts less what the stream gains on the promised rate | 17 | 0.67 | Yes |
| A target latency of 200 instead of 300, in own terms only | 16 | 0.51 | |
| Require half of the rate that the last own term had | 16 | 0.57 | No |
| The last three together, with that target in all terms | 3 | 0.29 | |
| The same, and samples that span a handover shrink no window | 7 | 0.38 | No |
| The same, and windows shrink twice as fast | 3 | 0.35 | No |
| The wait's rule, and no deficit counts for 10 s after an own term that ended with a deficit and a queue | 8, 10 | 0.54, 0.68 | At first |
| **The same with a target of 200 in all terms** | 6, 2 | 0.38, 0.27 | With 220, and without the deficit's rule |

No option helps alone, because each of the three steps above can start or keep the state. The measured rate of the own term was dropped, because liars can lower it with a hidden chain, and would then have
to serve less. Its replacement applied only when the honest term had not cleared its backlog, which the 5 s bound assumes anyway (ce4b3d7e, "Report no lag that shorter terms cannot reduce").
That one is removed too: in an overload whose ids expire, 5 of 24 seeds fell below the test's 3,000 receipts with it, and none of 24 without it. The two options that remain halved the resends at 160%, and did not end the short terms at 220%. The target is 220 because envelopes across sites reach that without a queue.

**On separate machines no gain was measurable**, since the state did not appear in those runs, and the hosts' noise exceeded any other difference. With a third paused and a necessary verifier on two cores, p99 was 446 without the first three options and
453 with them; on one core 677 and 718. After 5 s at twice the rate it was 464 and 364, and back within 1 s in both. A higher limit on the client's linger did nothing, because the linger's baseline followed the queue.

## When the nodes return

| Cause | Evidence | Change |
| --- | --- | --- |
| Each restarted verifier ended a term at once, although it could not vote for seconds. | Three handovers in 2 s while five verifiers replayed, and a p99 of 930 | It times out of its fence once it is within 64 blocks. That handover also serves those that still replay. |
| A returning sequencer reported envelopes that had long been final, and then held its turn while it was 10 s behind. | After a site's partition: half the rate for 1 s, and a p99 of 1,270 for 3 s | After its own outage it neither reports nor leads until it has caught up. This replaces the rule for pauses. |
| After a partition, verifiers timed out because another sequencer's connection opened before the leader's. | Two terms ended by timeouts within 450 of the healing | A verifier that is far behind only joins the timeouts of others, or waits for its progress timer. |
| Sixteen repairs in a second turned off the relays by site for 60 s. One node that misses its shards asks for 120. | The leader's egress fell from 88 to 40 MB/s when a site restarted, and stayed there until the next term. Repairs were not counted directly. | A verifier names no site while it catches up, so it relays nothing and its repairs do not count. |
| Replay asked all peers in turn, also those that the quorum waited for. | While nine nodes replayed, the slowest necessary verifiers took 25 to 40 for a block instead of 10 to 14. | A verifier that needs over 20 refuses three in four ranges. |

With the first two changes, the long terms and the first form of the options above, a site's restart cost one handover instead of about ten, and its return from a partition had a p99 of 690 instead of 1,290. The last three were measured only together, in the final table.

Two ways to limit serving were not built. A lower rate on every server moves the same bytes, and prolongs the time in which the quorum needs its slowest members. A lower priority for the serving thread would not reach the
cost, which is mostly in TLS and the kernel, and that thread holds the ledger's lock while it reads a chunk. So state sync and backfill keep their fixed limits of 40 MB/s and half a core.

## Fewer blocks

With `min_block_spacing` at 14 instead of the derived 8, a verifier's machine used 1.89 cores instead of 2.27 and 2.25, and handled 30% fewer packets. The median was 106 against 105 and 102.
That is capacity which the slowest verifier lacks, so heavy blocks are now cut two sevenths of a round apart. Light loads and single sites keep their spacing.
