# The id index

## Problem

Sending an id again must return its first outcome, however much later, and "not in the log" must be just as reliable: it
lets a backend pay again. The ledger remembers about a minute of ids. The rest, billions a year, must be found on disk in
flat time and memory, without a large share of the bytes or any work that delays a vote.

## Options

Only the last was built. The others were rejected by arithmetic.

| Option | Bytes an id | Why not |
| --- | --- | --- |
| One key-value store for all ids | 24 before overhead | As large as the compressed transfer itself (24 bytes), and compaction competes with votes. |
| Sorted whole ids in each segment | about 12 | It stores the id's 74 random bits twice. |
| A Bloom filter for each segment, then a scan | about 2 | Each hit decompresses a segment of over a million entries. |
| One index for each second of id time | 7 | A bucket stays open for the whole id window, and backfill, repair and pruning would each have to update other files. |
| **A hash and an offset in each segment** | **7** | |

An id may enter only blocks within a window around its own time. Segment file names hold their timestamps, so a binary
search finds the few segments that could hold it. In each, the footer selects one page of 7 KiB. The index lives and dies
with its blocks, so it needs no compaction and no recovery of its own, and a damaged one is rebuilt from the same file.

A 32-bit hash gives a false candidate in about one of 2,700 probes of a segment with 1.6 million entries, so each match is
confirmed against the entry. The hash is keyed with a secret, because clients choose ids and could otherwise make one lookup
read thousands of frames. Sorted hashes could be delta-coded to under 5 bytes an id; that would save about 7% of the log,
which is already at a third of its target.

## Measurements

`measure_storage history`, 2,000 random lookups, on a 32-core virtual machine shared with other load. One run each.

| Log | Logged id, p50 / p99 ms | Absent id, p50 / p99 ms |
| --- | --- | --- |
| 3 million transfers at 25,000/s, 15 segments | 0.55 / 3.1 | 0.04 / 2.1 |
| 30 million transfers at 25,000/s, 107 segments | 1.38 / 3.6 | 0.54 / 3.4 |
| 7.5 million at 500,000/s, in blocks of 20,000 | 5.05 / 10.0 | 0.56 / 2.1 |

The work for a lookup is the same in the first two rows. The medians differ because 2,000 lookups warm the caches of the
small log but not of the large one. For a logged id most of the time goes to decompressing a frame and verifying the block,
which the receipt needs anyway. The cost grows with the segments inside one window, not with the log: with one segment for
each block (9,750 in a window, which no real setting produces) an absent id took 104 ms.

## Absence

The first plan returned "not found" and left the caller to check for gaps. Between those two calls a backfill can close the
gap, and the caller would then state an absence that nobody checked. `find_id` now takes the segments and the gaps from one
state, and fails if a missing block could hold the id.

A second hole lay between the ledger and the index. After a restart or a state sync, a block can be unsealed while its ids
are too old for the restored ledger to keep. The first fix scanned unsealed blocks older than the id window, which still
missed an id that was logged late in its window. Scanning every unsealed block for every expired id would be right, but
clients ask for exactly those ids after an outage. So the scan covers only the blocks up to the recovered height or a later
checkpoint, and those are sealed at once.
