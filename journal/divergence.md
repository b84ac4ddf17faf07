# Divergence

## The problem

One nondeterministic step makes verifiers compute different states. Because they execute before they sign, nothing wrong
is certified, but no quorum forms either. Carry-over makes it worse: each new sequencer proposes the same block again, and
clients resend the same transfer. The log must move on without an operator where it can, and name the transfer.

Figures are virtual time on the test cluster that `handover.md` describes, with 7 verifiers and a fake executor.

## Finding the entry

| Option | Verdict |
| --- | --- |
| Bisect by proposing smaller blocks | 13 failed views for 5,000 transfers, and a fault that is not repeatable escapes. |
| Compare result codes | Free, since they are in the block, but blind to a wrong balance. |
| Interactive search through a Merkle tree of digests | Small messages, but several round trips with up to 31 peers, and state to keep on both sides. |
| One 64-bit digest for each entry in a signed dissent | Chosen. One message: 40 kB for 5,000 transfers, 512 KiB at most, and only after a fault. |

These were decided by argument; only the last was built. Digests this short are enough because they never affect what is
final. A collision would only name a later entry.

The header holds no digests, so a dissenter cannot find the entry by itself. Each sequencer traces the block on the plain
path and compares. Dissent from a minority usually arrives after the block is final, because the dissenter executed it twice,
so tracing reads the state of a retained parent and does not roll back. A trace is slow, so a minority can cause at most one
a second.

## Quarantine

A sequencer leaves out the envelope at the first index by which a blocking set differs from its own trace.

- Requiring the dissenters to agree with each other would miss a clock read, where all of them differ.
- Taking the lowest index of any dissenter would let one faulty verifier censor any transfer.
- Comparing with the header instead of the sequencer's own trace would punish an envelope for the old sequencer's fault.

Only the first envelope is left out, since later differences may follow from it. Each further faulty envelope costs a view.

The sequencer ends its view as soon as the dissent is blocking, instead of letting the 500 ms timer run. With the fault on
3 of 7 verifiers, on all 7, or on every node, the longest gap in finality stayed under 50 ms with a block every 20 ms.

## Repair

The first design had a wrong verifier fetch the block's write set and check it against `delta_hash`. That repairs only a fault
that began in this block. If earlier state is damaged, the write set applies and the root still differs, so a second
mechanism was needed anyway. State sync covers both cases and already exists for nodes that are behind, so there is one path.
Its cost is that the verifier is absent for the length of a download, where a write set would take one round trip.

A block that failed before it was final gets one more execution afterwards, so a transient fault causes no download.

## When the log stops

With damaged state on 3 of 7 verifiers, every block gets blocking dissent, the entry digests agree and only the roots differ.
Nothing can be quarantined, and no block becomes final to show who is wrong. The log stops, and the status of each sequencer
and dissenter names the height and the stake. It resumes once one of them finds its damage and repairs it.

In this state every view ends at once, at the speed of a sync and two round trips. Verifiers therefore stay 50 ms in a view
after three full cycles of failures: the run above went through about 20 views in 2 s.
