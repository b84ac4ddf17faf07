# Execution in three stages

## The problem

One thread held one lock over the ledger, and did everything for a block in series. In an overload that thread was 90% busy on the leader while a third
of the machine idled: one sequencer and one verifier finalized 1.8 to 1.9 million transfers/s on 4 cores each, and 1.9 to 2.3 on 6. Every balance
read also waited for the block's hashing.

All figures are from a 32-core Zen 5 virtual machine whose other half ran compilers, with 40 million accounts and data on tmpfs. Equal runs differ by up
to a fifth, so small changes were compared side by side, by the samples of `perf` in each function.

## The design

[docs/ledger.md](../docs/ledger.md#stages) describes it. The choices:

**Ids belong to the first stage.** An id is remembered whatever its outcome, so the id window depends only on the order of the bodies. Selection for
block n + 1 therefore sees the ids of the unapplied blocks with no overlay.

**Hashing block n while n + 1 is applied** needs the leaves as block n left them. These options were compared on paper, and only the last was built:

| Option | Why not |
| --- | --- |
| A second copy of the cells for hashing and reads | 19 GB more at 600 million accounts |
| Apply into a write buffer, and write it back later | Every account access probes the buffers of all unsealed blocks, and the write-back misses the cache again |
| Hash the leaves in the applying stage | That stage then waits for the pool |
| **Copy the changed leaves when the block ends** | The write set went from 34 to 35–40 ns, because `delta_hash` left it and the copy came in |

**Reads during hashing.** A tree that is hashed in place is either locked throughout, or needs racy reads of nodes and `unsafe`. So the new nodes are hashed beside the tree, and swapped
in under a short lock. The swapped-out nodes are the undo log, and a block that does not match never touches the tree. The swap costs 25 ns a transfer on one thread and 50 ns
after a pool has read the lines: 4 to 5% of a node's processor time, and the price of this promise. A lock for each range of chunks, with hashing in place, would save it. That was not built.

**Failures** have one path. The sealing thread takes the whole ledger, rolls back, and executes the discarded later blocks in series. The verdict of a block's first attempt counts, so a fault that
shows only once is still named. A build cannot be repeated, so it overtakes only other builds.

**Expiry ids** still use the parent's hash. A builder also needs the parent's holds to list the expiries, so another derivation would only have removed the wait for one of two stages. A lower
bound on the holds' deadlines tells when a block must wait. **While holds expire in every block, the leader's stages do not overlap.** A verifier's do, since it has the header.

**Two pools.** A scope of `rayon` waits until its helpers have started. In one pool, hashing would queue behind the signatures of later blocks. For the same reason the account
lookups are jobs that nobody waits for: the applying thread does those that the pool has not begun.

## What each change gained

One sequencer and one verifier, `python3 -m benchmarks.scaling`, 8 submitters, million transfers/s:

| Version | 4 cores | 6 cores | Leader's processor time on 6 cores, ns a transfer |
| --- | --- | --- | --- |
| Before | 1.75 to 1.90 (5 runs) | 1.89, 2.17, 2.33 | 1,110 to 1,500 |
| The three stages | 1.65 | 2.24, 2.41 | 1,190, 1,390 |
| And the lookups on the pool, and the list of ids | 1.76 | 2.32 | 1,420 |
| And [the intake's larger window](../docs/intake.md), shared client connections, and no review of ids in unsealed blocks | 2.83 | 3.47 | 1,170 |
| And dense prefetches | 3.22, 3.00, 3.02 | 3.73 | 1,090 |

**The stages alone gained nothing.** The one stream's window held three blocks, and the rate was that window divided by a latency that the stages do not shorten. A double window and block size
gave 1.9 million/s, because the preparing thread was then 80% busy: it did the lookups by itself, which the pool had shared before, and its review scanned every id of
the envelopes in unsealed blocks (47 ns). On 6 cores `bench` has only 4, and is close to its own limit.

On 4 cores, before and after all rows, one run each: 1.61 and 2.78 million/s with 400 submitters, and 0.66 and 1.55 with keys too. At 25,000/s of real traffic the median payment spends
0.7 to 0.8 ms in `verifier_execution` before and 0.8 ms after, and at most 0.5 ms in `build`.

In the ledger's benchmark, ns a transfer in blocks of 16,000:

| Change | Part | Before | After |
| --- | --- | --- | --- |
| The key filter at 55 to 78% load, not 85 to 91% | A keyed operation, 30 million keys | 947 | 628, with 10.6 bytes a key instead of 7.7 |
| Ids in a list with an index of 4-byte cells, and a lookup without branches, together | Preparation with lookups; 20,000 and 1 million accounts | 78; 107 | 70; 87. No gain with 40 million. |
| A small table instead of a bit for each written cell | Rules and write set, uniform accounts | 187, 206 | 177, 182. No gain for Zipf. |
| Dense prefetches | Lookups | 79 | 38 |
| | Write set | 36 | 25 |
| | The key filter and the records, keyed | 73 | 51 |
| Dense prefetches of tree nodes, 128 or 32 at once | Collecting the children | 49; 68 | 71; 79. **Rejected**: 16 at a time overlap with the hashing. |
| Dense prefetches in the swap | The swap | 24 | 28. **Rejected.** |

With 60 to 100 million keys and two threads, an operation takes 674 and 703 ns with a key, and 484 and 507 without (`--keys` and `--unlinked`): 1.4 times. The benchmark's linked
payments take 312 and 315 ns, or 2.2 times less than a keyed one, but they touch half as many rarely used accounts.

## The roofline

A loop of prefetches and loads takes 5 ns for a random line in 1.3 GB, and 13 ns for the four lines of a leaf. A dependent load takes 210 to 300 ns. After 40 MB of other
traffic, which every block causes, the same loop takes 10 to 14 ns a line. The likely cause is that the host's page tables have left the cache. This machine has no counters to confirm it.

| ns a transfer, uniform accounts, one rarely used account in each | Limit | Now |
| --- | --- | --- |
| Lookups: one cold line, and 14 ns when all is cached | 26 | about 35 |
| Ids: 16 bytes appended, one cached line | about 10 (estimate) | 25 |
| Rules: one cold line, and 30 ns when all is cached (about 240 instructions, with no hot spot) | 42 | 60 |
| Write set: one cold leaf, and 7 ns when all is cached | about 30 | 56 |

With 8 threads and blocks of 32,000, the three stages take 52, 85 and 87 ns for Zipf accounts, and 53, 116 and 116 for uniform ones. So the ledger allows 8 to 11 million transfers/s.
The next limit is the `maintenance` thread, which compresses segments at 190 ns a transfer, or 5.2 million/s. On 4 cores the limit is the processor: the ledger's threads have 650 of the leader's 1,070 ns.

**A wrong guess:** that the lookups were slow because a probe crosses into a line that was not prefetched. Prefetching both lines changed nothing, and three quarters of the samples stayed on the
prefetch instruction itself. The explanation that fits is that a prefetch that misses the TLB stays in the reorder buffer until its page walk ends. Spread between other work, as software
pipelining recommends, only a few walks then overlap. A loop that does nothing but prefetch halved the time.

## Tests

`ledger/tests/ledger/stages.rs` interleaves the stages, reads and rollbacks in seeded orders. `replica/src/pipeline/tests.rs` runs forks, handovers, faulty blocks, epoch changes and an
injected fault on real threads beside a reader. Both compare with the plain path in series. The simulator runs the stages in series, so it does not cover their overlap.
