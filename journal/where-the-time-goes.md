# Where the time goes

The question was how far the main job is from the hardware's limit, and what it waits for. Nothing was changed for speed.

## Method

The job has its full size: 31 verifiers with unequal stakes, 4 sequencers and 40 million accounts, with every check on.
**No cluster of machines was available. All nodes and the load shared one virtual machine** of 32 AMD EPYC cores without AVX-512 and 128 GiB,
so a "machine" below is one node's process, links are loopback, and there is one disk. The code is that of fa96976b.

```sh
cargo build --release --example block_traces --example measure_signatures && cargo build --release --package attestlog
attestlog generate accounts --count 40000000 --output accounts.csv
attestlog cluster up --dir D --accounts-file accounts.csv --stakes 20,12,8,6,5,4,4,3,3,3,2,2,2,2,2,2,2,2,2,2,1,1,1,1,1,1,1,1,1,1,2
scripts/time-profile D --real-traffic --rate 25000 --duration 30s --warmup 5s    # the main job, with 50,000 reads/s
scripts/time-profile D --clients 100 --rate 600000 --duration 14s --warmup 4s    # overload
```

The two loads ran alternately, three times each, on new clusters. A cell lists the three runs. No transfer stayed unresolved, no read failed,
and `audit --replay` passed each time. The nodes took 38 to 49 s to start, and the machine used 71 GiB, or 86 GiB in overload.

- A payment's parts are its [stages](../docs/stages.md), in groups. A stage is wall time, so it includes any wait for a core.
- A block's phases come from every verifier's traces of the last 1,024 blocks. They count from the proposal, and are means over the blocks.
  In overload, only 23 to 25 of the 31 verifiers recorded every phase of a block. The others are left out, so that tail is understated.
- The rate leaves out the transfers of the warm-up, although their backlog takes counted time. So it understates the overload's rate.
- Processor time and the wait for a core come from `/proc`, for every thread.

## The table

Times are in ms.

| | Main job, 25,000/s | Overload, 600,000/s offered |
| --- | --- | --- |
| **Result** | | |
| Final transfers/s (transfers a signature) | 24,976; 24,969; 24,980 (3.1) | 225,000; 328,000; 310,000 (201 to 234) |
| Typical payment, p50 | 34, 34, 25 | 9,462; 5,394; 6,115 |
| Slowest 1%, p99 | 52, 54, 35 | 17,121; 8,864; 10,347 |
| Read, p50 / p99 | 10 / 25, 10 / 25, 8 / 18 | none |
| [The limit](#the-limits) | 2.7 ms a payment | 1,390,000/s |
| Distance from it | 9 to 13 times | 4 to 6 times |
| **A block's phases: 50% / 90% / last verifier** | | |
| Has the block | 2.1 / 4.4 / 6.5, 2.0 / 4.2 / 6.1, 1.2 / 2.5 / 4.1 | 22 / 39 / 52, 23 / 43 / 53, 22 / 40 / 50 |
| Has executed it | 6.1 / 9.2 / 11.3, 5.8 / 8.7 / 10.8, 4.1 / 6.2 / 7.7 | 92 / 125 / 138, 95 / 125 / 136, 87 / 118 / 130 |
| Has sent `Attest` | 8.5 / 11.6 / 17.4, 8.1 / 10.9 / 16.5, 5.8 / 7.6 / 11.2 | 138 / 178 / 198, 106 / 135 / 148, 99 / 129 / 144 |
| Has the lock | 11.9 / 13.3 / 15.1, 11.4 / 12.8 / 14.4, 8.4 / 9.4 / 10.4 | 175 / 179 / 181, 140 / 145 / 148, 134 / 139 / 142 |
| Has sent `Commit` | 14.7 / 17.2 / 19.7, 13.9 / 16.3 / 18.9, 10.7 / 12.5 / 14.3 | 214 / 225 / 231, 148 / 155 / 160, 143 / 150 / 156 |
| Has published it; no receipt waits for this | 34 / 39 / 42, 33 / 38 / 41, 29 / 35 / 37 | 240 / 244 / 246, 169 / 174 / 177, 165 / 169 / 172 |
| `Commit`, in the slowest 1% of the blocks | 22 / 25 / 27, 23 / 27 / 29, 14 / 16 / 18 | 509 / 528 / 538, 279 / 292 / 295, 304 / 312 / 320 |
| **Up to `Commit`: the first 90% (the last verifier)** | | |
| Waiting for the block | 2.4 (2.3), 2.3 (2.2), 1.4 (1.5) | 23 (23), 25 (24), 23 (23) |
| Computing | 4.1 (4.4), 3.9 (4.1), 3.0 (3.2) | 67 (70), 69 (72), 63 (68) |
| On disk, two syncs | 4.6 (6.6), 4.2 (6.2), 3.3 (4.8) | 87 (99), 17 (23), 18 (26) |
| Sending two votes | 0.6 (2.2), 0.5 (1.9), 0.5 (1.7) | 1.5 (2.9), 1.3 (3.1), 1.4 (3.4) |
| Waiting for the others' votes | 3.0 (4.4), 3.0 (4.4), 2.4 (3.1) | 35 (36), 36 (37), 36 (35) |
| Verifiers that were ever last; the largest share of one | 31, 31, 31; 9%, 9%, 10% | 31, 29, 31; 12%, 15%, 12% |
| **The typical payment (the slowest 1%)** | | |
| Sending: eight hops with their queues | 11.4 (16.6), 11.4 (19.4), 7.4 (11.0) | 74 (42), 78 (22), 97 (55) |
| Computing | 10.6 (15.2), 10.5 (16.4), 8.3 (11.0) | 181 (144), 173 (79), 143 (111) |
| On disk | 4.6 (5.4), 4.4 (5.3), 3.5 (3.6) | 67 (16), 18 (16), 25 (33) |
| Waiting for a block | 5.8 (14.1), 6.1 (13.2), 4.2 (9.7) | 124 (303), 69 (62), 56 (9) |
| Waiting in a sequencer's queue | 0.8 (1.6), 0.8 (1.6), 0.8 (1.3) | 111 (33), 68 (2), 45 (41) |
| Waiting in the client | 1.0 (2.1), 0.9 (2.3), 0.7 (1.2) | 8,993 (19,160); 4,974 (9,886); 5,734 (10,660) |
| **Cores, summed over the 35 nodes** | | |
| Computing: user time | 15.3, 15.3, 16.4 | 17.3, 24.0, 22.1 |
| In the kernel for the journal | 0.8, 0.7, 0.9 | 0.2, 0.2, 0.2 |
| In the kernel otherwise: sockets, wake-ups, other files | 3.4, 2.9, 3.0 | 5.0, 2.5, 2.7 |
| Runnable, but waiting for a core | 14.5, 14.4, 14.1 | 50, 63, 59 |
| The machine's idle share; waiting for the disk; taken by its host | 26, 27, 25%; 3, 3, 2%; 4, 4, 0% | 9, 6, 8%; 13, 5, 6%; 7, 1, 5% |

## The limits

Measured on the same machine, without load: a signature takes 21 µs, its check 45 µs alone, 20 µs in a batch of 21 and 13 µs in one of 1,024.
A sync takes 130 µs and a loopback message 10 µs.

**One payment** with a core for each node, and a block of its own, needs 2.7 ms:

| Step | ms |
| --- | --- |
| Five checks of a certificate of 21 signatures: the leader twice, a verifier, the origin and the client | 2.10 |
| Two syncs | 0.26 |
| Four signatures, and three single checks | 0.22 |
| Eight hops | 0.08 |

This leaves out that blocks of single payments would need far more than 32 cores. With the default spacing of 7.75 ms, a payment waits half of that,
and each verifier checks about 63 signatures for a block (1.4 ms). The limit is then 8 ms, and the distance 3 to 4 times.

**The rate** is limited by 35 nodes that each need [656 ns a transfer](cpu-per-transfer.md) on 32 cores. That figure comes from a faster processor, so the true limit here is lower.

## Why the last ones were last

- **No node is slower, has more work or failed.** Every verifier is last at times, and none in more than 10% of the blocks, or 15% in overload.
  The last one received and executed the block as fast as the others. It lost 3.4 to 5 ms in its syncs, in sending its votes and in getting the lock, each of which begins by waking a thread.
- **They wait for a core.** The nodes' threads wait for one three quarters as long as they run, although a quarter of the machine is idle.
  All 35 nodes get each block at the same moment. That a sync takes about 2 ms under load, against 0.13 ms alone, fits this too, but the wait for the shared disk was not separated from it.
- **The tail of the verifiers hardly matters.** It is about 2.5 ms at `Commit`, and a quorum does not wait for it.
- **The slowest payments** wait longer in every hop and for their block. The run in which the host took no cores was the fastest by over a quarter.
- **In overload the machine is busy.** A verifier spends 2.2 to 2.7 µs on a transfer, and the excess load waits in the clients, as designed. The first run also waited for the disk.

## What stands in the way

On one machine, the nodes compete for cores, so only less work for each node would help. A verifier uses half a core at 25,000/s with its share of the reads, of which the envelopes' signatures need 0.18.
On separate machines the picture differs: there, [network hops were over half of the latency](payment-trace.md#on-the-reference-cluster). More machines, other traffic and faults were not profiled here.
