# Snapshots that share chunks, and restarts that are bounded

**Problem.** Release 0.3.0 wrote every chunk into one file and slept 10 ms after each, which is 30 MB/s. With 40 million accounts and 100 million keys a snapshot took 41 to 78 s,
so under load it was stale when it ended. A restart replayed up to 90 million entries and took 50 to 85 s, although `snapshot_interval_entries` promised 10 to 15 million.
At 2.5 billion keys every snapshot would have written 40 GB.

[docs/snapshots.md](../docs/snapshots.md) describes the result. Only the chosen design was built; the other options were rejected by calculation.

## Where the chunks go

| Option | Verdict |
| --- | --- |
| A file for each chunk | 94,000 files at the full state, each with a sync. A backup that reads a snapshot while the node replaces it would need them all open. |
| A file of runs for each snapshot | Up to thousands of files in a key's lifetime, with the same problem. Merging them would write keys twice. |
| A fixed slot for each run's number | No allocation, and a repair mends both snapshots. But after a recovery another log has other keys at the same number, and an interrupted state sync would overwrite the only copy. |
| **Append-only packs, each an eighth of the live keys** | Chosen. About 50 files while the keys grow to 40 GB, and 9 once they expire as fast as they come. Runs expire in order, so no pack is compacted. |

Sharing costs independence: one damaged chunk would spoil both kept snapshots. For keys that is the price of writing them once, and peers repair them.
Chunks of tables are therefore shared only with the snapshot *before* the last. The two kept ones stay independent, as they were, and unchanged accounts are still not written.

Unused packs are found by reading the footers, with no counts on disk. While a footer is unreadable or a writer is open, none is removed.

**A wrong expectation: unchanged accounts save nothing under load.** A chunk has 32,768 accounts, and between two snapshots even the coldest one gets hundreds of `bench`'s skewed payments.
Every measured snapshot wrote all accounts. So the bytes for each byte of new keys are 1.0 for the keys, and 3.2 with 40 million accounts counted too.
Storing only the changed accounts of a chunk would lower that, but every read of a chunk would then merge a chain of differences. It was not built.

## Pace

A fixed rate is either too slow for the highest load or too fast for a quiet one. The snapshot now has a deadline in entries: it begins at two thirds of the interval, and must end at the interval.
On schedule it pauses for four times each step's duration, which needs no knowledge of the disk. Behind schedule it does not pause.

A chunk was hashed twice, by the ledger and by the writer. Now it is hashed once. Behind schedule, the thread spent two thirds of its time in direct writes, two or three for each chunk, and a snapshot of 500 MB took 4 to 10 s on a disk that others used too.
One write for each chunk did not change that. A late snapshot now writes 4 MB in each call.

The default interval was a quarter of the accounts: 50 to 75 million entries for 200 million accounts, whose replay alone would take most of the required 30 s. It is now the square root, with the same value at 40 million.

The scrubber needs 30 minutes for a snapshot of 2 GB, and snapshots now last seconds under load. It drops a removed one at once, and continues at the same chunk of the next. Otherwise it would never reach the keys.

## The restart

With the replay bounded, 60 million keys still took 14 s, and a profile showed the id window as the largest part. A start decoded and hashed every block of the 65 s below the snapshot, and only then replayed.

- The replay needs the ids only to recompute `duplicate` and `out_of_window`. The blocks are final and the state root is checked afterwards, so it takes both from the logged results. `audit --replay` still recomputes them.
- So the ids are restored at the same time as the records, and only those of the last block's window.
- They come from the segments' frames, which are checked by their checksums like the id index, and not from blocks, which are encoded again and hashed.

## A wiped sequencer

A node asked its peers for their heads through the mesh, so it was connected while it loaded its state. Verifiers would wait for such a sequencer, which therefore never asked, and built a genesis state only to discard it:
17 s with 200 million accounts. Every role now asks on connections of its own, before it joins the mesh.
A node that is within `max_replay_entries`, and then finds that no peer holds its next block, still builds its state first. The state sync reuses the memory and the unchanged chunks.

## Measurements

`benchmarks/restart.py` on a 32-core AMD EPYC virtual machine: one verifier and one sequencer on 4 cores each, `bench --keys --unlinked` at the stated rate, then SIGKILL of both. The nodes are ready half a second after the later load.
The verifier's data was on a virtio disk that builds were using too, and the sequencer's in memory. One run each.

| Binary | Accounts; keys | Load | Until the state is loaded: verifier; sequencer, s |
| --- | --- | --- | --- |
| 0.3.0 | 40M; 100M | 0.82M/s, its highest | 86.2; 86.0 |
| Shared chunks and the pace | 40M; 60M | 1.09M/s | 13.8; 11.3 |
| And the ids beside the records, from frames | 40M; 100M | 1.25M/s | 9.2; 7.4 |
| The same | 200M; 94M | 1.25M/s | 19.3; 14.2 |
| And the faster keys, with one write a chunk | 40M; 100M | 1.85M/s, its highest | 14.8; 8.4 |
| And writes of 4 MB | 40M; 100M | 2.0M/s | 15.2; 9.8 |
| The same binary, the verifier alone, twice on one directory | 40M; 100M | 1.91M/s | 14.3 and 10.8 |
| And a pool for the ids, alternating with that row | 40M; 100M | 1.91M/s | 12.3 and 10.1 |

The faster the load, the more ids the window holds: at 2 million a second it has all 100 million. The last rows took 37 to 51 s of processor time, with no function above a tenth, so four cores are the limit.
Three restarts took 9.6, 15.2 and 15.5 s until ready, so after the highest load the required 15 s are about the time it takes, with no margin. The pool's gain is within the noise.

### The large state

One sequencer on the disk and two verifiers in memory, with `retention = "1s"`, 200 million accounts, and the highest load of 1.72M/s. The machine's other 16 cores were saturated by builds. One run.

| Measure | Required | Measured |
| --- | --- | --- |
| Restart of all three with 250 million keys | 30 s | **36.3 s, a miss**: 16 to 19 s for the snapshot and 112 million ids, and 14 to 20 s for the replay |
| A wiped sequencer with 280 million keys, default rates, no load meanwhile | 180 s | 113.5 s: 83 s for the chunks, and 29 s for the id window |

**At that load the interval does not bound the replay.** It was 48 to 65 million entries, against 22 to 33 million. A snapshot of 2.2 GB took 14 to 28 s on four saturated cores, and 5 s once the load had ended,
so snapshots followed each other without a pause. One thread copies, hashes and encodes every chunk, and waits for the executor's lock before each. Doing that on the pool when the snapshot is late should
halve the replay, at some cost in the highest rate. It was not tried. With 94 million keys at 1.25M/s, the restart took 19.7 s.

### Payments during a snapshot

40 million accounts, 250,000 keyed transfers/s for 22 s, both nodes on the shared disk. The median second's p99 was 20 ms during the snapshot of 8.5 s, and 17 ms outside it; the whole run's p99 was 32 ms.
Release 0.3.0 had 49 ms, and its snapshot did not end within the run. One run each, and the disk's other users cause larger differences than that.

### The two known issues

Both stay open. `k54` waits for a download at the servers' rate, which this work leaves as it was.
`k53` replays 14 million entries without keys. `benchmarks/restart.py` gave 4.9 s for that load, and 4.5 s with 0.3.0, so it shows neither the fault nor a gain. The case itself needs idle cores, and failed on busy ones.
