# The archive's objects

`crates/archive` writes and verifies the objects, and its example `measure_archive` gave the measurements. [archive-nodes.md](archive-nodes.md) has their use by nodes.

**Problem.** The log grows by 2 TB a year and must be kept for seven. Each node archived in its own segment boundaries and inferred safety from what its peers stated about theirs, which was behind
most bugs that lost history. Nothing read an archive online, every audit started at the genesis, and every backup was a full copy. One receipt decoded a whole block and rebuilt its tree.
Object storage and small frames both change the format, so they are designed together.

## Layout

An archive is a directory or `s3://BUCKET/PREFIX`. A reader trusts neither the storage nor the writer, and where several objects hold the same data it takes any that verifies.

| Path | Holds |
| --- | --- |
| `archive.json` | `format_version` (1) and `cluster_id` |
| `links/HASH` | One epoch proof or recovery proof |
| `logs/INCARNATION/blocks/DAY-HEIGHT-POSITION/NAME` | A permanent block object. The prefix names the UTC day and its first block. |
| `logs/INCARNATION/tails/NAME` | A block object that ends at a backup's head |
| `logs/INCARNATION/snapshots/TIME-HEIGHT.HASH` | A finality proof and the state manifest of its block |
| `logs/INCARNATION/backups/FIRST-LAST.HASH`, `expired/HEIGHT` | Empty. They record [a finished backup and an expiry](archive-commands.md). |
| `chunks/INDEX-COUNT-ROOT` | One chunk of a state |
| `history/NAME/PART` | One [whole run](history-by-position.md#in-the-archive) of the account index |

`NAME` is `RANGE.OVERLAP.LAST_HASH.CONTENTS_LENGTH.CONTENT_HASH`. `RANGE` is a segment's six numbers: heights, positions and times. Structures are borsh, and hashes are BLAKE3 with keys under `attestlog/archive/`.

## Block objects

An object ends after a block that ends an epoch, has a height that is a multiple of 2^16, or reaches a multiple of position 2^20, and where the next block's time passes a multiple of ten minutes or of the
snapshot interval. Two adjacent headers decide that, so writers agree on the ranges without talking, and one skips what another has written. That gives about 500 objects a day, of up to about 40 MB.
Readers do not depend on the rule: a range may begin or end at a gap, and attachments end an object early at 256 MiB.

Nodes keep different certificates, so an object continues to its writer's next one. Those `OVERLAP` blocks are also in the next object. Equal ranges can thus have different bytes, and the name tells them apart.

| Part | Content |
| --- | --- |
| Table of contents | The cluster id, the entries of a frame, each span's range, the id index's key and page bounds, and the offset, length and hash of each section. Its hash is `CONTENT_HASH`. |
| For each **span**, about 1 s of blocks: headers | A segment's header section, with one certificate, for the last block |
| Envelopes | Their lengths, signatures and attachments. No receipt reads them. |
| **Frames** | The entries of 1,024 consecutive positions as [a segment's frame](segment-frames.md), with the Merkle siblings of the first and last block, which the frame may cut. The measurements below are of the first codec: 64 columns, each constant, raw or zstd. |
| Id index | A segment's pages of 1,024 items. The key derives from `LAST_HASH`, so a reader can recompute it, and a client cannot know it while choosing ids. |

A frame's siblings are the roots of the subtrees outside it, so a frame and a header give a receipt whatever the block's size. That is two concurrent ranged reads. One read would need a certificate in each frame, and nodes keep only one a second.
After a change of keys the receipt also needs the skip links to its epoch's boundary. Their heights follow from the two ends alone, so they are read at once. For an epoch of a year at 150 blocks/s that is typically 93 headers in 18 objects (computed).

Sections have hashes instead of checksums because a faulty writer could replace an index page after a node has verified it, and so make a paid id look absent. With hashes the name determines every byte.

### Frame size

The workload is that of `measure_storage`, with 31 verifiers: 60 s at 25,000/s in envelopes of 100, and 600 s at a quiet 300/s with one transfer an envelope and 150 blocks/s. The limits are 45 bytes a transfer at peak, and 63 kB/s when quiet.
Sizes include headers, certificates and the id index. Times are for the peak load, on two cores of a busy virtual machine, with a directory in the page cache. They are the range of three alternating runs. Writing and the read-back use one thread, and writing starts from decoded blocks.

| Entries a frame | Bytes a transfer | Quiet, kB/s | Decode and prove, p50 µs | Whole receipt, p50 µs | Read for it, kB | Writing, million/s | Read-back, million/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 128 | 38.0 | 51.2 | 33 to 41 | 450 to 480 | 27 | 1.0 to 1.1 | 1.6 to 1.8 |
| 256 | 35.3 | 50.7 | 46 to 65 | 450 to 510 | 30 | 1.2 to 1.5 | 1.7 to 2.5 |
| 512 | 33.0 | 50.2 | 60 to 81 | 440 to 540 | 36 | 1.6 to 2.5 | 2.1 to 3.0 |
| 512, with zstd for every column | 34.5 | | 69 to 96 | 410 to 600 | 37 | 1.7 to 2.3 | 1.8 to 2.6 |
| **1,024** | 31.9 | 50.0 | 94 to 118 | 490 to 560 | 47 | 2.2 to 2.6 | 2.4 to 2.6 |
| 4,096 | 31.2 | 50.0 | 230 to 300 | 660 to 820 | 115 | 3.5 to 4.5 | 2.2 to 3.7 |

Today's segments take 31 bytes and 50 kB/s. The guess was 512, but below 1,024 a whole receipt gains almost nothing: most of its time does not depend on the frame, since it also reads 20 kB of headers and verifies 21 signatures. And 1,024 leaves room for the account index.
Each object states its own size, so a node's segments may choose another.

Against SeaweedFS 4.18 on loopback, a receipt took 1.6 to 2.1 ms with the object open. By id, with nothing cached, it took 10 ms, 10.5 requests and 173 kB. Writing reached 1.7 million transfers/s (0.1 in the run just after the server's start), and the read-back 2.1 to 2.3.

**The overlap is costly at high rates.** At 1,000,000/s an object lasts about as long as the distance between two certificates. In a run of 2 s the first object repeated almost all of the second, for 45.7 bytes a transfer. So sealing must keep a certificate at each object's end.

## Incarnations and links

An object lies under the [incarnation](incarnations.md) of its last certificate. A reader lists only its own lineage, and ignores each name whose last block a recovery has replaced. The writer then sees a gap from that object's first height, and fills it.
So an archive continues across a recovery, and the replaced objects remain as the record of what was lost.

A writer stores its links before any block. A tool derives their order, and follows the only latest incarnation. Two unrelated ones need a checkpoint. A prefix under `logs/` without a valid proof is an error, since the loss of one link would
otherwise make the replaced log pass for the current one. A node never takes a recovery from an archive.

## Listing

Seven years are about 1.3 million objects, and S3 lists 1,000 names a request. Listing the 2,557 day prefixes takes three requests and maps a time, height or position to a day, which takes one more (three for a day at peak).
No manifest or head pointer exists, so nothing can disagree with the objects. An archive that has lost its last objects looks like an older one: only a node, or an audit with an earlier head, can tell.

## Writes

| Operation | Design | Why |
| --- | --- | --- |
| An object | One unconditional `PUT`, or a synced file that is renamed | Its name determines its content, so a race or a retry writes the same data. The same call repairs a damaged object. |
| `archive.json` | `If-None-Match: *`, only into an empty location, and then read again | Two clusters must not share a prefix. It is the only conditional write. |
| Multipart uploads | None | An object is far below the 5 GiB of one request, and its name is known only at its end. |
| Deleting | Only a tail, after its blocks were read back from permanent objects or a higher tail, and what an expiry cuts off | Two backups can never delete each other's only copy. |

Credentials come from the `AWS_*` variables. Without any, `object_store` asks the instance metadata service, so that case is refused unless `AWS_METADATA_ENDPOINT` is set. Its directories need `with_fsync`, which is off by default.

## Snapshots

A writer archives the state after the last block of each snapshot interval, and a backup adds its source's latest one. A reader accepts any height. The chunks come first and the manifest last, so a listed snapshot is whole.
A chunk is named by its index, its count of cells and its root, and is checked against the manifest, which the certified header commits to. An unchanged chunk, such as a full run of keys, is written once.
The writer finds such chunks by reading them, which also repairs a damaged one and resumes after a kill.
That makes a second backup cheap, but saves little from one day to the next: keys live for a day, and a busy ledger changes every chunk of accounts. By arithmetic, 40 million accounts and 62 million keys are 1.4 GB a day, or 7.5 bytes a transfer.

A restore needs a snapshot, the blocks of its id window and those above. Expiry cuts at a snapshot's id window, and deletes the chunks that only expired manifests name.

## The account index

This first design was not built. [Runs that are the same on every node](history-by-position.md#in-the-archive) replaced it.

A **posting** is an account, a position, and the change of that account's balance. The postings of one snapshot interval are sorted and cut into parts of about 64 MB. A part has a table of contents and pages of LEB128 deltas, and each page begins with
its first account's total change so far. A manifest names the parts. So an account's day costs three reads, and a balance is the previous snapshot's plus a sum, with no frame read.

| Option | Bytes a transfer | One account's day | A dormant account's year |
| --- | --- | --- | --- |
| An index in each block object | 11.6 | 1,000 reads | 365,000 reads |
| **One index for each day** | 11.0 | 3 reads | 1,100 reads |

The sizes are counted, without page overhead, for the workload above and 185 million transfers a day. The changes are 3.9 of the 11.0 bytes. Blocks and index make 43 bytes a transfer, and snapshots bring an archive to about 50.
Postings hold changes instead of balances so that blocks alone determine them. A node checks an index without sorting anything: during each read-back it adds a hash of every
posting, under its own secret key, to a sum. It then streams the index, checks its order and totals, and compares the sums.

Open: a tool without a ledger needs an account's slot to find its chunk. Slots never change, so one untrusted table from account to slot can serve all days.

## Nodes

- **Read-back.** A node reads a permanent object whole, verifies its certificates, blocks and frame proofs, recomputes its id index, and compares the last hash with its own log. It checks the links likewise, and `archive.json`, since an unmounted volume leaves a writable directory. It then records the name, and prunes only what it has
  recorded for every archive. That reads as many bytes as the log grows.
- **Absence.** A receipt verifies from any object. An id is absent, or a history complete, only by objects that the node has recorded. A wiped node reads the few objects of an id's window whole when it is first asked. For a history it needs that day's blocks once.
- **Segments** take the same spans and frames, with checksums, and sealing keeps the first certificate at or after each object's end, so that the overlap is usually empty.

## Rejected, and wrong guesses

| Option | Why not |
| --- | --- |
| Ending an object with only the linking headers and their certificate | The first draft. A recovery's base needs its own certificate, so a restore would have dropped up to a second of archived payments, and with them the last object. |
| Frames aligned to the subtrees of a block, with the roots in a table | Blocks of 2 and of 65,536 entries need different cases. The range proof that receipts already use covers any cut. |
| A read-back that checks the decoded blocks and the frames' siblings | A test that flips bits under consistent hashes found an object that passed and gave an invalid receipt: a block takes each envelope's signer from its first entry, so the other entries' went unchecked. Each frame is now checked as a receipt would be. |
| One flat prefix, searched by `start-after` | It finds a height in one request, but no time or position, and a directory cannot be listed from an offset. |
| Comparing a read-back with a new encoding | The bytes depend on the writer's certificates and on its version of zstd. |
| A manifest with compare-and-swap | It needs conditional writes from every server, and is a second record that can be wrong. |

## Limits

- A writer that can delete or overwrite can destroy the archive, though it cannot forge a block without the keys of a quorum. Two archives with separate writers' credentials, or versioned buckets, cover that.
- Blocks below a gap that no kept certificate follows cannot form an object.
- A directory's read-back may come from the page cache.
- Nothing was measured against a remote service. There a receipt from the genesis alone takes about ten round trips in series, and three more after a change of keys.
