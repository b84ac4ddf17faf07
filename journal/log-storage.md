# Log storage

All figures come from one 32-core virtual machine (ext4, virtio disk) that was shared with compilers and other tests. The
load average reached 80, so sizes are exact and times are noisy.

## Problem

Two disk syncs lie on the path of every receipt, and 35 processes may share one disk. The same files must also hold
terabytes, at no more than 63 kB/s on a quiet night. These needs conflict: a fast sync wants padded, overwritten,
uncompressed files, and history wants dense immutable ones. So there are two formats, a journal and segments, and a
background step moves blocks from one to the other. Blocks and votes share the journal, because two files would cost two
syncs.

## Direct or buffered writes

A throwaway C program ran 35 threads, each writing and syncing its own file at a fixed rate for 3 s. The variants
alternated, three runs each. Cells give the lowest and highest run.

| Write | File | Buffered: p99 ms | Cores | Direct: p99 ms | Cores |
| --- | --- | --- | --- | --- | --- |
| 8 KiB, 300/s | pre-zeroed | 1.90 to 2.49 | 1.5 to 2.1 | **1.73 to 2.22** | 1.5 to 1.7 |
| 8 KiB, 300/s | growing | 2.53 to 2.82 | 2.2 to 2.4 | 2.75 to 3.17 | 2.0 to 2.3 |
| 1 MiB, 30/s | pre-zeroed | 15 to 28 | 0.6 to 0.7 | 21 to 27 | 0.3 |
| 1 MiB, 30/s | growing | 28 to 31 | **5.6 to 10.8** | 24 to 28 | **0.3 to 0.4** |

Every variant sustained the offered 35 x 31 MB/s. Pre-zeroing alone takes 0.5 to 1 ms off the p99 of small direct syncs.
Direct I/O alone takes off 0.2 to 0.3 ms, and has a worse median for large overwrites (13 to 18 against 10 to 11 ms). It won
on the last row: a buffered write to a growing file touches new page-cache memory, which is very slow on these machines
and burned up to a third of the cores. Segments and snapshots are always growing files, so they use direct writes too. That
also paces their write-back, with no `sync_file_range` and no `unsafe`.

## Telling a torn tail from damage

A torn tail must be cut off silently: if a power cut made a third of the verifiers amnesiacs, the log would stop. Damage
must never be cut off, or a verifier could forget a vote. These options were reasoned through, not built:

| Option | Why not |
| --- | --- |
| One checksum for each record | A flipped bit in the last synced vote looks exactly like a torn write. |
| A second sync for a commit mark | It doubles the main latency. |
| One checksum for each 4 KiB page | Disks promise atomic sectors, not atomic pages, so a torn page would look like damage. |
| Search for a later record header after a bad one | A recycled file holds old payloads, and clients choose payload bytes, so they could plant a header. |

The chosen format gives every 512-byte sector a checksum and its batch's identity, for 3.1% of the journal. After a crash
each sector is old or new, and valid either way. So a bad checksum is always damage, and a missing sector is damage exactly
when a later batch exists. Payload never begins a sector, so it cannot be mistaken for a header. The tests flip a bit and
truncate at each of 20,480 offsets, and all are reported. Zeroed sectors in the very last batch remain undetectable.

The rule needs at most one unsynced batch, so `append` only buffers and `sync` does the write. Each start opens a new file,
because the old one may hold sectors of a torn batch beyond its end. A file's name is only a slot, and its sectors carry
the sequence number, so rolling needs no rename and no directory sync. A test counts exactly two operations a batch.

After damage, the final height falls back to the last block that connects. The alternative, a higher final height with a
hole, would have needed a second recovery path in the node. This way the node is simply behind.

## Compression

`measure_storage history`, with the id index and certificates included. Commit 1a36847 holds the plain variant.

| Load | Plain zstd-1 | Columns, zstd-1 each | Target |
| --- | --- | --- | --- |
| 25,000/s, 100 an envelope: bytes a transfer | 40.4 | **31.3** | 100 |
| 25,000/s, 1 an envelope: bytes a transfer | 110.4 | **96.0** | |
| 300/s, 1 an envelope, 150 blocks/s: kB/s | 54.2 | **50.2** | 63 |
| Sealing at 25,000/s, million transfers/s | 1.66 to 1.85 | 1.76 to 2.48 | 0.5 |
| Sealing blocks of 20,000, million transfers/s | 2.15 to 2.77 | 2.88 to 5.18 | 0.5 |
| Verified read, ns of CPU a transfer | 242 to 254 | 257 to 280 | 800 |
| Verified read on 8 threads, million transfers/s | 27 to 29 | 15 to 26 | 10 |

Plain zstd was expected to be close, because the wire encoding already trims its integers. It was 29% larger: one entropy
table has to serve random id bytes and near-constant fields together. Columns are also no slower to write. They cost about
10% more CPU to read, and more than that in wall time for a reason that was not found. Under a load average above 40 both
variants fell below 10 million/s in single runs.

Frames span blocks, because a quiet block has two entries. Fields that follow from the parent header are left out. Leaving
out `body_hash` and `entries_root` too would save a computed 9.6 kB/s at night, but every finality proof would then have to
decompress and hash bodies. The target is met without it, so it was not built.

## Segment size

The journal can be reused only when its blocks are in a durable segment. At 300 transfers/s a 64 MiB segment takes 22
minutes, during which padded syncs write over a gigabyte of journal. Closing a segment every 10 s instead gives three
million files a year. So segments are closed early and merged later, and each merge at least triples its largest input. The
same code joins the small files of a backfill. A repair rewrites a segment without its bad frames, which turns damage into
an ordinary gap.

## What maintenance costs a vote

`measure_storage syncs`: 35 stores, 25,000 transfers/s, 200 syncs/s each, 30 s, alternating. The figure is the time until two
thirds of the stores have synced.

| Variant | p99 ms | p99.9 ms |
| --- | --- | --- |
| No maintenance (one growing journal file, nothing sealed) | 3.7, 4.1, 4.2 | 5.0, 9.9, 7.9 |
| Maintenance, equal seal intervals | 5.2, 4.9, 4.2 | 12.5, 12.4, 11.6 |
| Maintenance, seal intervals varied by 25% | 5.7, 5.2, 4.5 | 8.5, 26.6, 25.5 |

Maintenance adds about 1 ms to the p99 in these runs, which include the initial pre-zeroing. Varying the interval was
expected to help, since all nodes see the same timestamps and would otherwise seal together. On a shared disk it did not,
and the p99.9 was worse in two runs of three, presumably because anyone's flush delays everyone. It stays for nodes with
their own disks, where a quorum hides one node's stall. That case has not been measured.

## Bugs found

- Failing each operation of a run in turn showed that pruning did not sync the directory, so an older segment could come
  back after a newer one was gone.
- A node that lost its disk, backfilled and pruned again writes segments with other boundaries to the same archive. The
  first listing dropped partly overlapping files, which left holes. Found by reading the code.
- A task that kept failing ended every step with an error, and the caller's retry delay then starved sealing. Each task now
  backs off alone. Found by reading the caller.
