# Old receipts and retired keys

## The problem

Picking the committee by a header's epoch is not enough. A client in epoch 5 would still accept a certificate of epoch 2, so whoever collects two thirds of those
retired keys, and controls one current node, could answer a lookup with a block that never existed. Bounding the header's height and time by the epoch's boundary only limits
the forgery to ids of that period, which are exactly those that an auditor asks about. A checkpoint alone does not help either: it fixes the boundaries, and not the blocks between them.

## Options

None but the last was built, so the comparison is by argument.

| Option | Verdict |
| --- | --- |
| Ask a blocking set of current verifiers for the header | Sound, and needs no format. But it is not portable, costs 11 queries for each old block, and fails once verifiers prune what only observers keep. Kept as the fallback for format 1. |
| All headers from the block to the boundary | 230 bytes for each block, at up to 250 blocks a second. |
| A Merkle mountain range of all block hashes | About 30 hashes in a proof, the smallest. But every node needs an index of its inner nodes for the whole history, which a wiped or pruned node cannot rebuild. |
| Half of `delta_hash` as a 128-bit link | Considered while the header had to stay at 230 bytes. Dropped when it gained optional fields. |
| **A second hash link in some headers** | A proof is a `FinalityProof` with gaps. It needs only headers between the block and the boundary, which are newer than the block, so retention never removes them first. No index. |

The skip distance follows skew-binary numbers, as in Myers's random-access stack: the target is the parent's or two skips below it, so the ledger keeps one short list. Clearing the lowest
bit of the height is simpler, but its paths have up to log² n / 2 steps.

## A wrong guess

To save bytes only every 16th header got a link. I expected about 54 headers for a log of 3,000 blocks, and the test found 124 from height 7: whenever a long skip would pass the target, the path
had to walk 16 parents to the previous multiple. Now the parent of each multiple also skips to the previous one. The same test stays within 62, and the longest of 50,000 sampled paths
in a log of 50 billion blocks has 128 headers, about 33 kB. The links cost 4 bytes a block.

## Where the list lives

Under `state_root` it would have come with undo, snapshots and state sync for free. But the root would then change in empty blocks, and operators compare it across nodes and restarts while
the log is idle. The list holds whole headers, each named by the one before, so the block's own header authenticates it, and it travels in the manifest outside the root.

## Claims without a header

Statements, absences, denials and evidence each picked their committee in their own code, and `verify statement` forgot the epoch's bounds: retired keys could sign a balance dated
a year after their boundary. `EpochChain::select_committee` now takes a `SignedClaim`, and is the one place that applies the bounds and the checkpoint.

An absence or a denial needs only a third of the stake, and names no epoch. A gateway that withheld later epoch proofs could therefore forge `expired` with a third of any past epoch's keys,
where the documented threshold is two thirds. The options were compared by argument:

| Option | Verdict |
| --- | --- |
| Document a third as the threshold | Retired keys only accumulate, and a false `expired` makes a backend pay again. |
| Require a quorum of absences | A third of the stake could then keep every expired id `pending`, as could verifiers that have pruned. |
| **A quorum signs the client's nonce in its latest epoch** | One more round for 5 s of absences and denials, and none for receipts. The native reader uses its freshness round instead. |

The price is that a lookup with a minimum height, which otherwise needs no quorum, says `pending` instead of `expired` while there is none.
The native reader's other unproven answers at a minimum height keep the threshold of a third. Without a quorum, a stopped log and a withheld epoch look the same,
and those reads exist to work while the log is stopped.

A rekeyed node's previous key stays connected for 5 s, so that a process that missed the boundary can learn of it. Its unsigned replies counted with the node's stake, and its connection
could displace the real one. The mesh now passes only signed messages and requests for proofs from such a key, and keeps the current key's connection.

## What remains

- A receipt exported during its own epoch has no link. Refusing it later would void every stored receipt at the first key rotation, so `verify` at first refused it only when given a later checkpoint. [stored-proofs.md](stored-proofs.md) replaced that rule.
- Skip links are accepted only from clients' proofs. Nodes index `descendants` by height, so `verify_finality` still demands consecutive headers.
- The boundary's `next_epoch_hash` covers the previous boundary's hash. Otherwise retired keys could keep the real configurations and swap an earlier boundary, and a checkpoint would not notice.
