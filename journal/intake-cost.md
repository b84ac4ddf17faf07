# What an envelope costs a sequencer

## The problem

With a signature on each transfer, the leader's executor spent up to four fifths of its time on the intake: selection, review, the search for overdue envelopes, and indexing each block.
Standbys hashed and indexed each block on their executors too. One mutex held the whole intake, and the consensus, executor, intake, client and network threads all took it.
The builder executed before it knew the signatures, and repeated the block after a forgery. A pipelined executor cannot do that.

## What is needed

| Work | Decision |
| --- | --- |
| The origin verifies | Stays. Otherwise a client could make the leader ignore an honest origin. |
| The leader verifies again | Stays, and now precedes execution. Otherwise a lying origin could make an honest leader's block invalid. |
| Every verifier verifies | Stays. Each quorum must hold an honest verifier that checked a signature, so 21 of 31 would still check each, for a third less work and a new rule. |
| Every sequencer hashes and indexes every envelope | Stays, because a copy can arrive at any sequencer after its block. It moved to the intake thread. |
| The selection consults that index | Removed. The ledger's ids say the same, and already cover blocks that are only prepared. |
| Review on the executor | Stays, because it needs the ledger's ids. It is cheap once its maps are, and it no longer waits for the origin's lock. |

## The changes

1. **Three locks** ([architecture.md](../docs/architecture.md#admission)). The executor and the consensus thread append events to a queue, and the core reads the untaken weight from an atomic.
   An envelope without a new id now takes neither space in a block nor a share. A forgery can no longer displace a valid envelope with the same ids, so the rewind after a forgery is gone.
   The maps use foldhash, with random keys, over BLAKE3 hashes.
2. **A batch travels as one byte string**, and its envelopes share two buffers. An envelope took four allocations at the leader, and now takes one.
3. **The index of recent blocks** has entries of 16 bytes instead of 48, and removes none when a block ages: a lookup checks the entry against the block, and two maps take turns.
4. Admission and review prefetch the ids that they look up.

The queue allows one race. A review can find an envelope logged whose block the index lacks, and would refuse it instead of sending its receipt. So a refusal first applies the queue.

## What they gain

Four sequencers and one verifier on 16 cores of a busy Zen 5 virtual machine with AVX-512, 1 million accounts, 400 submitters, 60,000 transfers a second with a signature each.
Microseconds of processor time for each envelope of the cluster, in three alternating runs of 01972880 and of changes 1 to 3 with the [new tables](signatures-without-avx512.md), before the executor had stages:

| Thread | Before | After |
| --- | --- | --- |
| The leader's executor, with the ledger's work | 3.3, 3.6, 4.1 | 2.5, 2.5, 2.5 |
| A standby's executor | 2.0 to 3.1 | 1.4 to 1.5 |
| The verifier's executor | 1.3, 1.3, 1.4 | 1.2, 1.2, 1.2 |
| The verifier's pool | 6.0, 6.0, 6.2 | 5.2, 5.3, 5.3 |
| The leader's `bulk` threads | 3.2 (it had half of the clients itself), 4.7, 4.9 | 4.5, 4.5, 4.6 |
| An `intake` thread with about a quarter of the clients | 4.1 to 6.5 | 5.2 to 6.6, now with the hashing and indexing |

Blocks hold only about 60 envelopes here, so the figures include much fixed cost. A standby's executor now exceeds a verifier's by 0.2 µs instead of 1.
Changes 2 and 3 gained no time that this machine's noise lets me show. In single runs at 80,000 a second, the leader's `bulk` took 3.3 µs before them, and 2.9 and 3.4 after.
They stay for the memory: a third of the index, and a quarter of the allocations. Change 4 was not measured by itself.

## Rejected, and wrong guesses

- **The allocator looked like most of `bulk`**, which prompted change 2. `perf report --comm NAME --sort sym` had credited one thread with a symbol's samples from all. `--sort comm,sym` shows a flat profile.
- **The pool for an origin's batches of 64 or more.** The standbys' pools then took 1.3 to 3.8 µs for each envelope of the cluster, and 0.9 to 1.8 with a threshold of 128, in single runs. Only a busy intake thread reaches that.
- **Verifying every batch on arrival**, on the pool, was not built. By calculation it takes 1 to 2 ms off a block of the national load. A lying origin could keep the pool busy without limit, by closing its batches as it sends them.
- **`MAX_BLOCK_ENVELOPES` and the weight of an envelope stay.** Eight unfinalized blocks of 4,096 carry 330,000 envelopes a second at a finality of 100 ms, and larger blocks overlap worse.
- I first planned a selection without the ledger, with its own sets of envelopes in flight and a second check before execution. It became unnecessary when the ledger began to admit ids while it prepares a block.

## What stands in the way

The profile of the intake is flat now. At this rate most of the `clients` and `intake` threads' time is waking and system calls for each connection. One machine cannot find the next limit, because `bench` needs
60 µs or more for each envelope. On the reference cluster, with AVX-512 and change 1, a verifier was 1.7 of 4 cores busy at 105,000 signatures a second, and the windows set the rate. That is 16 µs an envelope,
of which 5 are signatures and about 4 the cluster's tunnel. By calculation a verifier is full at 240,000 a second, and at about 190,000 with AVX2.
