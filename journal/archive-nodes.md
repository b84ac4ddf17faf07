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
- **One statement that locked an archive's state twice** stopped every node with an archive at its start. It compiled without a warning, and only running a node showed it.

## Measurements

MEASUREMENTS

## Open

- Only SeaweedFS on loopback was run. Regions, Object Lock and virtual hosts follow the documentation and the source of `object_store`.
- Snapshots are not scrubbed, and only those below an archive's first are copied from another.
- A wiped node's gate rests on names. It cannot tell an archive of another log with the same genesis and keys until the two overlap.
- If a recovery's base lies inside an object, a writer writes the surviving part again from its log. It holds that part unless its retention is shorter than that of the writer that ended the object.
