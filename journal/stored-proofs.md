# Stored proofs that last

## The problem

A trial as a wallet's platform team found three faults in 4fc387a:

- After an epoch that changed only a limit, every stored receipt and statement failed under the new checkpoint.
- Exporting a receipt again made it 29 to 288 kB instead of 1.7.
- A receipt from 6,900 blocks before the upgrade from 0.1.0 could not be renewed at all, because format 1 has no skip links.

The target was 8 kB in a log of 10 million blocks, with no change to stored blocks and no cost on a payment's path.

## What invalidates a proof

The keys of an epoch count until a verifier's id, key or stake changes. Counting each old signature with its signer's current stake would keep more proofs valid, but the answer would then
depend on who happened to sign. An operator could not say which receipts a change affects.

That rule alone did not fix the first fault. An auditor with the genesis, the new checkpoint and a stored receipt lacks the epoch proofs that lead to that checkpoint, and so cannot know that
nothing changed. A further field in the checkpoint's text would break released binaries that read the file. The checkpoint is now the boundary that gave the verifiers their keys and stakes.
A later one excludes no further keys. Checkpoints that 4fc387a published for other epochs still work beside `epochs.bin`.

`verify` used to accept retired keys unless it had a checkpoint, even when `epochs.bin` showed that they had retired. That accepted a forged receipt against better knowledge. With a renewal
available there is no reason left for it, so both cases are `unconfirmed`. The price is paid by statements, which have no renewal.

## Renewal

Only the first and the last option were built. The others were compared by argument.

| Option | Size at 10 million blocks | Verdict |
| --- | --- | --- |
| Skip links to the boundary | 21,609 bytes, the largest of 5,015 | Too large, and linear for format 1. Kept for lookups and archives: it needs no quorum, and never expires. |
| Skip links with BLAKE3 chaining values instead of whole headers | About 14 kB, estimated | Still too large, depends on the hash's internals, and does nothing for format 1. |
| An accumulator of block hashes under a header | About 24 hashes and a certificate | Needs a protocol version, a hash for each block and an index on every node. It cannot cover existing blocks, since verifiers that have pruned them cannot compute the root. So receipts of both releases would need a second mechanism. |
| An accumulator of each ended epoch, whose root a quorum signs | The same | Every verifier must read the whole epoch, and the serving node must hold all of it. |
| **A current quorum signs the old header** | 1,740 bytes with 31 verifiers | No format, index or protocol version, and one path for both formats. |

An accumulator proof against the latest signed root also expires at the next change of keys, so the signature loses nothing there. It costs one signature from each verifier for each distinct block:
270 to 370 blocks a second with 31 verifiers on one loaded machine. The existing header confirmations were not reused, because they need only a third of the stake, and a portable proof
should take two thirds to forge.

## Verifiers that have pruned the block

With retention only observers keep old blocks, and they have no stake. A verifier therefore also signs a header that a path of hashes links to a boundary, which it never prunes. In format 1 that path is linear, so
the caller renews every 1,024th header and uses it as the end of the next path. Verifiers keep no state for this, and each request stays below 340 kB. The caller caches these headers and runs
one such traversal at a time: 5,016 receipts spread over 5 million blocks took 87 s.

No certificate is evidence in any step. A verifier's own log is: the backfill checks it by hashes from the head, or below an accepted loss from a header that a third of the current stake confirms.

## Beside payments

Nodes sign renewals at low priority. With 4 verifiers on one shared machine, three alternating pairs of 10 s runs at 5,000 transfers/s had a p99 of 21.8, 10.4 and 17.0 ms alone, and of 26.3, 19.3 and 13.3 ms
beside 4,800 to 7,600 renewals a second. The noise is as large as the difference, so this needs a quiet cluster. 1,500 receipts took 0.4 s from one file, and 3.7 s from one file each.

## A wrong guess

The first generated log would not start. Its certificates held votes that the verifiers' records lacked, so they correctly declared amnesia. The test runs `attestlog recover` first.

## What remains

- A statement cannot be renewed until nodes keep past states.
- A block of format 1 that only an archive holds, more than about 1,000 blocks before the upgrade, cannot be renewed until a node holds it again.
