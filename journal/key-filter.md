# The key filter at full size

## The problem

A national rail keeps 2.5 billion keys. The filter took up to 11.6 bytes a key, had no checksum, and ended with `max_keys` at 2^31. It stored 40 bits of each key's
hash, of which up to 12 only repeated the bucket's address. At 2.5 billion keys, one new key in 440 would have read a page from disk (calculated), on the thread
that applies blocks. A restart wrote every key to a second file again, and filled the filter on one thread.

All figures are from a Zen 5 virtual machine whose other cores ran compilers. Equal runs differ by up to a fifth.

## The designs

Commit a1f8ff9b, "Compare the key filter with sealed generations", has all of them. Each looks up and inserts 201 million new keys on one core, with the ledger's prefetches.
The time is that of the second half, so it includes growth and page faults. Nothing expires.

| Design | ns a key | Bytes a key at the end | New keys for each read from disk |
| --- | --- | --- | --- |
| The previous filter at 55 to 78% load: two choices among buckets of 10 cells, no checksums | 80, 89, 96 | 9.2 | 7,200 |
| **Linear probing over buckets of 30 cells, at 63 to 78% load, with checksums** | 86, 97; 120 before 8b8c05c9 | 10.1 | 470,000 |
| 8 sealed generations: `xorf`'s `BinaryFuse16` for each, and one for each run to locate a match | 771 | 7.0 | 760,000 |
| 32 of those | Stopped after 4 minutes, so over 1,000 | | |
| 32 sealed generations of binary fuse filters with the same positions, one 16-bit lane each in 64-byte rows | 255, 289 | 6.3 | 770,000 |

**Sealed generations lost.** A library's filters cost three cache lines for each generation, and fewer generations make the open one, which needs a table and a list of its
hashes, as large as today's filter. Interleaving makes it three lines in all, but no library that I found has that layout, and it leaves no second seed for a
generation whose construction fails. The open generation still needs the dynamic table, so every key pays for both and for the peeling. That could run on another
thread, but a verifier is short of processor time and not of memory: the dynamic table meets both memory limits. Generations would save 9 GB at the full state.

**The table that stays** is no faster than the previous one. It was kept for what it adds in the same time:

- A cell omits the bits of the hash that its bucket's index implies. Each doubling moves one bit from the hash to the page number, so 48 bits always hold 46 bits of hash.
  That is one read for 28,000 new keys at 2.5 billion (calculated).
- A bucket has room for checksums, and its tags fill one line, so a lookup checks only what it reads anyway.
- Large buckets need no second choice, and the overflow is a short list with a checksum instead of a tree, in which one flipped bit hides many keys.
- The load varies less, so the worst case is 10.2 bytes a key instead of 11.6.

**A wrong guess:** that one random cache line instead of two would halve the time. The prefetch of one line takes 20 to 30 ns here, apparently for the page walk in a
virtual machine, and the old table's two lines mostly shared a huge page. The second step, which prefetches the line of words, costs about what was saved.

## What a key costs a verifier

One verifier on 4 cores at 700,000 single transfers/s, with and without `--keys`, at 443fc564. Processor ns a transfer, from `perf`:

| Thread | With keys | Without | Cause |
| --- | --- | --- | --- |
| `apply` | 412 | 183 | Insertion 49, the sweep 14, prefetches 52, page faults 24, the lookup and the rules 70 |
| `compute` and `seal` | 389 | 265 | 13 for hashing and encoding the runs. The blocks were larger, so the pool woke more often. |
| `maintenance`, `bulk`, `journal` | 539 | 431 | Longer operations |
| `snapshots` | 130 | 72 | A new run is decoded, verified against its root and encoded once more |
| All | 1,913 | 1,366 | |

The insertion's 49 ns were an iterator's `any` that the compiler did not inline, and a load of the checksum behind a store with a late address. Commit 8b8c05c9 fixed both, and
counts a signer's consecutive keys in the usage table at once. Together they took a keyed operation at 100 million keys from 662 to 623 ns, side by side.

## Checksums

| Memory | Check | Cost |
| --- | --- | --- |
| A line of the filter | The XOR of its lanes, updated by each insertion's own change, so an insertion cannot hide earlier damage | Not separable from the new layout |
| A key of the open run | 32 bits beside it | |
| A page of a full run, in memory or on disk | CRC-32 of the decoded keys, so it also covers the page's offset | 3 ns a key |
| A remembered id | 8 of its 48 bits of position | 3 ns a transfer with the next row: the preparation went from 49 to 52 ns |
| A cell of the ids' index | A parity bit. A probe checks the XOR of the cells that it passed. | |

A mismatch takes the path of a damaged account: the block fails, and the node repairs its state. Correcting the bit in place would need a second mechanism for a rare event. A sweep and a
resize check what they move, since they would otherwise give damaged data a new checksum. The tables' few words of bookkeeping are unchecked, like the rest of the process.

## Runs and restarts

A full run is a chunk that never changes, so an incremental snapshot writes it once. The ledger reads its pages from that file. It keeps 40 bytes for each page of 256 keys: the offset, the
checksum, and the previous key, against which the chunk's encoding takes differences. So the stored format is the one that peers and archives get, and the unnamed file is gone.

| Rejected | Why |
| --- | --- |
| Run files of their own, to which snapshots refer | A second set of rules for syncing, removing, scrubbing and copying |
| Keeping the unnamed file as an independent copy | 40 GB more at the full state, all written again at each start. The price of one copy is that a damaged run is fetched from a peer. |
| Storing the filter | It changes everywhere, so it is 25 GB each time. Static generations would add 6 bytes to a key's 16, and miss the aim of 1.2. |
| Trusting the file's checksum at a start, without the run's root | It would save about a quarter of the time (estimate), and end the rule that a start verifies the whole state against a certified root. |

So a start still reads and hashes every key, but on all threads, and writes nothing. Decoding, verifying and indexing 2.5 billion keys took 100 s on 4 cores, or 40 ns a key, of which the filter's page faults are a part.

The run of two days in [ledger.md](../docs/ledger.md#keys-at-full-size) was made at 443fc564, before the gain of 8b8c05c9. Its first day ended at 8.2 GiB, with the table 76% full. The first sweep
of the second day enlarged it to 63%, where it stayed.

## What stands in the way

A keyed transfer takes 1.4 to 1.55 times the same transfer without a key ([ledger.md](../docs/ledger.md#keys-at-full-size)). Against the benchmark's linked payments it takes 1.7 to 2.2 times
as long, but those touch half as many rarely used accounts: an unkeyed single transfer already takes 1.15 to 1.6 times as long as they do. The page walk for the filter could move to
the pool, which would shorten the `apply` stage and save no processor time.

`keys_hash` covers the roots of all full runs, and is computed again whenever one joins or leaves: 2.4 MB for every 16,384 keys at the full state, or about 20 ns a key (calculated). A tree over
the roots would end that, but it changes the state root.
