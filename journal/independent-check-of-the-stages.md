# An independent check of the stages

The staged executor, overlapping builds, the split intake, relays by site, shared submitters and the AVX2 arithmetic were written at the same time.
The simulator runs the stages in series, and two seeded tests covered their overlap. So they were read again together, and run on real processes.

## What was found

**A withheld operation could become `unauthorized`.** A builder withholds a token's debit of an issuer while only the gateway's key lacks that permission.
It looked the account or the hold up in the last sealed block, and so missed those of a parent that was still under way. The payment then got a final
`unauthorized`, where serial execution keeps it pending. A build now waits for its parent's seal if it has such an operation.

| Option | Cost |
| --- | --- |
| Wait after every block that opens an account or a hold | Builds never overlap under a load with holds |
| Leave the envelope to a later block | A debit of an unknown account could be left out for as long as builds overlap |
| **Wait if a candidate's token has the permission and its signer lacks it** | Builds do not overlap while such a token sends. Other signers cost one test for each envelope. |

An account or a hold of the same block is still missed, as in 0.3.0.

**No test replaced the ledger between two stages.** One now does that after each stage, for builds and executions, with a new ledger below, at and above the block.

**The fault-injection build overlaps less than the product.** It takes the ledger's write lock before each request, so a preparation starts only between two stages of the
blocks before it. That is unchanged. Don't measure with that build.

## What was read

| Part | Looked for | Result |
| --- | --- | --- |
| Pipeline, executor, verification | A rollback under a prepared block, finality above the tip, a recursive read lock beside the seal thread's write lock | None. The core finalizes only answered blocks, and a block of another branch is discarded. |
| The ledger's stages, views and key runs | The order of the inner locks; reads that see unsealed cells or ids | Views undo unsealed blocks, and lookups ignore positions above the head. |
| Builds in flight | The child of a boundary, a failed parent, results of an ended term or from before a state sync | Such a child stays unproposed, and is rolled back like an abandoned block. |
| Intake | A refusal of an envelope whose block is sealed but not yet recorded | Its ids count as unfinalized, so it waits for its receipt. |
| Relays by site | Nodes that no relay serves; the size of a shard's header | Each node is in exactly one set. Only read: one machine is one site. |
| Shared submitters | One submitter's revocation, removal, deadline or panicking callback | Each ends only its own submissions. They do share the delay with which a sequencer answers an unknown signer. |
| AVX2 arithmetic | Limb and column bounds, carries, the digits of a scalar, encodings | The stated bounds hold. Tests compare both instruction sets with integers and with curve25519-dalek, on points of small order and non-canonical encodings too. |

## What was run

Each run had 3 sequencers, 5 verifiers and `bench` with 16 keyed submitters, reads and lookups, on 2 cores of a busy machine. Signers were added, used and revoked
throughout, and snapshots were frequent. Faults followed each other within a second: paused, killed and wiped nodes, changes of the epoch, nondeterministic execution and
damaged accounts. The last two cause state syncs.

Two cores rarely overlap the stages by themselves. So a *delayed* build, which is not in the repository, pipelined every block from 16 entries, slept up to 25 ms before
a third of the stages, omitted the write lock above while no fault was set, and counted overlaps. `backlog_operations` was 16 to 256 in all runs but the fifth.

| Build | Load | Receipts | Blocks of 1,024 entries or more | Epoch changes | Builds on an unanswered build |
| --- | --- | --- | --- | --- | --- |
| Fault injection | 25,000/s, expiring holds | 750,000 | 173 | 1 | Not counted |
| Fault injection | 70,000/s (overload), retries, stripes | 1,750,000 | 966 | 2 | Not counted |
| Delayed | 12,000/s, expiring holds, terms of 700 ms | 600,000 | 66 | 3 | 765 |
| Delayed | 15,000/s, retries, stripes, every node killed twice | 675,000 | 97 | 9 | 887 |
| Fault injection | 60,000/s, uniform accounts, holds and captures | 1,200,000 | 252 | 2 | Not counted |
| Fault injection, with incarnations | 40,000/s, expiring holds | 1,200,001 | 409 | 3 | Not counted |

In each, every receipt matched the exported log, no id committed twice, no transfer stayed unresolved, no node crashed, and `compare` and `audit --replay` passed.
In the fourth, 6 reads and 1 lookup failed. `bench` logs only the first cause, a connection reset when every node was killed.

The fault harness, which has its own model of the ledger and checks each lookup, passed `epochs`, `kill-all`, `random` and `no-quorum` with a flood on the delayed build,
with 2,100 builds on an unanswered one in all.

Revoking 3 of 8 submitters that shared one engine left the others' p99 at 52 to 76 ms, against 57 to 59 ms before.
