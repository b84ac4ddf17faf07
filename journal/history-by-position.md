# An account's history by position, with balances

**Problem.** A wallet app's first screen is the newest 20 entries with the running balance. [The index by height](account-history.md) served only the oldest first, had no balances, and decoded a block for each row:
111 pages/s from an observer and 28 through a gateway. It also ended where retention did.

## An index into the frames, or rows by account

Both were measured on one log from `generate_archive`: 1.5 million accounts, a fee account in a third of the transfers, no references, 18.3 bytes a transfer in [segments](segment-frames.md). One thread, warm cache, one run.

| | Index into the frames (chosen) | Rows by account |
| --- | --- | --- |
| Entries | 30 million, in 4 runs | 10 million, in one file: its best case |
| Bytes a transfer | 11.8 | 48.1, in zstd columns of 512 rows |
| Processor time a transfer | 0.21 µs to index, 0.30 to merge | 1.9 µs to sort and compress once |
| A wallet's newest 20, p50 | 144 µs | 38 µs for each run that is searched, before the rows are parsed |
| The fee account's newest 20, p50 | 19 µs | The same |
| Reads from a cold disk for a wallet | One for each run, and up to 20 frames | One for each run |

Rows store each entry twice more, with its incompressible id, so they alone exceed the limit of 45 bytes. They would win only on a cold disk, and only after a wallet's entries have been merged into one run.
Commit `40ae5a90`, "Measure rows that are stored by account", holds that measurement.

## Balances

A posting holds the **change** of the balance, and each page the sum of its first account's earlier changes in the run. A past balance is the ledger's current one minus the later changes, at one or two page reads for each later run.

| Option | Why not |
| --- | --- |
| The balance in each posting | Indexing would need the state at each block, which a backfill or a rebuild does not have. Runs would also depend on more than their blocks. |
| No changes, and a sum for every 16 postings | It would save up to 4 bytes a transfer, and cost up to 15 more frames for each balance. In an archive each is a request. |
| Adding up from an archived snapshot | One more source of state, and only for nodes with archives. It would help a new node; see the limits. |

So an old page needs the index up to the head. During a gap it fails and can be retried, and before a loss that was accepted it has no balances.

A posting also has 6 bits of a hash of the reference, in the byte that holds its sign. A search by reference then reads one frame for 64 entries: 3.8 ms for a page that covers 131,072 of the fee account's.

## One kind of run

The newest postings were an unsorted buffer that each query scanned, which alone took up to a millisecond. Now each step of 100 ms writes a small run in memory, and runs merge whenever more than three times the largest is adjacent.
A query treats memory, files and archives alike.

A run is a tree of hashes, where it had checksums. That costs about 2 µs a page, and means that its name authenticates any ranged read from an untrusted bucket.

A first version let a merge of files include the newest runs in memory. The indexing thread replaces those within a second, so the merge's output was discarded, and it began again. Rereading the code found that.

## In the archive

[The first design](archive-objects.md) had one index for each day, which a node would check by a keyed sum over the postings. Runs that end at multiples of position 2^28 are simpler. Their bytes follow from the entries, so every node builds the same
file, and checking the archive's copy is a comparison. A quiet log also gets few runs instead of one a day, each of which a wallet's page would search. The price is up to one run, about 3.5 GB, on the node's disk beyond its retention.

## On real processes

A local cluster of 4 verifiers with 1.5 million accounts and 30 million entries, beside 25,000 transfers/s. The observer has 8 cores, and everything else shares 8 more. The data is in memory-backed files, so **no figure is for a cold cache**,
and none is for 300 million entries. The virtual machine had other load. `measure_http_reads` sends open-loop requests for 4 s. The batches of ids come from 6 threads in a closed loop.

| Read | Offered | Answered, a second | p50 / p99, ms |
| --- | --- | --- | --- |
| The fee account's newest 20, observer, four runs | 10,000 | All | p50 0.8 to 3.4; p99 2.8, 4.7, 7.3, 163 |
| A rare account's, seven runs | 10,000 | All, two of them at 9,300 to 9,400 | p99 1.6, 2.0, 4.9, 5.3, 93, 459, 618 |
| The same, two runs | 15,000; 20,000 | 10,875; 14,068 | Overloaded |
| Either through the gateway, fresh | 1,000 | 994 | 19 / 36 |
| A rare account's through the gateway | 3,000 | 2,973 | 33 / 61 |
| Scattered old ids with receipts, binary, 100 a request, four runs | | 29,100 to 31,800 | p99 30 to 33 a request |
| The same as JSON, one a request, two runs | 20,000 | 13,530; 17,205 | Overloaded |

No request failed. The slow runs came while other jobs loaded the machine, so 10,000 pages/s leave little margin. For the same reason the effect on payments is not established: their p99 was 10 to 17 ms without reads, and 10 to 36 beside them.

A rare account's page costs about 500 µs in the process, against 144 in the index and frames alone. The profile is flat: a fifth is the kernel waking threads, since a request passes through three, and a tenth is the scan of the entries that are not indexed yet.

Two wrong guesses cost the first runs. With two threads for reads of low priority the observer gave 8,500 and 6,200 pages/s, so an observer now has one for each core. And an old receipt was 21 kB, nearly all linking headers.
Sealing now keeps a certificate after 16 blocks plus 2 for each signature. That made it 3.3 kB with 4 verifiers. With 31 it costs 0.1 bytes a transfer at 25,000/s, and 2.3 kB/s on a quiet log. Together the two changes raised the batches from 8,600 ids/s.

With 12-digit account ids and a reference on every transfer the index takes 13.0 bytes, so a node grows by 43.1 bytes a transfer, or 56.2 kB/s at a quiet 300/s.

## Limits

- A new node trusts no archived run that it has not built itself. A query of an old period makes it index the archived blocks from there to its own, and fails until then. The other nodes answer meanwhile.
- An old balance or a dormant account's page reads every later archived run: up to five requests each, 64 runs at a time. At the customer's rate a year is 250 runs. That was not measured against a remote bucket.
- Verifiers postpone indexing above 100,000 entries/s. A gateway then answers for no period, since each balance needs the head. Observers do not postpone.
- Commands that read an archive scan its blocks. They could not know that a run is complete.
