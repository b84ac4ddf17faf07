# Idempotency keys

## Problem

The ledger must remember 100 million keys with their first outcomes. A verifier has 4 GiB, of which 40 million accounts take 2.1 and 5 million holds about 0.8. A wiped verifier must get the keys,
authenticated, and vote within 30 s. The log has them, but a wiped node does not have the log.

## What is remembered

Twelve bytes of the hash, the position of the first outcome, the deadline and the signer. No content hash: a retry's entry states the first position, and the client fetches that
receipt and compares. That halves the state. It also means that a retry needs the first block, so `retention` should exceed the key period. Without the block the key still pays only once.

`duplicate_key` is an outcome for the retry's ids. Otherwise a sequencer could keep the retry's envelope, wait for the key's deadline within the id window, and pay again.

Keys form a queue in the order of binding. The state at any height is a range of it, so there is no undo log and a pin costs nothing. Full runs never change, so a lagging node reuses them.

## Memory or disk

Runs are not sorted. Sorting serves a search within a run, after a filter for each run has named it, and 3,000 filters are too many to probe, so sorted runs need compaction as well. One
filter that names the page needs neither. I did not build the sorted form. The two built designs differ only in where the full runs are; both are in 49d830a. Nodes use the disk. Tools, tests and the simulator have no
data directory and keep the runs in memory.

`ledger_benchmark --accounts 40000000 --rate 25000 --keys --hold-percent 20 --preload 100000000 --threads 2 --state` at 7481f2b, with and without `--run-directory`. One run of each, at the same time, on a
machine with a load average of 150 to 390 on 32 cores, so the times compare only with each other. The peak includes about 250 MB of the benchmark's own list of holds and its pin.

| | Memory | Disk |
| --- | --- | --- |
| Peak resident memory | 5.66 GiB | 3.93 GiB |
| Nanoseconds an operation, blocks of 250 and 16,000 | 4,384; 3,480 | 4,112; 3,273 |
| Adding all chunks to a new state, s | 17.4 | 17.7 |
| Checking a state for repair, s | 9.1 | 14.5 |
| With 100,000 accounts and 5 million keys (c1f2ce4): no retries; 10% retries of random keys, ns | 846; 1,829 | 803; 2,257 |

Memory misses the budget by itself, and is faster only for retries and repair. Most of a retry's 10 to 15 µs is not the read; I suspect the decoding of its page. Every read here came from the page cache. A cold disk was
not measured; the executor announces the reads of 64 operations at once so that they overlap.

The file has no name and is never synced. Snapshots hold the keys too, so backups, the scrubber and recovery did not change. The price is that each snapshot writes all keys again: 2.0 GB instead of 0.4, in 61 to 73 s at its paced rate.

## The filter

| Design | Resident at 100 million keys |
| --- | --- |
| 65,536 shards, each a table on the heap that grows by itself (49d830a) | 768 MB of tables, and 1,317 MB for the process |
| The shards in one mapping, enlarged in place by a sweep, with two choices of bucket (c51d995) | 746 to 766 MiB for the mapping |

I had sized the heap tables to the allocator's size classes, and expected no waste. But all shards pass through the same classes at the same time, and the freed ones stayed resident. The node also runs its allocator
without huge pages. Adding the chunks of a state with 10 million accounts and 10 million keys went from 3.8 to 2.2 s with the mapping, in one noisy pair of runs.

Raising the load from 82–90% to 85–91% (7481f2b) made the search of the overflow set the executor's largest item in a profile, 4.5% of the process. A mark on the buckets that overflowed avoids it (c1f2ce4); the benchmark showed
no difference beyond its noise.

## Catch-up

A state now has 4,800 chunks instead of 1,200. Each was decoded, hashed twice and encoded again on one thread. Since c7a9597 the pool decodes and hashes, and the snapshot takes the received bytes while the next batch is added. I have no
figure from before that. On one machine with a load average of about 100 and two sources, a wiped verifier voted after 41, 35 and 40 s. The filter's insertions were the largest part, at 23% of its processor time, and are still serial.

## On the reference cluster

[performance.md](../docs/performance.md#holds-and-keys) has the figures, for 7481f2b. Latency and the wiped verifier's time meet their aims, at 93 million keys: the preload reached 320,000/s and not the 600,000/s that I had planned for. Two aims are missed.

- Memory. The two verifiers that were wiped after the preload held 3.8 GiB. The others held 4.1 to 4.2 GiB, three minutes after that overload. The mappings are the same in both, so the difference should be heap. A cluster that reaches the
  same state at 25,000/s was not measured. Packing the account index tighter (7481f2b) made it 110 MB smaller, by calculation.
- The highest rate with keys and holds is 32% and 43% of the plain one, against an aim of half. On one machine the executor thread is the limit, at 0.96 µs an operation against 0.48, spread over the filter, the
  holds' indexes and four more trees.
