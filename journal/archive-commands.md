# Backups, restores and audits on archives

**Problem.** Every backup was a full copy, every audit started at the genesis and failed once a node had pruned, and a past balance took a minute for each day of age.
None of the commands could use a bucket. [archive-objects.md](archive-objects.md) specifies the objects that they now read and write.

## Measurements

Two logs from `cargo run --release -p attestlog-tools --example generate_archive -- DATA --accounts 1000000 --transfers N --transfers-per-day 3000000 --archive ARCHIVE --skip-last-backup`:
10 and 100 days, 31 verifiers, 100 transfers an envelope, 0.64 and 6.9 GiB as archives. **They lay in memory (tmpfs), because the disk had no room, so no figure is for a cold cache.**
The commands had 16 cores of a busy virtual machine, four of which also ran another job. Times are of the whole process, in alternating runs.

| Command | 30 million | 300 million | Required |
| --- | --- | --- | --- |
| Adding one day, with its snapshot and read-back | 0.88, 0.82, 0.87 s | 0.83, 0.93, 0.88 s | The same within 20% |
| `audit --replay --resume`, one more day | 1.10, 1.03, 0.98 s | 1.10, 1.09, 1.10 s | The same within 20% |
| `export statement` of the sixth day, all accounts | 1.65, 1.29, 1.18 s | 1.42, 1.31, 1.76 s | The same within 20% |
| `export balances` at its start | 0.31, 0.21, 0.25 s | 0.36, 0.22, 0.31 s | |
| `lookup --archive`, with its receipt | 32, 26, 32 ms | 28, 28, 29 ms | 1 s |
| One account's statement of that day | 1.42, 0.95, 1.40 s | 1.15, 1.24, 1.31 s | 1 s |
| One account's `history` of that day, first 100 entries | 0.42, 0.42, 0.43 s | 0.44, 0.41, 0.47 s | |
| `audit --replay`, million transfers/s | 7.7, 7.7, 8.6 | 12.5, 12.4 | 5 |
| The same with `--jobs 1`; without `--replay` | 4.0; 19.4 | | |

The day was added with `archive import`, which runs the copier of `backup` without its tail, because `backup` first waits for a cluster. The replay took 4.2 and 5.6 GiB with 8 jobs, and 1.2 GiB with one.
My first comparison took each log's middle day, and the larger log's statement was 15 to 50% faster in all six runs. With the same day in both, that difference is gone. The likely cause is the
workload, whose accounts run empty after about 50 days, so that fewer transfers commit.

Beside 25,000 payments/s on 7 local nodes, with first backups of a verifier's 2 million entries in a loop on the same cores, the payments' p99 was 15.8, 19.7 and 23.2 ms, against
18.1, 24.3 and 18.2 ms without (alternating runs of 8 s). The other commands read only the archive, and were not measured beside payments.

A day here is 3 million transfers and a million accounts. The customer's has 60 and 40 times as many, and the daily rows grow with both.
A replay takes 0.9 µs of processor time a transfer, so 16 cores cannot pass 18 million a second.

**Missed:** one account's statement in 1 s. `export statement --account` and `history --archive` read the day's blocks and, for the statement, the whole snapshot. Only nodes use the account index.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a second backup trusts | The names in the archive, with one hash compared against the source for each run of blocks. It lists each day once. | Walking the objects with a header read for each, as a node's writer does: 1.3 million reads after seven years. Reading them back: that is the full copy again. |
| How a restore tells a pruned source from lost first objects, and an older backup from a lost tail | An empty object, `logs/INCARNATION/backups/FIRST-LAST.HASH`, written after a backup has succeeded. It can only make a command refuse, or excuse the start. | No record, as for a node's archive: deleting the last object silently restored an earlier height, which the old manifest had prevented. A record written first: a killed nightly backup would have made a good location refuse to restore. |
| The order of writes | Objects are encoded and read back in parallel, but stored in order | Parallel stores: a kill leaves a gap, and the restore then needs `--allow-gaps`. |
| Where a resumed replay gets its state | The later of a file beside the record, and the source's snapshot | Snapshots alone: a node has none as old as yesterday's audit. The file alone: saving it after each of a parallel replay's days would hold every ledger until the earlier days had ended. |
| Who verifies an archive's blocks for a tool | The object, whole, and the tool only links the batches | Undecoded spans for the tool's own verifier: an audit would then skip the frames' proofs and the id index, on which receipts rely. The cost is one more hash of each entry. |
| An absent id in `lookup --archive` | The verified blocks of its whole window | The id indexes, which a faulty writer can falsify. They only find a receipt. |
| The old files after an import in place | Moved to `imported/` | Deleted as they are converted: that saves the space, but a block without a certificate above it cannot be converted. |
| Giving up archived blocks in a recovery | `--without-archives` | Moving the archive aside, as before. The nodes share it, and one with `retention` and no archive would discard blocks. |

Periods of a parallel replay need no trust in the snapshots: a period ends by computing the state root that the next one's snapshot was checked against, and the ids of its window come from linked blocks.

## Expiry and a running writer

A writer skips a chunk that it finds. An expiry may delete that chunk before the writer's manifest appears, if only expired manifests name it. An age limit on chunks would only shrink that window.
Instead the expiry writes `expired/HEIGHT.running` and then lists the manifests, while a writer stores its manifest and then looks for that marker before its read-back. One of them always sees the other.
`expired/HEIGHT` stays, or the next backup of a node without retention would write the expired days again.

## What a second reader found

An audit divided the log at a snapshot that a recovery had replaced, and called the archive invalid. It did the same after two recoveries from one backup, whose sibling
incarnations also stopped every command without a checkpoint. And `recover` took an unmounted archive for an empty one. My tests had one recovery, and no snapshot in the replaced blocks.
The case `archive_mixes_logs_after_restore` now has both.

## Limits

- Blocks between the last certificate and a gap, up to a second of them, are in no backup. The old backups held them, though nothing could prove them.
- `recover list-lost` reads the latest incarnation of an archive. The replaced objects of an archive that has continued are kept, but no command lists them.
- An audit of a data directory or of running nodes is one period, so a kill loses its progress.
