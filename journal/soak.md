# A soak of one hour

## Problem

An hour at 25,000 transfers/s under random faults must keep memory and file descriptors flat, and its record must pass the
checker. Three things were in the way. A soak of 5 minutes had [failed](fault-harness.md#soak) on the memory of a wiped
observer. The checker needed about 30 µs a transfer, or 45 minutes. And nine logs and a plain record come to 60 GB, with 45 free.

Every figure is from single runs on 8 cores of a 32-core machine whose other cores and disk were busy.

## Memory after a catch-up

One verifier, one sequencer and one observer, 1 million accounts, 25,000/s. The observer is wiped after 145 s. Resident MiB:
the mean of the minute before, the peak, and the mean of the last minute, which begins 50 s after the wipe.

| Build | Observer | The serving verifier |
| --- | --- | --- |
| Before | 232, 444, 355 | 198, 302, 279 |
| Caches limited in entries, and a backfill that holds encoded blocks | 230, 345, 286 | 200, 269, 241 |
| Also the id window encoded, on a later commit | 230, 329, 304 | 219, 264, 239 |
| The same with a purge delay of 100 ms on every node | 190, 241, 228 | 179, 216, 206 |
| **The same with a purge delay of 1 s on observers** | 197, 288, 237 | 208, 248, 236 |

The observer's step fell from 123 to 40 MiB, and its peak from 444 to 288. The two changes of the second row were not measured apart.

- **Caches.** Sealed data had 96 MiB of caches. Its readers are scans (a restart, a backfill, the history index, an export),
  which need one frame at a time, and lookups of random ids, which no cache of that size helps. So a scan filled them for
  nothing. They now also stop at 32 frames. Smaller limits in bytes were rejected, because one large block would no longer fit.
  Expiry by time was rejected, because it leaves the peak.
- **Pending imports.** A download held 24 MiB of blocks decoded. Smaller imports would have multiplied the files of a large
  backfill. The first fix decoded each block twice; since the segment writer takes encoded blocks, it does not.
- **The purge delay.** The allocator kept freed memory for 30 s, which only sequencers need. The earlier study gave it 40 MB and
  left it. It matters most during a backfill: with 30 million transfers the observer peaked at 503 MiB with 30 s, and 398 with
  1 s. Other roles keep 30 s, because receipts wait for them and the cost in latency was not measured.

The remaining 30 to 40 MiB are about 10 of caches, and allocator pages whose owner was not determined.

## Descriptors grew with the log

A trial of 10 minutes passed `resources`, but the observer went from 70 to 95 descriptors and the sequencers from 86 to 108.
Every segment that a node had read stayed open, up to 128. That is bounded, but an hour would probably have failed. The limit is now 32.

## Changes to the test

| Change | Why |
| --- | --- |
| A wipe that would leave fewer than two whole logs becomes a kill. | Rounds wait until a node votes, but at the end a backfill takes 3 minutes and some node is wiped every 30 s. At minute 49, seven of the nine nodes were backfilling at once. No system survives the loss of every copy, so the operations guide now says to wait. It applied once in 104 wipes. |
| `collect` reads each segment with a flipped bit through its node: blocks and id index. | The trial failed `audit` on a flipped page of an id index. Only a lookup or the scrubber reads those, and the scrubber needs an hour for this log. `collect` already made nodes read their blocks for the same reason. The final audit is unchanged. |
| An old disk links its segments. | Copying them would pause a node for seconds and take up to 14 GB. |
| `--compress` | The history and the log shrink from about 23 GB to 5.6. |

Retention was rejected: the record needs the whole log, and ids of the first minute could not be sent again at the end.

## The checker

The passes that need no result of each other now run in separate processes: balances and ledger rules, the rules for ids, the
receipts (by ranges of rows), and the claims against the log. No check was dropped. On the trial's 15 million transfers, the old
and the new checker printed the same counts and the same one violation.

| Version, on the trial's record | Time |
| --- | --- |
| One process | About 6 minutes |
| The ledger and the receipts in other processes | 185 s |
| Without the garbage collector | 148 s |
| The rules for ids apart | 169 s, at a lower priority than the soak on the same cores, which hides any gain |

A fast path for groups of one transfer gained nothing. Splitting the ledger pass by height, with each range starting from the
claimed results of the earlier ones, would scale further. It was rejected, because the model would no longer be one replay
that a reader can check at a glance.

The hour took **17 minutes and at most 4.9 GB** in samples 28 s apart, which misses the aim of 12 minutes. The claims pass is the limit: it waits 3.5
minutes for the receipts and then runs alone. Splitting it by position would leave the ledger pass, at 12.2 minutes; the ids took 6.4.
Memory still grows with the record, by 8 bytes a transfer and the indexed replies.

## Result

Commit `6d25ca5`, seed 1: 4 verifiers, 4 sequencers, an observer and a gateway, 1 million accounts, 25,000/s for 3,600 s with 5.3
transfers an envelope, and no retention. It has the changes of the second row above, but not the encoded id window or the observer's purge delay.
**Every check passed**, on 90,092,165 entries in 431,096 blocks, 1,229,345 reads and ten audits. No transfer stayed unresolved.

Faults run for the first 54 minutes. There were 310 rounds, 48 of which killed every process: 1,840 SIGKILLs, 101 SIGTERMs, 369 pauses
(131 of them to copy a disk), 103 wipes, 131 old disks and 430 flipped bits. The longest gap in receipts was 583 ms outside the total
restarts and 12.5 s with them. Latency was 22 ms at the median, and 8.4 s at p99 because of those restarts.

| Role | Resident MB: second quarter, last quarter, maximum | Descriptors |
| --- | --- | --- |
| Verifiers | 450, 462, 588 | 83, 87, 91 |
| Sequencers | 411, 432, 501 | 104, 105, 112 |
| Observer | 527, 551, 741 | 94, 97, 106 |
| Gateway | 28, 26, 35 | 30, 30, 32 |

The quarters are upper deciles. The observer's maximum came during a backfill. `collect` took 8.5 minutes, the nodes 31 GB and the record 10 GB.

Two shorter runs used commit `b83d8d2`, which has every change above. Both passed every check. The hour was not repeated on it.

| Run | Resident MB of verifiers | Sequencers | Observer |
| --- | --- | --- | --- |
| 300 s of random faults, 5 verifiers, seed 1 | 319, 410, 431 | 288, 368, 382 | 274, 311, 330 |
| 480 s without faults, 4 verifiers | 352, 350, 356 | 299, 321, 325 | 334, 325, 355 |

The first has the size of the soak that had failed, but its schedule wiped no observer, so it does not repeat that case. Its verifiers
and sequencers passed narrowly, against limits of 433 and 393. In the second, the sequencers were still rising by about 3 MB a minute.
Random faults restart processes every minute or so, which would hide such a drift; an hour without faults has not been run.

To look for that drift, the same code ran for 13 minutes under `attestlog bench` at 25,000/s, with 4 verifiers and no faults. Sampled once
a minute, the four sequencers held 218 to 232 MiB at minute 4 and 214 to 237 at minute 13, and never more than 239. So it did not
appear with that traffic, which has no reads.
