# CPU for each transfer

## Problem and method

The local cluster missed 600,000/s, its p99 at 300,000/s was several times its p50, and the reference cluster missed
1,000,000/s. Separate microbenchmarks had put a verifier's floor at about 650 ns a transfer.

Profiles are `perf record -a -e cpu-clock` of 5 or 6 verifiers on a 32-core Zen 5 virtual machine, at load averages of 20 to 75
from other work. One binary varied by 1.5 times between runs. So each comparison ran **both binaries in one cluster**, on three
verifiers each, with the same blocks at the same time. Unchanged functions then agree within about 5 to 10%. Each is one run of
8 s. The 35-node runs are `scripts/benchmark` on an idle 32-core virtual machine of an older generation (AVX2 only), with
`/proc/stat`, `/proc/diskstats` and `/proc/vmstat` sampled each second.

`perf record -p` misled at first: it charged 110 ns a transfer to context switches in the compute pool, which a system-wide
profile does not show.

## The limit at 600,000/s was a feedback loop in sealing

For three seconds the cluster carried 600,000/s at a p50 of 72 ms. Then it began to **read** 400 to 750 MB/s from the disk,
and p50 doubled. The sealer took blocks from a cache of decoded blocks, which holds 0.3 s at that rate. One segment commit
takes longer. From then on it read each block from the journal and hashed it again, so it could not catch up.

Blocks now wait for the sealer in their compact encoding, up to 128 MiB. The queue is empty while sealing keeps up. When full it
refuses new blocks: evicting the oldest would remove exactly the one that is needed next.

| 35 nodes, 600,000/s | Disk reads, MB/s | Cores for sealing | p50 of a second, ms |
| --- | --- | --- | --- |
| Before, seconds 4 to 20 | 360 to 760 | 6.6 | 111 to 185 |
| After, seconds 4 to 14, on another host and with most changes below | 0 to 1 | 4.7 | 56 to 82 |

## The tail at 300,000/s

The p99 of an ordinary second is 35 to 45 ms. Four things raise it. Before the changes, one run each:

| Cause | Evidence | p99 of those seconds, ms |
| --- | --- | --- |
| The payroll burst, 2% of all transfers, at twice the rate | Every fifth second, also on tmpfs and without handovers | 72 to 139 |
| The first second, in which each node faults in about 70 MB | 600,000 to 700,000 page faults, against 100,000 later | 59 to 87 |
| Memory that the virtual machine has never touched | The first run on a new machine had 6 to 9 cores of system time instead of 3, and a p99 of 149 ms instead of 85 | 114 to 209 |
| All nodes writing a 14 MB id index at once | Disk writes of 0.9 to 1.0 GB/s instead of 0.6 | 70 to 111 |

So the p99 of a run is about the median latency at twice the rate. Handovers are not the cause (93 ms with terms of 60 s), and
neither are syncs (85 ms on tmpfs). Each node now draws its own segment size, from 40 to 64 MiB, and no second writes more than
0.85 GB/s. Cutting smaller blocks during the burst (`backlog_operations` of 6,000 or 8,192) was a tie: 69 to 90 ms in those
seconds, against 75 to 83.

## What each change gains by itself

Nanoseconds a transfer, before and after.

| Change | Measure | Before | After | Verdict |
| --- | --- | --- | --- | --- |
| No match search in columns without long runs | zstd | 102 | 80 | Kept. Sparse columns are also 5% smaller. |
| Decode an operation from a fixed window, without branches on its lengths | Decoding | 23 | 17 | Kept |
| The executor hashes the tree with the pool, instead of sleeping | Tree, wall time, 4 threads, 10 million accounts | 80 | 56 | Kept |
| The pool shares the index lookups | Ids, lookups and rules, wall time, 4 threads, 40 million accounts | 222 | 148 | Kept. A tie on one thread. |
| Seal from the compact encoding; transpose in registers, into sequential tiles | Sealing without zstd and the kernel | 77 | 80 | A tie. Kept for the queue. |
| Gather 8 columns in each pass over the tiles | Gathering | 18 | 14 | Kept |
| Prefetch the next batch of operations | Lookups and ids | 76 | 78 | Removed |
| Prefetch ids before the accounts | The same, 40 million accounts | 170 | 174 | Removed |
| Prefetch the written bits while draining | Write set | 42 | 42 | Removed |
| Hash entry leaves in batches of 128 | Encoding leaves | 6 | 9 | Removed |

The two wall times are medians of 3 or 4 runs of `ledger_benchmark` with blocks of 16,000.

Three changes were not measured by themselves:

- A sequencer hashes the body and the entry tree on the pool, beside the state tree. That is 50 to 90 ns of its serial path.
- The erasure encoder keeps its memory.
- Journal files are not pre-zeroed while writes are large. The writer outruns the zeroing then, which took up to 210 MB/s of a
  shared disk.

Wrong guesses:

- **That sealing was slow because it read cold 64-byte operations twice, and transposed them badly.** The transposition fell
  to 4 ns, and the time moved to the next access of the frame's buffer. The cost is the cache misses of a low-priority thread.
- **That earlier prefetches would hide the lookups.** Nearly all samples are on the prefetch instructions themselves. That
  fits address translation under nested paging, which only more threads overlap.
- **That shortcuts for constant and random columns would pay.** zstd takes 0.2 to 0.6 ns a byte for those, and 2 to 3.5 for
  sparse ones. They were not built.

## Result on 35 nodes

Seven alternating runs of 20 s each, on two idle machines: `scripts/benchmark 300000 600000`. "After" also has the other
commits up to 22f4965 (6e433aa in three runs). Cells are the median, with the worst run in brackets.

| Measure, ms | 94b8f00 | After |
| --- | --- | --- |
| p99 at 300,000/s | 106 (161) | **66 (71)** |
| p50 at 600,000/s | 100 (123) | **66 (69)** |
| p99 at 600,000/s | **240 (375)** | 407 (731) |

The old version always ran first on a new machine, which gave its two worst runs at 300,000/s. Without them its median is 87 ms.

**The p99 at 600,000/s got worse, and the aim is missed.** Runs of 27 s show why. With either version, the disk falls from 1.25
to about 0.6 GB/s once a run has written 21 to 23 GB, probably because the host's write cache is full.

| Run of 27 s | p99 of a second before the disk slows, ms | The disk slows in second | Written by then, GB |
| --- | --- | --- | --- |
| 94b8f00, on a new machine | 152 to 1,909 | 20 | 22.2 |
| After | 71 to 191 | 19 | 22.2 |
| 94b8f00 | 74 to 247 | 18 | 21.2 |

The new version's sealer keeps up, so it always reaches that volume before the end of a 20 s run. The old one often lags, and
likely ends first by leaving segments unwritten. Neither sustains 600,000/s on this disk. Postponing sealing would improve the
20 s figure and nothing else, so it was not done. Only fewer bytes for each transfer would raise the limit.

## The remaining distance

Nanoseconds a transfer at 800,000/s, with 5 verifiers, stripes, 4 worker threads, and about 570 transfers an envelope. One run
each, at a load average of 25.

| Stage | Floor, 40M | Verifier, 1M | Verifier, 40M | Leading sequencer, 40M |
| --- | --- | --- | --- | --- |
| Lookups and rules | 85 | 130 | 171 | 160 |
| Ids | 12 | 57 | 54 | 62 |
| Write set, state tree and, when building, the block's hashes | 505 | 128 | 254 | 290 |
| Decoding and hashing a received block | 12 | 61 | 57 | 9 |
| Peer connections: TCP, TLS, shards and relaying | 42 | 173 | 165 | 114 |
| **Stages that the floor counts** | **656** | **549** | **701** | **635** |
| Sealing | | 236 | 226 | 221 |
| Copies, page faults and wake-ups in execution | | 96 | 95 | 178 |
| Consensus thread, with receipts | | 82 | 75 | 181 |
| Journal | | 62 | 58 | 23 |
| Signatures | | 39 | 41 | 36 |
| Client connections | | | | 307 |
| Snapshots | | 10 | 2 | 2 |
| **Total** | | **1,078** | **1,202** | **1,576** |

The stages that the floor counts are at the floor: the tree is cheaper in large blocks of skewed traffic, and the rest is
more expensive. The distance is work that the floor left out.

- **Sealing** is the largest part. A third is zstd, and the rest is spread over decoding, the id index, copies and the kernel.
- **Client connections** are mostly kernel time for each envelope, so they shrink as envelopes grow.
- **A snapshot in progress** adds 126 ns at 40 million accounts, and 32 ns on the executor for its pin. At 1,000,000/s one is
  always in progress. Spacing them would lengthen a restart and leave the peak as it is.
- **The shared disk** limits the local cluster before its cores do. A transfer costs about 60 bytes on each node, so 600,000/s
  is 1.3 GB/s. At 700,000/s offered, the disk wrote 1.3 to 1.5 GB/s, a sync took 21 ms, and fewer than 25 cores were busy. The
  disk sustains that rate only for about 22 GB.

Not built: writing a block to the journal while it executes. It would hide up to one sync, but it adds a third sync to each block
on the disk that is the limit, and it stores blocks that nobody has checked.
