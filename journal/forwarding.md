# Forwarding through standby sequencers

Release 0.2.0 replaced most of this design. Commit 4fc387a holds it, and [intake-streams.md](intake-streams.md) says why it went.

Unless a section says otherwise, figures are from 8 cores of a 32-core AMD EPYC machine that was shared with other load
(load average 35 to 80): 4 sequencers, 4 verifiers, 1 million accounts, and 10 s of
`attestlog bench --clients 500 --envelope-size 1 --unlinked` on loopback. Packet counts there are repeatable. Latencies are not.

## The problem

With a signature on each of 25,000 transfers/s from 500 submitters, p99 on the [reference cluster](reference-cluster.md) was
202 to 263 ms, against a target of 100. Each submitter sends 50 transfers/s, so nothing can be batched on a connection: the
leader receives a packet for each transfer and sends one for each receipt, and both are acknowledged. A machine there handles
about 60,000 packets/s, consensus needs 160 for each block, and votes queue behind the rest. Three standbys were idle.

## Options

Only the last was built.

| Option | Drawback |
| --- | --- |
| Batch in the client | At 50 transfers/s, halving the packets takes a linger of 20 ms or more. |
| Put gateways in front | More machines to run, and it does not help clients of the client port. |
| Verifiers take submissions | They learn of finality up to 6 ms late, and their CPU is on the critical path. |
| A standby keeps each envelope and retries it at every change of leader | The client needs the same retries anyway, because the standby may lie. |
| **A standby forwards once, keeps only the hash, and relays refusals** | At a handover, what was pooled goes back to the client and then directly to the new leader. Under 1% of transfers were refused in the runs with a paused or killed forwarder below. |

A standby already executes every block and gets each finality certificate at once, so it can write the receipt itself, and
nothing returns over the peer link for an envelope that succeeds.

The first sketch gave each client a fixed forwarder, which leaves the leader a quarter of the clients. A client instead leaves a
forwarder for as long as that one accepts. p99 is set by the forwarded transfers either way.

## What it gains

At 25,000/s with one long term, three alternating runs. Segments are TCP segments in both directions, from `ss`.

| | Direct | Forwarded |
| --- | --- | --- |
| Leader's segments/s | 38,900, 32,700, 41,200 | 3,600, 3,600, 3,700 |
| Leader's cores | 1.03, 0.87, 1.10 | 0.56, 0.56, 0.52 |
| Leader's voluntary context switches/s | 2,700, 1,700, 3,000 | 1,100, 1,100, 1,100 |
| A standby's segments/s | 1,300 to 1,500 | 12,000 to 13,900 |
| A standby's cores | 0.06 to 0.11 | 0.29 to 0.35 |
| p50 ms | 41, 127, 28 | 121, 135, 117 |
| p99 ms | 252, 335, 188 | 424, 428, 356 |

Latency was **worse** in these runs. On loopback a packet is cheap and the nodes share cores, so forwarding moves work without
removing any, and the cluster was close to its limit of about 30,000 signatures/s on the contended cores. Earlier forwarded
runs of the same binary had a p50 of 29 to 69 ms, and under the heaviest contention both versions fell behind, at a p50 above 1 s.
At 10,000/s the noise hides any difference:

| 10,000/s | Leader's segments/s | p50 ms | p99 ms |
| --- | --- | --- | --- |
| Before | 23,700, 21,700, 23,300 | 12, 20, 20 | 93, 50, 81 |
| Finality and receipts queued under one lock, no forwarding | 24,100, 21,200, 22,000 | 8, 21, 21 | 16, 52, 172 |
| Also forwarding | 6,600, 9,600, 9,200 | 22, 12, 13 | 225, 72, 31 |

The guess that a certificate and its receipt often left in two writes is not supported by the second row. The change stays
because it makes one write certain.

On separate 4-core machines, where packets are the limit, one run of 8 s with 1 million accounts and the 500 submitters on four
hosts gave **p50 46 ms and p99 73 ms** at 25,000/s. The leader built a block in 4 ms instead of 10 to 15. That run also
spread the load generator, whose single host had needed as many packets as the leader, so it does not separate the two changes.
With 40 million accounts and the same four hosts for both, three alternating runs gave a p99 of 90, 75 and 64 ms, against 161, 126
and 174 ms for `baseline`, which has no forwarding and also lacks the other changes. So spreading the generator explains some of the
fall from the earlier 202 to 263 ms.

## When the client gives up on a forwarder

Superseded by [client-paths.md](client-paths.md).

The first version had a fixed timeout of 250 ms, and sent an envelope directly after any refusal. On starved cores it collapsed:
once latency passed 250 ms every envelope was sent twice, and the leader had all the packets again when it could least afford
them. Two runs gave 22,500 and 16,800 final transfers/s of 25,000, with 207,000 and 527,000 resent. Direct submission also
collapsed in later runs under heavier contention, so the comparison is rough, but the feedback loop is real. That version was
replaced before it was committed.

- **The timeout is 200 ms plus twice the last latency, at most 800 ms.** The slow runs in the first table, with a p99 above
  350 ms, had no refusal and kept the leader at 3,700 segments/s. A liar could raise that timeout step by step, so a receipt
  that takes over 200 ms also changes the forwarder, which costs nothing.
- **`Overloaded` is retried through the next forwarder**, under the same window as a direct retry. After 1 s the envelope goes
  directly, so even three lying standbys cannot censor it.
- **The window grew too fast for envelopes of one transfer**, because a quarter was rounded up to 1. It is now fractional.
- **A forwarder that timed out is used again when it sends any message**, and only as the last choice. A timer would make clients
  retry a paused forwarder periodically, and a ban would send everybody to the leader after a cluster-wide stall.

The middle two together, at 80,000/s offered (one run each): 28,000 final transfers/s with 176,000 refusals, against 30,900 with
906,000 before.

Faults at 10,000/s with the default term, three runs:

| Fault | Longest gap ms | p99 ms | Max ms |
| --- | --- | --- | --- |
| Leader killed | 34, 73, 104 | 56, 153, 169 | 171, 213, 221 |
| Leader paused | 572, 482, 467 | 889, 579, 584 | 955, 720, 705 |
| A forwarder killed | 124, 37, 42 | 93, 63, 79 | 144, 102, 151 |
| A forwarder paused | 109, 38, 55 | 277, 266, 285 | 692, 359, 376 |

## A faulty standby

It names the connection of each envelope, so it can invent connections to gain shares of the fair queue. The first design
took its ids modulo 1,024 and gave forwarded envelopes only half of the pool's reserve. That was wrong: direct clients were
admitted but not served. A new queue starts at the current virtual time, so 1,024 queues of one envelope fill every block of
32,768 operations. In a scaled-down test, two honest clients got 1 of a block's 64 envelopes instead of all their 32, and the
standby can do that in every other sequencer's term. The queue now has two levels: one share for each standby and one for the
direct connections. A standby could also queue a client's envelope behind its own, and the direct copy then only waited for
it. The direct copy now moves the envelope. A standby can still send
forged envelopes, as any `relay` token can. It is not banned for that, because an honest standby forwards them too: signatures
are checked only by the leader, in one batch.

## What remains

Verification now runs [before the builder](staged-builder.md), and a standby [keeps envelopes over a handover](overload.md#handovers-at-25000s). Before that:

`perf` on the leader at 25,000/s: the executor is half of its CPU, most of that curve arithmetic (decompressing each signature's
point alone is 16% of the total), decoding and pooling a quarter, and the kernel about 15%. No lock is among the top symbols.
Verifying on arrival would take about 10 µs for each envelope off the build, but gives up answering replays unverified
([node-threads.md](node-threads.md)), and was not tried. The generator uses 1.7 to 2.2 cores for 500 clients, about a quarter of that for
curve arithmetic. Its 40,000 segments/s matter more: on the reference cluster it needs several hosts.
