# Execution

All figures come from the `ledger_benchmark` example (traffic as in `docs/ledger.md`) on a 32-core Zen 5 virtual machine that was
shared with compilers and other benchmarks, at load averages of 25 to 80. Variants ran alternately, 3 to 7 times. Cells are
nanoseconds a transfer: the median run, with the best in brackets. One binary varied by 1.5 times between runs, so gaps under about 20% are
ties.

## Problem

Two regimes matter. At 25,000/s, blocks hold a few hundred transfers and every access to 40 million accounts misses the cache. At
600,000/s and more, 35 processes share 32 cores, so CPU time for each transfer is the limit. Separate microbenchmarks had put the
floor at 64 to 88 ns for lookups and updates, 12 ns for the id and 250 to 470 ns for the tree, leaving out the undo log,
linked groups and the write set.

## Design

- **In place, with undo logs.** The alternative is an overlay for each speculative block, merged at finality. It probes up to
  one table for each speculative block on every read, and writes everything twice. Rollback is rare and execution is not, so the
  cost went to rollback and to readers. The overlay exists only for divergence traces, where it lets a node re-execute
  an old block without touching its state. It was not benchmarked as the main path.
- **One copy of the rules.** The tuned path only passes slot *hints*, which the rules confirm against the record. A hint made stale by
  an account opened or reverted in the same batch falls back to a lookup. So prefetching cannot change a result, and the plain
  path is the same code without hints.
- **The index stores a 32-bit keyed hash and a slot**, ordered by hash. It grows by moving a boundary through the hash range, 16 cells
  for each new account. A lookup still probes exactly one table, and the new table's pages are touched in order. Rehashing
  40 million accounts at once would stop the node for as long as building the index does: 0.5 to 1.3 s on 4 threads.
- **The write set is a state difference**, not a list of writes. An independent implementation can compute it from two states,
  and it does not depend on how a failed group was reverted.
- **Every committed operation changes state.** The first version let a repeated freeze or revocation commit as a no-op. Then a
  tool cannot derive past state by undoing log entries, so these are now rejections.

## What each technique gains by itself

Each row removes one technique from the tuned path. Total of the three stages:

| Variant | 1M accounts, 250 | 1M, 20,000 | 40M, 250 | 40M, 20,000 |
| --- | --- | --- | --- | --- |
| Tuned | 289 (263) | 182 (164) | 475 (386) | 374 (289) |
| No prefetch instructions | 544 (418) | 552 (391) | 734 (687) | 710 (534) |
| No huge pages | 296 (286) | 196 (183) | 517 (445) | 419 (377) |
| Comparison sort for the write set | 270 (235) | 205 (177) | | |
| New undo buffers for each block | 281 (246) | 409 (152) | | |
| Plain path | 1,732 (1,448) | 1,006 (783) | 2,683 (2,578) | 1,701 (1,680) |

Prefetch is worth 1.5 to 3 times. Huge pages gave only about 10%, where the microbenchmark had shown 2 times. The radix sort saves 7 ns in
the write-set stage of large blocks (14 against 21) and nothing in small ones. Buffer reuse was lost in the noise. The plain path
is 5 to 6 times slower, mostly from scalar hashing, and still carries 25,000/s on 7% of a core.

## What did not work

Stage "ids, lookups, rules", blocks of 20,000:

| Attempt | 1M | 40M | Verdict |
| --- | --- | --- | --- |
| Bursts: prefetch 64 operations' index cells, then their records, then apply | 138 (131) | 208 (182) | Kept |
| Write only the balance instead of the whole record | 159 (139) | 216 (205) | Tie; kept because the group undo is smaller |
| That, with a software pipeline: each operation prefetches for the 12th and 24th after it | 161 (159) | 284 (262) | Worse |

The profile put a quarter to a half of each lookup loop on the instruction after a prefetch. The guess was that bursts fill the miss
buffers, and that spreading the prefetches over the rules would hide them. It was 30% slower at 40 million accounts. A likelier
explanation is that a prefetch waits for its address translation, which is slow under nested paging, and only a burst overlaps
those waits. The machine has no hardware counters to confirm it.

Bursts of 256 operations looked 10% better in one series and tied in a longer one (519 against 521 in total, 40M, 250).

The benchmark first showed 110 to 160 ns a transfer for assembling a large block, with page faults in the profile. That was the system
allocator returning large buffers to the kernel. With mimalloc, which the binary uses, it is 55 to 85.

## Distance from the floor

By profile, at 1 million accounts in large blocks, the first stage is about 40 ns of rules (group sizes and first writes are
unpredictable branches), 40 ns of lookups, 30 ns of ids, and page faults on new id buckets, which stop once the window is full. That is
1.5 to 2 times the microbenchmarks' sum. The tree is below its estimate, because fee accounts and rejections dirty
fewer leaves than two random accounts a transfer. The total of 200 to 550 ns leaves a core 1.8 to 5 million transfers/s.

## Signatures

Blocks of 250 transfers, each signed by one of 500 keys. Microseconds a signature, 100,000 accounts, load average 80:

| Variant | 1 thread | 4 threads, wall time |
| --- | --- | --- |
| `ed25519_zebra::batch` | 20.0 (16.7) | 14.4 (11.9) |
| Decompressed keys cached in the signer table | 13.5 (13.3) | 9.7 (9.2) |
| That, built with `--cfg curve25519_dalek_backend="avx512"` | 9.2 (9.1) | 8.9 (6.2) |

A later series of the second row alone gave 19.7 (16.4) and 12.6 (9.2), which shows the noise. The best runs suggest 20% for the cache.
The library's batch verifier takes only compressed keys, so `SignatureBatch` now writes out the same equation over
`curve25519-dalek`. A test compares its verdicts with the library's single verification on small-order and non-canonical
encodings. Four threads gained far less than 4 times: smaller batches cost more for each signature (22 to 29 µs of CPU), and no cores
were idle.
