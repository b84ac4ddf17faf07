# Checksums in the indexes of accounts and holds

## Problem

A read verifies every record against the state tree, but a miss has no record. With one index cell cleared, a node of 4fc387a answered
`404 account 10002 does not exist` for an existing account, and stayed ready. A flipped slot bit in the hold index made the read panic.
Gateways were safe, because they need a third of the stake for an absence. A node's own HTTP API and a pinned reader were not.

## Options

| Option | Result |
| --- | --- |
| Scan the records after a miss | Not built: 1.3 GB for each unknown id at 40 million accounts. |
| Let a node confirm each miss with other verifiers | Not built: a read with `min_height` would need other nodes, and the damage would stay. |
| Check the index in the background | Not built: answers are false until the pass reaches the cell. |
| A 32-bit XOR checksum for each cache line of 8 cells | Chosen. It adds 1/16 to the index, or 0.74 bytes an account. |

A write updates the checksum by the difference between the old and the new cell, so it never hides damage. Reads check the lines of their
probe. Execution does not, because the other verifiers check its result. Removal and growth move cells, after which a probe may no longer
reach the damaged line, so both check the lines that they scan and mark the whole index. `damage_stays_detectable_through_removals_and_growth`
covers that.

## Cost

Holds write to an index most often. `ledger_benchmark --accounts 1000000 --block-sizes 5000 --transfers 2000000 --threads 1 --keys
--hold-percent 100 --open-holds 1000000 --preload 2000000`, run alternately, gave totals of 1,423, 1,117 and 1,594 ns an operation on 4fc387a,
and 1,289, 1,290 and 1,607 with the checksums. The machine had 32 cores and a load average of about 70, so the noise exceeds any difference.
A plain transfer writes to no index.
