# Leaving format 1

## Problem

Release 0.1.0 cannot read a block of format 2. If it opened a disk with one, it would report damage, and a verifier would become
an amnesiac. It must therefore refuse such a disk. But an operator whose new binary does not start must be able to go back, and
no crash may lose a vote.

## Options

| Option | Verdict |
| --- | --- |
| Migrate at the first start | Rejected: the first node to start could no longer go back. |
| Before opening the store, probe the peers until a quorum answers with the new protocol | The plan, and not built. It needs a second start of the peer network, and the node has no status while it waits. A node that passes first is also unreachable while it loads its state, so the others would load theirs afterwards. |
| Start a journal file of version 2 with the first new block | Atomic, but a state sync writes snapshots and segments before any journal record, and a spare file is not always ready. |
| Raise the manifest's version just before the first header of format 2 is stored | Chosen. |

The last needs no probe, because the protocol already has one: no sequencer builds a block after a restart until a quorum of
verifiers has answered it, and the releases refuse each other's connections. A new cluster takes the same path at height 1, so
every test runs the migration.

The vote record needed no migration, since a view's number carries its epoch. Segments and the journal gained only optional trailing
parts. The price is a rule: until a node stores format 2, it may write nothing that 0.1.0 cannot read.

My first version raised the version in the journal writer only. Reading the crash test's workload showed that a state sync
stores a snapshot and imports blocks before its checkpoint, so those two paths raise it too.

## Results

The storage test crashes at every file operation from opening a stored 0.1.0 directory to the first vote on format 2, in three
crash modes. The process tests start from a 0.1.0 cluster that was killed under load; its locked blocks become final in format 1,
and format 2 follows them. With `ATTESTLOG_PREVIOUS_BIN`, the released binary paid again on disks that the new one had run on
without a quorum, and refused all four disks after the upgrade.

I feared that a sequencer with a handover certificate from a clean stop would build a block without asking anyone. It does not.
With 4 sequencers, an observer and 4 of 7 verifiers on the new binary for 8 s, all disks stayed at version 1, after a clean stop, a
`kill -9` under load and a cluster that had never paid. Each went back, paid, and upgraded again.

From the stop to the first committed payment, with 40 million accounts, 4 verifiers and 2 sequencers on one 32-core machine
(load average 70 to 110), after 15 s or more at 25,000/s. One run each:

| Stop | Started again with | Seconds |
| --- | --- | --- |
| `cluster down` | The new release | 9.6 |
| `kill -9` under load | The new release | 8.3 |
| `cluster down` | 0.1.0 | 7.6 |
