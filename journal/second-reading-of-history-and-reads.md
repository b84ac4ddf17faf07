# Second reading of history, recovery and reads

A reading of the changes since 69484ef that decide whether acknowledged data survives and whether an answer is true, by a model that
wrote none of them. Each suspicion became a test before its fix. The machine was shared, so times are only indicative.

## Faults found

| Fault | Before the fix | Test |
| --- | --- | --- |
| A sequencer at its gate took no payments | No commit in 120 s | `test_history_gate.py` |
| The upgrade stopped a cluster whose logs had a common gap | No commit in 40 s, with disks of the real 0.1.0 binary | `upgrade_stops_no_verifier_that_lacks_blocks_and_gates_the_next_wipe` |
| A backup of a node that had not caught up succeeded | Exit 0, without an acknowledged block | `test_history_gate.py` |
| An id in an accepted loss stayed `pending` | `pending` | `test_history_gate.py` |
| An interrupted `recover` made an empty disk look intact | The verifier was not amnesiac after the first record | `interrupted_recovery_leaves_a_verifier_amnesiac` |
| A restart undid a restored node's longer retention | No missing range, so no backfill | `restored_node_misses_the_pruned_heights_...` |
| A verifier's first dissent was never reported | 7 of 32 seeds | `first_dissent_is_reported_although_a_second_follows_at_once` |

### Two correct parts stopped the payments

The gate lets a sequencer lead while it is not `ready`. The client, to detect a restored log, uses a sequencer only after it has shown the
latest verified header, and a node that is not ready refused that query. The simulator runs the submitter's engine without this connection
check, so it could not see that. It takes every sequencer at its gate, as after restoring them from a pruned verifier's backup while one
observer holds the rest. The outage would last as long as that backfill.

Skipping the check on `NotReady` was rejected: a restored sequencer is also not ready, and is what the check is for. Answering in any
state was rejected too: a forked node would hand out the old log's certificates. A sequencer now answers finality queries when only the gate
keeps it from being ready.

### The upgrade stopped the log

A disk without the gate's record counted as closed, which included every disk of 0.1.0. A cluster that had once pruned and then removed its
`retention` ran under 0.1.0, and stopped after the upgrade until `accept-loss`. A majority in the middle of a backfill would stop it too.

| Option | Verdict |
| --- | --- |
| Keep it, with its line in the changelog | An outage that protects nothing when no copy exists. |
| Let only lost ranges pass | Still stops the log for a whole backfill. No other restart does. |
| **An intact disk without the record is open** | Chosen. A disk that lost data writes "closed" at its first input, after its amnesia. |

The price: after the upgrade, `ready` does not show that 0.1.0 left too few copies. `history_safe`, the problem and the alert do. The first
disk no longer needs a special case. The "closed" record also tells `backup` that a log without gaps may lack its end, and `recover` now
writes it, because a damaged disk kept its old "open".

### The journal is atomic only by prefix

The vote writer orders its records so that every prefix is safe. `recover` wrote the lock before the vote record, and any safety record
makes a disk intact. It now declares amnesia first and ends it last.

### The missing report

`minority_is_outvoted_and_repairs_its_state` failed for seeds 15, 17, 19, 21, 24, 25 and 26 of 2 to 33. My first guess was that the
sequencer had dropped the block. The reports showed that the verifier had synced its state and dissented again on the next block, within the
100 ms that gather dissents. The second dissent replaced the first, so the investigation had no stake. This is a fault of the product, in
diagnosis only: the log stayed safe and live. The investigated dissents are now kept.

## Tried without finding a fault

On real processes:

| Scenario | Result |
| --- | --- |
| 4.1 million entries, 7 verifiers, default settings. Five groups of two verifiers, three of them with another node, each wiped when the last was `voting`. | `voting` after 2.3, 7.5, 1.4, 5.7 and 2.6 s. `audit --replay` found every entry on the three nodes checked. |
| `log_missing_blocks` just after each of those wipes | Never 0 |
| `backup` of those nodes | Refused three times with the heights, and whole twice |
| Every node but the observer restored, then `recover` (the existing test) | The payment keeps its position. |
| A flipped bit in the second of two overlapping archive segments | `audit` and `restore` fail at once. Repair was run only in the storage tests. |
| A node with an archive, wiped after its peers had pruned | It pruned past its new start after 22 s, with no problem left. |
| All verifiers wiped (1, 2 and 4) or all nodes restored (1 and 4 verifiers), with and without retention, then `recover` | Seven combinations. Payments resumed and every node became ready. |

By reading only:

- **A false log change.** Each `Replaced` compares two verified headers, and timestamps rise strictly. A false `Shortened` needs a quorum
  without an honest committer. A rejoined amnesiac reports its lock.
- **`expired` and the clock.** The clock only schedules work. `expired` needs signed absence by block time from a third of the stake.
- **The import's record.** Concurrent runs, retries and stale reads all end at the compare-and-set of a lease, and an id whose state is
  unknown stops the import.

## Changed tests

| Test | Verdict |
| --- | --- |
| `state_sync_survives_a_crash_at_each_disk_operation` | As strict. It always crashed at the end of the sync, and `ready` now comes later. |
| `only_sequencer_finalizes_a_locked_block_on_which_it_diverges` | As strict. It places the transfer that the seed used to. |
| Catch-up's request counts | As strict for the old requests. No test bounds the rate of requests for holdings. |
| The serving queue's times, 20 ms earlier | Still exact. The budget begins with its burst. |
| Storage: the moved backup tests, the block above a lost one, the first block before the backups | As strict |
| The harness | Stricter: wipes at random, reads across gateways, refused requests. |

## What remains

- Restoring every verifier from a pruned backup, with no or a longer `retention`, stops the log until `accept-loss`. The status gives the command.
- An accepted loss names heights. After a restore to below them, it also covers the new blocks at those heights.
- Holdings name heights, not hashes, so a node on a replaced log counts as a holder.
- A backup of an intact node that is merely behind or cut off succeeds, and prints its height.
- `recover` before a restored node's first start ends `Restored`, so a longer `retention` does not fetch what the backup's source had pruned.
