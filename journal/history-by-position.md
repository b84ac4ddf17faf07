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

## In the archive

[The first design](archive-objects.md) had one index for each day, which a node would check by a keyed sum over the postings. Runs that end at multiples of position 2^28 are simpler. Their bytes follow from the entries, so every node builds the same
file, and checking the archive's copy is a comparison. A quiet log also gets few runs instead of one a day, each of which a wallet's page would search. The price is up to one run, about 3.5 GB, on the node's disk beyond its retention.

## On real processes

MEASUREMENTS

## Limits

- A new node trusts no archived run that it has not built itself. A query of an old period makes it index the archived blocks from there to its own, and fails until then. The other nodes answer meanwhile.
- An old balance or a dormant account's page reads every later archived run: up to five requests each, 64 runs at a time. At the customer's rate a year is 250 runs. That was not measured against a remote bucket.
- Verifiers postpone indexing above 100,000 entries/s. A gateway then answers for no period, since each balance needs the head. Observers do not postpone.
- Commands that read an archive scan its blocks. They could not know that a run is complete.
