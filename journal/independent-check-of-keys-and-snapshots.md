# Independent check of keys and snapshots

Someone who wrote neither the shared chunks nor the runs of keys in them tried both on real processes, beside archives, pruning and a restore. The commit is b705e693.

Two sequencers, four verifiers and an observer pruned after 6 s into one directory, with a snapshot every 200,000 entries and an id window of 8 s. `bench` sent 25,000 keyed transfers/s for 130 s, which fills about 100 runs of keys.
Three more callers paid one account through the gateway, each time with one new key and three random earlier ones, and without ids.

Every few seconds one of these happened: a node was killed, a node was wiped, 300 bits of one pack of a stopped or running node were flipped, or all nodes were killed. At the end every key was sent again. Then every
data directory was deleted, the nodes were restored from the archive by the runbook, and every key was sent once more.

| Seed | Faults | Keys | Retries | Answers that differed from the first | The payee's balance | `audit --archive --replay` |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 19 | 2,419 | 12,064 | 0 | Equals the committed keys, before and after the restore | Valid |
| 2 | 18 | 2,231 | 11,127 | 0 | The same | Valid |

Each node was back within 6 s. Killing all of them stopped the log for 4.5 s, on cores that builds shared.

Not covered: expiring keys, a full capacity, epoch changes, power loss, and liars. The check did not record which flipped packs were read before they were replaced.
