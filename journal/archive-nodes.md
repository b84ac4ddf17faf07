# How nodes use archives

[archive-objects.md](archive-objects.md) has the format, and [docs/archives.md](../docs/archives.md) the behaviour. The code is `crates/archive/src/set/` and `crates/node/src/archiving*`.

**Problem.** Each node copied its segments to its own directory inside storage's maintenance step. A hung volume delayed sealing and prevented the start, and holes, refills, early copies and
replaced logs each had a mechanism in the pruner, about 1,000 lines with the timeout around the file system. A node must now write or only read shared archives, and prune nothing that it has not verified there.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What storage knows | One input, `ArchivedHeights`: stored, complete, prunable. The pruner has 70 lines, and the simulator can supply the input. | Archiving inside maintenance needs a timeout around every call. |
| What a writer writes | Each pass lists, and writes what the log or another archive has and this one lacks. New blocks, holes, damage, a recovery and a new archive are one case. | A cursor needs a second path for each of the others, and is wrong after a wipe. |
| When a node reads back | At nine tenths of the retention. A writer also verifies at once, and records nothing. | Reading back at once would prune on a result that is 90 days old. It would also make all nodes verify the peak's objects during the peak, and nodes without retention download the log twice. |
| The record | One append-only file of names for each day, listed through the same `Catalog` as an archive. It is a cache: a lost line costs one download, so a full disk does not stop pruning. | All names in memory are 220 MB after seven years (computed). A second search structure would repeat the catalog. |
| Mending from another archive | Copy the bytes under the same name | Encoding anew gives another name if the certificates differ, which every node would have to verify again. |
| Mending from a peer | An expired height that no archive has counts as missing, so the backfill fetches it. The node first imports the span above the hole, whose hash anchors the download and whose certificate ends the object. | A second download path in the archiver |
| Two writers | One that sees another's object waits four polls, until it has written one itself. | An election needs messages, and a duplicate costs only space. |
| The daily state | The executor pins the interval's last height when it finalizes the next block. The writer uploads from the pin, and falls back to the current state. | A local file first costs another snapshot of disk space, and the node's own snapshots come at other heights. |
| Short retentions | An object also ends at each multiple of a retention below ten minutes. | Otherwise `retention = "1s"` with `archive_directory`, which worked, would wait ten minutes. |

An object's overlap does not count as stored. The next object would otherwise begin above it, and a search by time would miss the overlap where it reaches into the next day.

## Wrong guesses

- **A fifth of the disk as the backfill's limit.** The first process test never mended its hole, on a shared disk with 13 of 252 GB free. The limit is now the expired bytes that the node holds against the free bytes, which needs no constant.
- **A pause flag that a thread polls** let an urgent backfill put 79 MiB on a disk that allows 42. Storage now compares with the limit itself.
- **Two objects a pass.** A pass lists twice, so with objects of a second on a busy machine the backlog never drained. A batch is now limited in bytes.
- **No cache.** A page of 1,000 archived entries read the same table of contents, headers and frames for every block, and took 5 s on starved cores. Verified sections now stay in memory, 16 MiB for each archive. A read-back never uses them.
- **One set of `AWS_*` variables.** Two buckets in two regions, the usual case, could not work, and with virtual hosts both locations were one bucket. A review against the source of `object_store` found both.
- **One statement that locked an archive's state twice** stopped every node with an archive at its start. It compiled without a warning, and only running a node showed it.

## Measurements

`python3 -m benchmarks.archiving`, on a 32-core AMD EPYC virtual machine whose other 16 cores and whose disk were busy with builds. One million accounts, and payments at 25,000/s in open loop.
Turns with and without archives alternate. Each turn lasts 6 or 8 s, so one slow sync decides its p99.

| Scenario | Storage | Archived into each of two, million/s | p99 without, ms | p99 with, ms |
| --- | --- | --- | --- | --- |
| `backlog`: the only verifier writes and verifies, 3 threads an archive on 6 cores (rejected) | All on the shared disk | 2.2, 2.6, 2.1 | 13.4, 11.2, 15.4 | 21.4, 59.3, 27.8 |
| `backlog`, 2 threads an archive on 8 cores | All in tmpfs, so syncs are free | 2.2, 1.9, 1.9 | 9.9, 9.9, 10.2 | 10.7, 13.5, 11.1 |
| `backlog`, 1 thread an archive on 6 cores | The log on the shared disk; two SeaweedFS buckets in tmpfs, on 4 other cores | 0.96, 1.05, 1.01 | 21.5, 50.9, 61.5 | 22.0, 379.1, 53.0 |
| `steady`: six nodes on 12 cores all read back and prune | All in tmpfs | the payments' rate | 10.3, 10.5, 10.2 | 11.0, 10.2, 10.1 |
| `steady` | All on the shared disk | the payments' rate | 49.1, 50.1, 12.4 | 11.9, 128.3, 12.3 |

Half of the cores for each archive left the payments none, so each now gets a quarter. On the shared disk the turns without archives already differ by up to four times, so those rows neither show nor exclude an effect.
A p99 at most 20% higher is thus shown only without real syncs: in all three steady turns, and in two of three with a backlog.
On a quiet machine at 7fc9966c, with everything on one disk and 16 cores for the verifier, `backlog` archived 3.9, 3.6 and 4.0 million/s, and p99 rose from 10.5, 9.9 and 15.0 to 52.0, 47.5 and 34.5. **That misses the limit.** Pacing the writes is untried.

## Open

- Only SeaweedFS on loopback was run. Regions, Object Lock and virtual hosts follow the documentation and the source of `object_store`.
- Snapshots are not scrubbed, and only those below an archive's first are copied from another.
- A wiped node's gate rests on names. It cannot tell an archive of another log with the same genesis and keys until the two overlap.
- If a recovery's base lies inside an object, a writer writes the surviving part again from its log. It holds that part unless its retention is shorter than that of the writer that ended the object.
