# Tools on a lagging disk, a pruned log and a restored one

## Problem

A node serves a final block before its disk has the certificate. Tools that opened the data directory took its last certificate for the
node's head: on 4fc387a, 8 of 10 backups lacked a payment that the node had just served, and `audit --min-height` called a healthy log
invalid in 18 of 20 tries. On a pruned log, nodes answered `Unavailable`, which followers retry, so the feed and the sink never ended.
`tests/test_tools_log_states.py` reproduces each case.

## Decisions

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| What must a backup hold? | The entries up to a fresh head, which `export --node` already waited for. All waits for a disk share `wait_for_log`. | The node's own head says nothing if the node is behind or stopped. |
| The node's machine has no client token | A block whose time is after the start plus the clock skew limit | Requiring a token would break the backups of every node that was set up with `init`. |
| When does a follower give up? | When a blocking set lacks the block and no node may still hold it | A blocking set alone is too early: an observer without retention may only be restarting. |
| When is a log invalid? | A gap or an early end is a verdict only for `--archive` | A node's directory may be behind or backfilling. It cannot be told from one whose segment was removed, so the audit names the height and fails with the verdict `incomplete`. |

## What failed

- The first version reported `Pruned` only below a node's pruned height. Removing `retention` resets that height, so that the node
  backfills. On a cluster that had pruned and then removed the setting, the feed still retried for ever. A node now gives that answer for
  every final block that it does not hold, and the client decides whether it is permanent.
- The client's check of a reconnected node accepted only `Unavailable` for a known header that the node lacks. With the new answer, a client
  that had been paused beyond the retention period would have refused every node. Found by reading each match on the error.
