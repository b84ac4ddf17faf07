# The history gate with archives

**Problem.** [The gate](history-gate.md) inferred safety from what peers stated about their archives and their retention. Each bug added a counter: 12 sums for each height, a file of the
peers' last lifetimes, and a consent to a removal that was an accepted loss in disguise. Seven known issues remained, such as a false claim of an archive that let the last holders leave.

**Decision.** A lacked block is safe if more than half of the stake holds it, the node's own archives list it, or its loss is accepted. The options below were compared by argument. Only the chosen ones were built.

## What a wiped node may conclude from a listing

A wiped node must not download seven years, so it knows only names. Suppose that an object is corrupt. Its read-back fails on every node, and they keep the blocks. Each wiped node then sees the name,
skips those blocks and reports `history_safe`, and the last wipe loses them.

| Option | Why not |
| --- | --- |
| Trust the listing | The loss above. |
| Trust it only for expired blocks | The same loss once the damage is older than the retention. A node without one would never be safe. |
| Read back each listed block that a minority still holds | One verifier without a retention, or a liar, makes every wiped node read the whole archive. |
| Require that a third of the stake has pruned the block, which implies a read-back | A wiped node has to repeat that claim without having read anything, and to store it. It is again a peer's word on which safety rests. |
| **Peers object** | Chosen. |

A node with archives states the blocks that it holds and has not read back. A third of the stake makes a listing count for nothing, so a liar can neither force a download nor open a gate. The statement needs no
storage, and is empty for expired blocks unless something is wrong. A node without a retention reads nothing back, so it objects only to what is not listed.

The first version also kept a node from `history_safe` while it lacked any listed and disputed block, even one that a majority holds. That guards against wipes of two verifiers of seven at a time, which can take four objectors to
two, less than a third. But nodes read back only shortly before they prune, so it made every wiped node fetch its whole retained period at full speed. It is removed in the commit "Let a majority's copies outweigh an objection".
What remains needs such wipes, faster than the backfill, and an object that is corrupt in every archive.

The same statement lets a verifier vote while its archive is unreachable. It cannot tell pruned blocks from lost ones then, but it backfills those that its peers say are not archived.

## Discarding

`min_archive_count = 0` is the operator's acceptance of a loss, so such a node states its expired heights as accepted. That replaced `expired_height`, `has_retention` and `lifetime_ms`. Two things had to stay:

- A node that discards nothing backfills what the majority discards, while a copy exists. Without that, two observers with the whole log could be wiped in turn.
- A discarding node stores the heights that it has given up with the majority. After a raised retention, no block of a wiped node is expired, so each wipe would remove one acceptance until no majority is left.

The plan also deleted the client's record of where each log begins, since reads now fall through to archives. That is wrong for discarding nodes: without it a pruned id stays `pending` while any node is down. A node with archives states no start.

## What is no longer protected

In a cluster whose verifiers discard, nothing counts the other copies. The only observer with the whole log may be wiped or removed, and a longer retention on a minority is not defended against wipes. An archive is the way to keep blocks.

## Epochs

The handover check is deleted. The ledger already requires that more than half of the new stake holds the retained log, and a member now counts unarchived and disputed blocks as missing, whatever their age.

## What the process tests found

| Test | Finding | Change |
| --- | --- | --- |
| `storage/empty_archive_backfill_fills_disk`, limit 42 MiB | The pause of a backfill of expired blocks was a polled flag, and the segments reached 79 MiB. Checked after each import, they reached 57, since two segments of 20 MiB are always in passage. | The limit is checked at once, and expired blocks are imported 6 MiB at a time. |
| `tests/test_archive_faults.py`, seed 1 | A pass listed the archive twice and then read back two objects. With an object a second, a restored node never drained its backlog, and stopped pruning. | A batch is limited in bytes, up to 32 objects. |

A second reading found that the first start with archives accepted the loss of everything below a still empty archive, although an observer held those blocks or was about to copy them. Such an entry now waits for every member's
statement, and is withdrawn as the archives list its heights.

The simulator's nodes only discard. Archives in the gate are covered by `crates/catchup/tests/catch_up/history_gate.rs` and by real processes.
