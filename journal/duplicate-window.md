# Duplicate window

The machine, method and noise are those of [execution.md](execution.md).

## Problem

An id must move money at most once, and every node must decide that identically, in bounded memory. Remembering all ids
grows without bound. Remembering "the last N" makes a retry after an outage pay twice.

So the id is a UUIDv7, and may enter only a block whose timestamp is within a window of the id's own time. Only ids in the window need
memory. That is still 1.5 million ids at 25,000/s and 60 million at 1,000,000/s.

## Options

One table of 60 million ids cost 78 ns an insertion in a microbenchmark, even with prefetch, and needs deletion. Buckets by the id's time cost 12 ns
at 25,000/s, because nearly all insertions go to the newest bucket, and they expire whole.

At 1,000,000/s, a one-second bucket is over 20 MB and no longer fits any cache. Stage "ids, lookups, rules" in nanoseconds a transfer,
1 million accounts, blocks of 20,000, 8 million transfers:

| Variant | Median block: median run (best) | Mean of all stages |
| --- | --- | --- |
| **64 ms buckets, sized from the preceding three** | 110 (108) | 191 (185) |
| 1,024 ms buckets, sized the same way | 133 (132) | 337 (232) |
| 64 ms buckets that start small and double | 217 (176) | 382 (329) |

The long buckets were timed with the same 16-byte cells, which flatters them: their key would not fit. Their mean is far above their
median because one block in fifty allocates and clears a whole bucket. Predicting the size mattered more than the bucket's length, which
was not expected. Doubling rehashes every id about once more.

A 64 ms bucket implies all but 6 bits of the time, and the version and variant are constant. That leaves 80 bits, so a cell of 16 bytes
holds the exact id and 47 bits of its position. The bucket's highest position supplies the rest; a plain 48-bit position would
have run out after 9 years at 1,000,000/s. At three quarters full, an id takes 21 to 25 bytes. Tables are made of 4 KiB pages, so a released
bucket's memory fits a new bucket of any size.

### Tag bytes did not help

A variant kept one tag byte for each cell in a separate array and probed eight at a time, as SwissTable does. The tags fit the L2 cache,
so an insertion should not wait for memory or mispredict a probe loop.

| Table | At 1,000,000/s | At 25,000/s |
| --- | --- | --- |
| **Linear probing with prefetch** | 126 (116) | 127 (101) |
| Tags, no prefetch | 152 (132) | 132 (112) |
| Tags with prefetch | 140 (138) | 116 (93) |

It was no faster, so the simpler table stayed. The tie between the two rates also shows that the bucket's size is no longer the cost.

## Decisions that protect correctness

- **Ids are checked before the rules, and remembered whatever the outcome.** Otherwise a replay could succeed after the client was told
  "rejected". An id outside its window is not remembered, because one from the future may still become valid.
- **The window is checked before the table.** So whether an expired bucket has been freed cannot change a result. Release is limited by
  the oldest retained block, never by the tip: a speculative block with a late timestamp can be rolled back. The model test runs one
  ledger that releases everything it may beside one that releases nothing.
- **Rollback rebuilds the buckets that hold a position above the fork.** That needs no undo record for each id. The cost is
  proportional to those buckets, which are normally the newest one or two.
- **The window is not in the state root.** It follows from blocks that the chain already certifies, and `restore_ids` refills it from
  them. The blocks needed reach back both window lengths, because an id can be logged before its own time. A node that misses one
  computes another result than the honest quorum and diverges, so the omission cannot certify a second payment while such nodes hold under a third of the stake.
- **The hash is keyed** by a seed that each node draws, since clients choose the ids. It is two folded multiplications, which is not a
  cryptographic function: it relies on the table's layout never being visible.
