# Exports, the feed, the sink and import

All figures come from one 32-core virtual machine with one disk, **shared with compilers and other clusters** (load
average 50 to 150). Wall times are therefore pessimistic and noisy; CPU times are steadier. The cluster had 4
verifiers, 2 sequencers and an observer on loopback, under `bench --rate 25000`.

## Balances at a past height in bounded memory

Settlement needs 40 million balances as of midnight, some hours later. Nodes keep only recent states.

| Option | Memory | Work | Verdict |
| --- | --- | --- | --- |
| Replay from the genesis | The ledger: 2.9 GB measured | The whole log, at a few million entries a second | Hours after a year. Kept, without execution, for sources on disk. |
| Nodes keep a snapshot for each cut-off | None | None | Cut-offs must be known in advance, and the disk belongs to voting nodes. Not built. |
| Stream the current state, and subtract a table of later changes | 50 bytes for each account touched since: up to 2 GB | The log since the cut-off | Not bounded. Not built. |
| **Current state in a temporary file; undo later entries in passes of 3 million accounts** | 0.4 to 0.5 GB measured | The log since the cut-off, and one pass over the file for each 3 million accounts | Chosen. |

The result is hashed and compared with the state root of the cut-off height, so the tool need not execute or trust
anything: a wrong reversal cannot produce a file. Sums commute, so the log is still read forward, with the audit's
pipeline.

What I had overlooked: the state root also covers the frozen flag and the signer table. A freeze of a frozen account
was going to be `committed` as a no-op, and such an entry cannot be undone without knowing the earlier flag. The ledger
now rejects it (`account_frozen`, and `not_frozen` for the reverse), so every committed operation is invertible.

The first run on real nodes failed: a node offered the state one block behind its published head, because the executor
finalizes shortly after publication, and the client rightly rejected that from every node. The node now waits.

| 40 million accounts, under load | Wall time | CPU | Peak memory | File |
| --- | --- | --- | --- | --- |
| CSV | 11.9, 13.6, 18.7 s | 7 to 8 s | 43 to 193 MB | 1.35 GB |
| Parquet | 20.4 s at load 57; 27.8 s at load 117 | 15 to 16 s | 175 to 205 MB | 42 to 46 MB |
| Parquet, 1.3 million transfers back; 4 million back | 22.4 s at load 53; 32.8 s at load 135 | 17 to 19 s | 408; 469 MB | 42 MB |

Three more runs of each format at load 46 to 76, again at 25,000/s, took 11.0, 12.0 and 12.4 s as CSV and 18.7, 17.2 and
17.3 s as Parquet, in at most 142 MiB. Parquet's wall time now equals its CPU time, so the one writer thread is the limit.

The generated balances are mostly equal, so real Parquet files will be larger. Encoding the columns of a row group in
parallel gave the same bytes but no gain on this machine (14.4 and 23.8 s against 13.9 and 13.1 s, at load 150) and
took 600 to 740 MB instead of 100, so the writer has one thread.

## The export moved the p99, through the disk

I expected the cost to be on the node that serves the state, so the tool prefers an observer and asks for one chunk at
a time. The measured cost was elsewhere: the single `fsync` of a 1.3 GB CSV file queued ahead of the verifiers' journal
syncs. The small Parquet file had no such effect, which pointed at the disk. Alternating the two versions in one run:

| Main job's p99 in ms | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| The 6 s before | 46 | 41 | 81 |
| During an export with one sync at the end | 307 | 471 | 388 |
| The 6 s before | 29 | 53 | 39 |
| **During an export that syncs every 4 MB** | **35** | **58** | **50** |

The export became 1 to 10 s slower. What remains is within the noise of this machine, whose p99 without an export
ranged from 29 to 93 ms in the same run. The temporary state file is never synced and usually dies in the page cache;
the kernel may still write it back during a long export, so a host without voting nodes is the better place.

## Formats

- Parquet has no 65-bit integer, and a balance ranges over plus and minus 2^64 - 1. Balances and sums are
  `DECIMAL(38,0)`; ids and amounts are unsigned 64-bit. A test gives DuckDB the extreme values.
- Row groups have a fixed row count and the metadata has no clock or source, so the bytes are the same from the cluster,
  a URL or a disk.
- Totals in a trailing CSV row would break every naive `SUM`. They go to a second file, which holds the table's SHA-256
  because two files cannot be renamed in one step.
- Entries: 1.25 million took 1.3 s as CSV (159 bytes each) and 1.7 s as Parquet (24 bytes each).

## Feed and sink

Both pull certified blocks by height, so exactly-once is a matter of where the cursor lives.

- **Feed.** A cursor file beside the output can disagree with it after a crash. Truncating a torn line would destroy
  data if the path were wrong. So the output is its own cursor: the feed produces its last line again, checks that the
  bytes match, and appends the rest. The same check refuses another cluster's file.
- **Sink.** An advisory lock would let a paused sink block its standby forever. Each transaction instead swaps the cursor
  row on the old chain head, then copies the rows. The loser reloads the cursor. A server-side timeout of 10 s ends the
  transaction of a paused sink.

At 25,000/s each used about a tenth of a core, and the newest row in PostgreSQL was 63 to 196 ms old. After `kill -9` of
each possible source node in turn, and of both tools, both held the 1,250,000 entries of the export exactly once.

The feed cannot see when a block became final, so `--report-lag` measures from the block's timestamp, which includes
both voting rounds: p99 37 to 182 ms by 5 s interval, while the main job's own p99 was 53 ms. To isolate the feed, I
compared the arrival of each line with the time at which `bench` had verified that transfer's receipt:

| Run, 40 million accounts | p50 | p99 by interval, no export running |
| --- | --- | --- |
| Load 55 | 1.2 to 1.7 ms | 7, 14, 14 ms; 61 ms in the first 8 s, when the main job's p99 was 200 ms |
| Load 80 to 135 | 10 to 13 ms | 22 to 39 ms |
| Load 75 to 84, three runs of 500,000 transfers, each with a new feed process | 11.9 to 12.3 ms | 26.3, 26.6, 25.3 ms |

The later runs probably followed a verifier, which batches finality for up to 15 ms; I did not confirm that. In the last
three, `--report-lag` gave a p99 of 56, 60 and 47 ms, and the main job's own p99 was 52, 48 and 39 ms.

## Import

| Option | Problem |
| --- | --- |
| Derive ids from the file's contents | An id must be within a minute of its block, so a run resumed an hour later could send nothing new. |
| Ids in the file | The same, and spreadsheets damage them. |
| Record finished rows | A crash between sending and recording pays twice. |
| **Record ids before sending; replace one only after a proven `expired`** | One sync for each envelope. Chosen. |

The journal records no results: a repeated run asks the log again, so it has one source of truth. One envelope of 2,048
rows is in flight at a time, because a row may spend what an earlier one paid in. 500,000 rows took 3.9 s, and 2.6 s to
run again.

A changed file is refused rather than treated as new. The likeliest change is the fix of one rejected row, and
importing the whole file again would pay everyone else twice.

Of 110 mechanically derived spellings of two sample files, one was misread: the decomposed form of an accented
reference gave other bytes than the composed one. References are now printable ASCII. The others gave the same rows, or
a message with the line and the cause; `1.001E+03`, `1,001` and `1001.0` are refused on purpose.
