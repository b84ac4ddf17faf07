# Credits and the window

## Problem

Release 4fc387a had no bound on the work in flight. Above its capacity, sequencers refused what did not fit, clients sent it again, and
every handover moved all of it. On the reference cluster, 400 submitters that offered 1,200,000/s for 12 s sent 12.4 million transfers again
and got 560,000/s. [simulated-overload.md](simulated-overload.md) reproduces that.

## Decision

The sequencer grants credit, and everything else waits in the client, unsigned. The sum of the credits is 1.25 windows, and the window is what
the cluster finalizes in 120 ms. [docs/intake.md](../docs/intake.md) describes the result. This entry has what was tried on the way.

All runs below used 31 verifiers and 4 sequencers on virtual machines of 4 cores, and four load hosts. Each is one run unless several values are
given. The hosts withheld up to 2.7 cores of a machine, so only large differences mean anything. "Small" is the p99 of one more submitter of 500/s.

## The queue

| Version | Batched overload | Single signatures |
| --- | --- | --- |
| 4fc387a (4 million accounts) | 560,000/s, 12.4 million resent | 52,000/s |
| A fair queue by connection, credits of 1.5 windows, envelope weight 7, signatures checked on the receiving thread | 900,000/s, 1.8 million resent, small 6.7 s | 46,000/s, 283,000 resent |
| A queue by token, in order within it; credits of 1.25 windows, granted in bulk; weight 15; no check on arrival (other machines) | 1,081,000/s, small 436 ms | 125,000/s, none resent, small 268 ms |

A fair queue by connection looked like the obvious reading of "divide by token and then by connection", and was wrong. Credit cannot be taken
back, so the first clients of a burst hold too much. Fair queueing then makes exactly their envelopes wait for seconds, and their retry timers fire.
In arrival order every envelope waits about one window. The credits alone divide a token's share.

Arrival order makes a small submitter wait behind the whole window. So an envelope of a client without a backlog overtakes the others, in the
queue and at the leader. With 40 million accounts, small fell from 703 ms to between 200 and 300 ms in calm periods.

Credit that returned in the size of each receipt made every grant a small envelope and a packet. Grants now wait until they are worth a packet.

## The window

| Rule | Result |
| --- | --- |
| Little's law on each stream's own latency, towards the mean idle latency and 80 ms | 1,081,000/s and small 436 ms. With 40 ms: 889,000/s and 255 ms. |
| The same, against liars in the simulator | Three stalling leaders shrank the window to its minimum, and payments waited 31 s. |
| Reset the window to its maximum when a starved origin starts to lead | That fixed the liars. But four largest windows take over 500 ms on slow machines, which counts as starved, so an honest overload stayed there: 531,000/s, 0.38 resent for each final transfer, two views a second. |
| Shrink only by the time in the origin's own terms | No reset is needed. Windows still stayed near the maximum: a stream that was briefly empty measured the other streams' queues as its idle latency. |
| The lowest latency in place of the mean | The windows drifted apart, to 6,000 and 70,000. Streams share the blocks in flight, so the one with the lowest target shrinks and gains nothing. It then reported a deficit, and every term was short. |
| One fixed target of 120 ms, and at least an equal share of what all streams finalized | 686,000/s, 0.07 resent, on the machines of the 531,000. Windows stay between 26,000 and 72,000. |
| Three times the stream's lowest latency, up to 300 ms, because a fixed target closed the window across distant sites | A cluster that starts in an overload never sees a low latency: 764,000/s with 0.44 resent, and the largest windows again. |
| Five times the lowest latency of the sequencer's own blocks, from 120 to 300 ms (chosen) | An idle cluster cuts blocks too, so this is known before any load arrives. [docs/performance.md](../docs/performance.md) has the figures. |

The reset was a second mechanism that corrected the first. The cause was that the window trusted latencies which a liar controls.

Targets on one set of machines, 25 s at 1,600,000/s:

| Target | Final/s | Small, ms |
| --- | --- | --- |
| 120 ms | 669,000; 792,000 | 738; 717 |
| 100 ms, with blocks of 20,000 | 649,000 | 840 |
| 80 ms | 628,000; 603,000 | 359; 782 |

The tail does not follow the target. It comes from periods in which one sequencer's machine could not execute as fast as the verifiers, so
120 ms stays. In the seconds between those periods small was 200 to 300 ms. A median of about 170 ms is the pipeline itself with blocks of 30,000: a wait
for room in the window, the next cut, 25 ms of building and 55 ms to finality.

## A sequencer that trails the log

An origin sends a receipt only after it has executed the block. One that took 18.8 s of 25 s for execution sent late receipts, reported its own
lag, and then wasted its turns. It now asks its clients to go elsewhere once it is 200 ms behind, where the limit was 32 blocks. The gain was
not separable from the machines' noise. Giving such a sequencer fewer turns is the real fix, and is not built.

## The healthy tail

The first complete intake had a p99 of 70 and 69 ms at 25,000/s of real traffic, against 49 and 48 for 4fc387a. Two causes were found.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| The leader verified every signature while it built the block. | It verifies up to 2,048 for each block on arrival. An unbounded check on arrival had halved the rate in overload. | Building takes 1.4 ms instead of 2.7 (4fc387a: 1.0). |
| A payroll burst waited a whole receipt for more credit. | A grant is sent at once when half of the credit is spent, and grows fourfold with a backlog. | Not separable from the machines' noise. |

With both changes, six alternating runs had a p99 of 98, 64, 58, 44, 36 and 101 ms, against 66, 48, 53, 32, 54 and 118 for 4fc387a. The tail follows the leader:
in one run it was 35 to 45 ms in the terms of two sequencers, and 55 to 90 ms in those of the two whose hosts withheld a third of a core. Two settings that
save the leader packets were tried in the last three rounds, and neither differs from the default beyond the noise.

| Setting | p99, ms | TCP segments that a sequencer's machine sends a second, with its tunnel's |
| --- | --- | --- |
| Default | 44, 36, 101 | 38,600 |
| A batch every 2.5 ms | 41, 77, 84 | 37,200 |
| Blocks 11 ms apart instead of 7.75 | 35, 93, 87 | 35,100 |
| 4fc387a | 32, 54, 118 | 37,200 |

A sequencer's own sockets sent only 8,000 of those segments, but 15 MB/s to its peers, averaged over a rotation. The tunnel splits those bytes into the other 29,000.
So the leader's cost is the bytes of its proposals more than their count, and a faster leader or a smaller proposal is the next thing to try.

## A latency above the target without a queue

Seed 13069696 has terms of 200 ms, hops of up to 30 ms and syncs of up to 20 ms, so nearly empty blocks take over 300 ms. The one live sequencer's window stayed at its minimum,
each client got credit for about one operation in a round trip, and a payment waited over 5 s at a fortieth of the capacity.

| Option | Why |
| --- | --- |
| Raise the target with the block latency | The lowest block latency was only about a third of the envelopes', and a higher multiple lets an overload hold more. |
| Let an idle connection send 45 operations without credit | With 400 clients that queues four windows at the origin, whose retry timers would fire. |
| Share the minimum among the busy streams (chosen) | The minimum was derived for four streams on two cores, so one stream may use all of it. Four busy streams behave as before. |
