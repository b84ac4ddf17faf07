# Faults injected into real processes

## The problem

The simulator runs the production logic, but not the node's threads, sockets, timers or files. The harness runs all of those,
but from outside it cannot make a node lie, execute nondeterministically or die between two given messages. The first two
failures that the product exists for need both.

Everything below ran on one 32-core machine shared with other load (load average 70 to 190), so gaps are upper bounds.

## How faults get in

| Option | Verdict |
| --- | --- |
| Environment variables | A fault could then start only at a restart, which runs the handshake and fence and hides the case under test. |
| An HTTP endpoint | It adds a route and a scope to the production router. |
| A proxy between nodes | Links use mutual TLS, and a proxy cannot alter execution. |
| A file in the node's directory, polled | Chosen. The node copies what it loaded, so a test knows when the fault is active. |

Only the last was built. The settings are a global, so each hook in the node is one statement under `cfg`. The execution hook
runs before every request instead of when the file changes: state sync replaces the ledger, and a faulty node would otherwise
be healthy after its first repair.

A delivered proposal is not an attested one, so verifiers log what they sign at the crash height. The test demands the same
hash exactly when a blocking set has signed.

## Block 90,000

With 31 verifiers and 4 sequencers, the log grew to 90,000 blocks in 30 minutes at low priority. The sequencer sent block
90,000 to 12 verifiers in view 853 and exited. All 12 attested it, the same hash became final on all 34 remaining nodes, and
the slowest transfer around the crash took 1.3 s. After the restart of the sequencer, the audit replayed the whole log.

With 7 verifiers, every recipient count from 0 to 7 ran at each of the three stages. The slowest transfer took 0.2 s.

## Nondeterminism

7 verifiers, 25,000 transfers/s in blocks of 200 ms. Each cell is the longer gap in receipts of two runs, one with a clock read and
one with a map order.

| Fault on | Tuned path | One transfer, both paths | Every transfer, both paths |
| --- | --- | --- | --- |
| One verifier | 0.39 s | 1.16 s | 0.53 s |
| 33% of the stake | 0.35 s | 0.54 s | 0.34 s |
| 50% | 0.28 s | 0.58 s; the transfer expires | Stops, and the status says why |
| Every node | 1.19 s | 0.86 s; the transfer expires | Stops, and the status says why |
| One sequencer | 0.28 s | 0.36 s | 0.44 s |

A verifier with a corrupt balance never served it, and voted again 0.5 s after a transfer or a read touched the account.

## Bugs found

**A 45 s stall after a divergence.** With a fault on every transfer and half of the stake, sequencers abandoned about 20
blocks at one height within 1.3 s, as designed. Then the log made no block for 45 s, 35 of them after the fault was removed.
The first guess was a flood of retries, because finality resumed just as the load ended. That was a coincidence: the stall
spanned 32 views, and a report holds 16 tips, each tried for 2 views. Blocking dissent was a flag on the block's tree node.
Garbage collection dropped the node, the next sequencer fetched the block again from a report, and dissenters repeat only
their latest dissent, so each view ran into its timeout. The scenario tests had abandoned too few blocks to trigger a
collection. Failures now live in their own bounded list until their height is final. The regression test fails with 17
abandoned blocks without that change, and passes with 5.

**No payment went through, and no status said so.** The same fault at 1,000 transfers/s on 2 cores left time for empty
blocks between the quarantines. The height kept rising, so no node counted as stalled, and only the reports showed the cause.
Earlier runs had passed because the backlog of envelopes happened to prevent empty blocks for a second. A sequencer's status
now names the divergence when only empty blocks have followed a quarantine for a second.

**The last sequencer could not catch up.** A sequencer that was cut off for 1,000 blocks, and whose three peers died as it
returned, followed the views but never led. It learned of finality only from the heartbeats of other sequencers, and timeouts
carry only locks, so replay never started. A restart would have cured it, through the handshake. A stalled sequencer whose
lock is above its certified height now asks the verifiers for their certificates. This came from the scenario test for
lagging successors; lags of 1 and 2 blocks passed before.

**Overflows on forged storage files.** Bit flips stop at a checksum, but whoever forges an archive can compute checksums. With
corrected checksums, the first 2,000 mutations made the journal reader panic on a sequence number of `u32::MAX`. Reading
that code showed two more of the kind: heights near `u64::MAX` in the manifest and in checkpoints, and a section length that
decided an allocation of up to 4 GB. All are now reported as damage. None could make an audit pass.

libFuzzer then found nothing more in 90 s on each of 11 targets in memory (26,000 to 1.8 million inputs each) and 340 s on each
of the four file targets (42,000 to 130,000 inputs each, because every input opens a store twice). These are short runs.

## An independent check of the corrected tests

The history shows five corrections to these tests. The three that were weaker are strict again and pass at full scale, so they hid
no product bug.

| Correction | Verdict |
| --- | --- |
| The marked transfer is sent again until a report appears, because the faulty sequencer's term may end first. | Weaker: a missing report only caused another attempt. It is now repeated only while no verifier has seen a mismatch, and the report must name the last id. |
| A diverged sequencer's report was replaced by a line of its log. | Weaker: operators are promised the report. Both are required now. |
| The load outlasts a rotation when the faulty node is a sequencer. | Right: the fault could miss its term. The same change added a latency check. |
| A crash without a logged proposal passes. | Right for zero recipients, but it applied to every count. It now applies to zero only. |
| The disk is filled by writes instead of `fallocate`. | As strict. |
