# Side tables

## Problem

Holds, limits, batch records and usage must be under `state_root`, with undo, pinned reads, snapshots, state sync, repair and traces. The account
record has four spare bytes, and its tree must not change at the upgrade. A plain transfer must cost what it did. A gateway's balance read is a Merkle
proof, so `held` and the limits need a proof too, and so does their absence.

## Where an account's terms live

Only the last option was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| A second record for every account | 1.5 GB more at 40 million accounts, and a second cache miss in every transfer |
| A pointer in the account's spare bytes | My first plan, and the cheapest: no extra miss and no extra table. Then I read `tools/src/state`: exports reach any height by undoing entries and checking the root. A pointer depends on the history of allocation, so it cannot be undone from the entries. |
| A flag in the account and an unhashed index | The flag depends on `held`, so that tool would have to track every hold |
| **A dense table of 4-byte links, and a table of terms** | Costs 187 MB at 40 million accounts, once any late account has terms |

With links, the account record changes only by invertible steps, and the header states `tables_hash`. The exports and the Python harness then check balances at any height without
knowing of holds or keys.

## One mechanism

Every table is an array of 32-byte cells under the account tree's code. Undo logs, pins, chunks, the builder and the trace's overlay took a table number and little else.
A hold fills two cells, with its id in the first and its deadline in the second, so each derived index depends on one cell and is right whatever the order of an undo.
A record takes the lowest free slot, which follows from the state, so no free list is hashed. Tables reserve address space on their first write, because the simulator holds many ledgers.

A wrong guess: I first kept the root's formula and put `H(signers_hash, tables)` in the place of `signers_hash`, so that old proofs would keep their shape. A verifier
cannot tell the two apart without the signer list, so a lying node could have claimed that there are no tables and hidden a hold. A state with tables now has its own tag.

## Cost of a plain transfer

`ledger_benchmark --accounts 40000000`, nanoseconds a transfer, one thread. Both binaries ran at the same time, five times, on a 32-core machine with a load average of about 85.

| Block size | Before (614968f) | After (c1f2ce4) |
| --- | --- | --- |
| 250 | 638, 706, 640, 607, 602 | 981, 634, 611, 604, 640 |
| 16,000 | 443, 601, 445, 449, 424 | 445, 437, 479, 411, 578 |

The medians are 638 and 634, and 445 and 445. Single runs vary by half, and three earlier alternating runs at 250 gave 676, 624, 845 against 953, 909, 652. Assembling a block takes about 10 ns
more, with the larger `Operation`. This ledger has no links table. With one, a transfer loads two more cache lines, which I did not measure by itself.

## Expiry

A fixed number of releases a block fails at one end or the other: an idle cluster cuts 5 blocks a second, and a busy one up to 250. So the bound is a rate in block time, with a cap of 32,768.

I began with one release each 7 µs. Then the benchmark showed that a release costs as much as 3.6 transfers (3.1 µs against 0.86 on a starved machine): it changes two terms, often two
links, and the hold, each under its own path. The rate became one each 9 µs (aaf56d9), the slowest that leaves a margin below 10 s. The side tables' trees are hashed on the pool from 1,024 changed cells (7481f2b). I
did not measure either change alone.

| A million holds due in one second, beside 25,000 transfers/s, 7481f2b | Released after, s | p50 before, during | p99 before, during |
| --- | --- | --- | --- |
| Reference cluster, twice | 9.2, 9.1 | 25, 46; 22, 44 | 47, 75; 42, 74 |
| 3 nodes on one machine with a load average of 150 to 180 on 32 cores, three times | 9.4, 9.5, 9.4 | 14, 73; 25, 162; 18, 91 | 31, 204; 57, 423; 43, 281 |

The aim was a p99 that rises by at most half. It rises by 61% and 76%. The releases execute first on the leader and then on each verifier, in the payments' own blocks. Untried: keeping the
terms' slot of an account for a while, which saves the links' paths, and preparing the next block's releases while the leader waits.

An expiry's id has the block's time and a hash of the parent's hash and the hold. An id that followed from the hold alone could be taken by a client first.

## What the simulator found

With more than one chunk in every state, `state_sync_resumes_soon_after_its_requests_were_lost` failed: only one lost request was repeated each second. Now a prompt answer to a repeated request
triggers the next.
