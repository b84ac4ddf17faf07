# Account history on observers

The postings by height were later replaced by [postings by position](history-by-position.md).

## The problem

The fraud team asks for an account's entries in a time range, in pages. The log is ordered by position, so without an
index each query reads the whole period. The index must follow 25,000 transfers/s in bounded memory, with one fee account in
a third of the transfers and 40 million wallets that each appear rarely. It must also never give a partial answer as a
whole one, and three things make the log itself partial: a state sync leaves a gap that is backfilled later, retention
removes the start, and a damaged frame leaves a hole.

## What is indexed

Both designs map an account to the **heights** of the blocks that name it, not to positions, and take the entries from the
log. The fee account then costs one posting a block instead of 83, and a wrong index can never invent an entry. Reading an
entry decodes its whole block anyway, so positions would save nothing.

## Option 1: fjall, one cursor

Commit `5fa2aca` holds it: keys `(account, height)` with empty values in an LSM tree, and the last indexed height in the
same atomic batch. It was correct, and refused what it could not answer. Reading it against the three cases showed two
limits:

- The cursor stops at a gap. After a state sync, even the last hour stays unanswerable until the whole log is backfilled,
  which at 20 MB/s takes more than a day for each 2 TB.
- Nothing expires. Keys are ordered by account, so the pruned heights are spread over every table.

## Option 2: immutable sorted runs (chosen)

Postings collect in memory, and every million becomes one sorted file named after its range of heights. Eight adjacent
files merge into one, up to 4 GiB. A file is a sequence of self-contained 4 KiB pages of LEB128 deltas, so a lookup is a
binary search over the file, with no index or filter in memory.

The file names are the cursor. A rename publishes the data and its range together, and the work to do is always "held
heights that no file covers", newest first. That one rule handles a restart, a backfill, a deleted directory and a file
that failed its checksum. Retention deletes whole files. A query divides its range among the files, the buffer and the
uncovered rest; it reads up to 1,024 uncovered blocks directly, which hides the indexer's lag, and otherwise fails.

## Measurements

30 million generated transfers in blocks of 250: uniform payers among 40 million sparse ids, Zipf payees, a fee account in a
third. The 32-core machine was shared, with a load average of 110 to 200, so processor time means more than elapsed time.
The runs were measured three times with the example `measure_history`. fjall 3.1.14 was measured once, by a throwaway
program with option 1's keys and settings and one batch for each 10 blocks.

| A transfer | fjall | Sorted runs |
| --- | --- | --- |
| Bytes on disk | 21.0 in tables, 24.2 with its journal | 5.3 |
| Bytes written | 157 | 13 |
| Processor time of the process | 8.3 µs | 0.46 to 0.51 µs, generating and hashing the blocks included |
| Elapsed time | 13.1 µs | 0.8, 0.9 and 1.6 µs |
| Peak memory, in all | 342 MiB | 36 to 37 MiB |
| A wallet's heights, p50 / p99 | 0.13 / 11 ms | 0.37 to 0.93 / 0.8 to 9.3 ms |

fjall would have kept up with 25,000/s at this size, and its median lookup is faster, probably because each query here also
scans the unsorted buffer. But its index is two thirds of the size of the log (31 bytes a transfer), and its compaction cost
grows with the data. Pages for the fee account took 0.3 to 0.8 ms at the median, and for merchants 0.9 to 1.5 ms.

On a real observer (4 verifiers, 1 million accounts, `bench` at 25,000/s for 75 s, the same shared machine, one run):

| Measure | Result |
| --- | --- |
| Unindexed blocks after each step, sampled every second | at most 2 |
| Processor time of the two index threads | 0.38 s, or 0.5% of a core |
| Size | 2.1 bytes a transfer: these accounts are fewer and more skewed |
| A page over HTTP, limit 100, p50 / p99 | hottest account 2.1 / 8.3 ms; tenth hottest 1.7 / 7.8 ms; a wallet 0.5 / 9.8 ms |
| Restart with the index deleted, until a query of the whole log succeeds | 3.1 s |

Not measured: an index larger than the page cache, and one with hundreds of runs. A query for a quiet wallet searches
every run in its period, at about 20 page reads each, so a year of history on a cold disk will take seconds.

## A wrong first version

A query first took "the page's block budget plus one" heights from each run. A page that continues from a position can begin
with a block whose matching entries are all before that position. That block used up the extra height, so the page ended
without noticing that the run had more, and would have skipped the rest silently. Rereading the loop found it before any
test ran. Heights now come from a lazy iterator, and a page ends early only at a matching entry that it does not return.
The randomized test uses a budget of three blocks so that this boundary occurs all the time.

## Completeness

Receipts prove each entry of a page, and nothing proves that none is missing. A cluster's only observer, which has no stake, could therefore
hide a payment from the fraud team. Merging the pages of several observers helped only a cluster that has several.

| Option | Verdict |
| --- | --- |
| Compare the sum of the entries with the certified balance | Checks only a whole history, and misses rejections and entries that cancel. |
| An entry counter in the account's 4 spare bytes | Free to maintain, but a page needs the counter at both of its ends, and nodes keep no old state. |
| A sequence number for each account in every entry | Proves any page, and adds up to 8 bytes to a transfer's 31. Format 1's entries stay uncovered. |
| Sequencers index too | Complete only if an honest one answers in time, and their cores limit the rate. |
| **Verifiers index too, and a blocking set must return the same page** | Needs no new assumption, and covers rejections, duplicates and format 1. |

Honest verifiers are at different heights, so the client first takes a fresh head and ends the period at its timestamp. A page is then a
function of the log alone, and pages are compared for equality, without receipts or merging.

The price is the index on every verifier (the figures above: 5.3 bytes and about 0.2 µs a transfer, on threads of low priority), and a page
read by a third of the stake instead of by one node. Observers still answer for periods that a blocking set has pruned. The client does not
fall back to them when verifiers are merely slow or still indexing, since an observer could then omit entries again.

On machines of 4 cores the indexer then showed in the profiles of high rates: 0.13 of a core at 600,000 transfers/s and 0.47 at 1,300,000, which
is nearly twice the estimate, and invisible at 25,000. A verifier now postpones it while the log grows by more than 250,000 entries/s.
