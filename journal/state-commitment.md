# State commitment

The machine, method and noise are those of [execution.md](execution.md). Cells are nanoseconds a transfer in the tree stage: the
median run, with the best in brackets.

## Problem

Every block needs a hash of the whole state, so that verifiers sign byte-identical states. The same commitment should prove
balances, check snapshot chunks from untrusted peers and locate damage. It is the largest cost of a transfer in small blocks.

## Shape

Microbenchmarks before the ledger was written (40 million accounts, Zipf, blocks of 5,000, two accounts a transfer):

| Commitment | ns, median (best) | Memory | Rebuild |
| --- | --- | --- | --- |
| Binary tree, 1 account a leaf | 722 (504) | 2,560 MB | 1.4 s |
| 4 accounts a leaf, arity 4 | 414 (272) | 426 MB | 0.4 s |
| **8 accounts a leaf, arity 4** | 325 (253) | 213 MB | 0.3 s |
| 8 accounts a leaf, arity 16 | 498 (384) | 170 MB | 0.3 s |
| 8 and 4 with SHA-256 | 1,320 (1,152) | 213 MB | 1.6 s |
| LtHash, which has no proofs | 1,260 (991) | 2 KB | 18 s |

The tree is over slots, not ids, so it is dense and its layout never depends on a hash table. The price is that it cannot prove that an
account is absent, and that a proof shows the other seven records of its leaf. It is not stored in snapshots.

In the ledger, at 40 million accounts:

| Variant | Blocks of 250 | Blocks of 20,000 |
| --- | --- | --- |
| 16-lane hashing with prefetch | 241 (201) | 138 (113) |
| Without prefetch | 374 (357) | 254 (213) |
| One hash at a time, without prefetch | 2,108 (2,021) | 1,133 (1,132) |

Hashing 64 nodes a call instead of 16 looked 20% better once, and tied in a longer series (262 against 261).

## Threads

The microbenchmark had scaled 4 times on 4 pinned, spinning threads. Real pool threads sleep between blocks, and here they also
competed for cores. With 4 threads, 40 million accounts and 1 ms of idle time before each block:

| Variant | Block | Wall time | Pool CPU | One thread |
| --- | --- | --- | --- | --- |
| Always parallel, a join for each level | 250 | 492 (477) | 1,405 | 282 (269) |
| The same | 1,000 | 289 (262) | 683 | 193 (183) |
| A join for each level (commit `21298fd`) | 65,536 | 102 (69) | 180 | 121 (94) |
| **One join for each block, split by chunks** | 65,536 | 94 (50) | 130 | 121 (94) |
| The same | 20,000 | 122 (74) | 203 | 144 (131) |
| The same | 5,000 | 229 (145) | 353 | 205 (196) |

Threads made small blocks slower and cost up to 5 times the CPU. Splitting by chunks costs almost no extra CPU in the largest blocks, so
it replaced the join for each level. The pool is used from 4,096 changed leaves. With the machine less busy, it took blocks of
65,536 from 111 to 49 ns. On a machine with no idle cores it gains nothing.

Splitting on one thread, to keep each subtree in the cache, was expected to help too. It was 2 to 10% slower, probably because each run ends every
level with a partly filled vector. One thread now hashes whole levels.

## Old heights

Readers need the final height while later blocks are applied, so each block's undo log keeps the old records and the old nodes.
Not saving the nodes would cut the tree stage by about 10% (237 against 261 in blocks of 250; 101 against 113 in blocks of 65,536), but every
read would then have to rehash what the speculative blocks changed. They are saved. The levels below the chunk roots are dropped once
a block is too old for proofs.

A snapshot or a state download needs one height for up to a minute. After 6,000 blocks of 250 at 40 million accounts (one run each):

| Retention | Memory | `read_chunk` p50 | p99 |
| --- | --- | --- | --- |
| Keep every undo log, without low levels | 169 MB | 1.4 ms | 7.2 ms |
| **Pin: merge released logs into one old record for each account** | 27 MB | 0.26 ms | 0.31 ms |

Keeping the logs costs a binary search in each of them, under the lock that execution needs, and its memory grows with the rate. A pin is
bounded by the size of the state. Its 0.26 ms equals that of a read at the final height: the copy and the check against the chunk root.

## Damage

Comparing stored hashes does not find a flipped bit in a record, because the tree still holds the old, correct hash. Three consequences:

- Every read hashes the leaf or chunk that it returns. A read of one account takes 1.7 µs with that.
- The check must use the tree at the height being read. Checking the tip is not enough: a sequencer that builds a block on a damaged
  record hashes the damage into the tip, which then looks consistent.
- Repair hashes all records again (0.11 s on 4 threads) before it compares chunk roots with a certified manifest.

Execution does not check the leaves that it reads, which would double the leaf hashing. Other verifiers already do that: a damaged
record gives a wrong result or root, and no quorum signs it.

## Building

Forty million accounts from chunks on 4 threads took 3.5 s: 1.9 s to fault in the arrays, 0.36 s to copy and hash, and 1.3 s for the
index. On memory that the virtual machine had used shortly before, the same steps took 0.04, 0.35 and 0.5 s. Page faults dominate, so they are taken in
parallel, and a live node syncs into its existing arrays.
