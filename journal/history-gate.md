# Keeping the log through successive wipes

## The problem

Release 0.1.0 let a wiped node vote as soon as it had a state, and backfilled at 20 MB/s. An operator who emptied the next disk
when the last node reported `voting` erased 24.6 of 31.7 million entries in 20 s, with no `problem` anywhere. The fault harness had
met this, and had been changed to skip such wipes.

## Options

| Option | Why not |
| --- | --- |
| Vote only after the backfill | A wiped verifier would be faulty stake for days on a real log. |
| Vote at once, and add a field to wait for | Operators and orchestrators wait for `ready`. The default must be safe. |
| Check at every start and state sync | A restart of three backfilling nodes out of seven would stop the log. |
| **Check once, against a majority's signed holdings** | Chosen. |

These were rejected by argument. Only the chosen design and its absence were built.

## Why stale statements do no harm

My first worry was a statement from a node that is wiped a second later, and I planned leases or a second round. Neither is needed.
For each block there is always a set of verifiers with more than half of the stake, each of which holds the block, is behind its
gate, or lies. At first these are the block's voters. A wipe moves a member behind its gate. It leaves by holding the block, or on
statements from another majority. Take the passage whose request was the latest: none of its signers can have been wiped and passed by
statements since, because that request would be later. So the nonce only has to be newer than the wipe. Liars and gated nodes
hold under a third together, which leaves honest holders over a sixth. The same argument covers groups and slow thinning.

Blocks that a state sync skips are safe without a gate: a node is far behind only once a quorum has finalized them.

## Details that each lost data or stopped the log

- **`ready` came before the end of amnesia.** The process test, run on 0.1.0, did not lose blocks but hung: three verifiers were wiped
  0.4 s apart, each `ready` and still amnesiac, and four of seven could not leave the view. Amnesia ends only with a lock two views
  later. The gate now waits for that, which delays a wiped verifier's `ready` by up to two terms. I had first made amnesia close an open
  gate without waiting for its end, so the gate reopened and closed in a loop.
- **The disk's condition cannot be the gate.** A verifier's first vote record makes an empty disk `Intact`, before it has any block. So
  the record says "open", and its absence means closed. That also gates a disk of 0.1.0 that is in the middle of a backfill, at the
  price of one round trip for every other disk of 0.1.0. A first disk from `init` starts open. This was
  [reversed later](second-reading-of-history-and-reads.md#the-upgrade-stopped-the-log), because it could stop the log at the upgrade.
- **The check waits for the handshake's certified height, not for its lock.** At height 0 a node lacks nothing. The lock's finality
  can need the node's own vote.
- **Holders and pruners are not added.** With three pruning verifiers of seven, the four others could be wiped in turn to the last copy.
- **Statements give the expired height, not the pruned one.** Nodes prune at different segment boundaries, so with one node wiped
  there is always a band that half have pruned and half hold. The gate would wait for the whole retained log.
- **Pruned ranges and observers.** Two observers could be wiped in turn by `ready` alone. An observer or sequencer without retention
  now waits for such a range while it has a single copy that a peer delivers. That delays no vote.
- **Leading is not gated.** A sequencer's copy does not count towards the majority, and with all sequencers wiped the log would stop.

## Below a lost range

A backfill verifies each block by its child, so it stopped at the first lost block. It now asks the peers that state lower blocks for their
highest certificate. Each peer gives one, and all are tried, highest first. Asking again after each failure would let a liar walk down
one certificate at a time. The few blocks between that certificate and the lost range cannot be verified by anyone, which is one use of
`accept-loss --force`. An accepted loss is stored beside the node's key, because in the data directory each later wipe would ask again.

## The simulator

Removing the gate at first lost nothing in 300 seeds, for three reasons, found one after another:

| Cause | Change | Seeds of 200 that lose a block without the gate |
| --- | --- | --- |
| The first request of the id window takes 64 blocks, which was the whole log | Grow the log to 120 blocks | 0 |
| The urgent backfill of so small a log ends within the next wipe | Delay background backfills by seconds | 0 |
| The grown log was still inside the id window | Let it age, and delay more seeds | 6 |

The new schedules also found an old fault: a download never asked a peer again after it had disconnected, so it waited 10 s for a
silent one. With the gate off, the simulator waits for the end of amnesia between wipes, or the log would stop before it lost anything.

## Measurements

One run of `ATTESTLOG_FULL_SCALE=1 pytest -s tests/test_wipes.py -k every_entry` with the code of 6ba50d4: 7 verifiers, 2 sequencers, an
observer, 1 million accounts, 30.2 million entries and then 5,000 transfers/s, default settings. The machine has 32 cores and was shared
(load average 30), so the times are only indicative. They run from the kill to the signal.

| Wiped | Signal after | Why |
| --- | --- | --- |
| One verifier | 3.7 s (`voting`) | Six hold the log. Most of the time is the end of amnesia. |
| Two more | 4.0 s (`voting`) | Four hold it. Restarted with two holders down, these three complete a quorum after 0.9 s. |
| The observer, then each sequencer | 1.6, 1.7, 1.8 s | |
| Verifiers 6 to 0, in turn | 52.3, 40.8, 35.1, 5.2, 3.9, 4.0, 16.6 s | The long ones backfilled, at first beside six other nodes and from three sources. |
| Four groups of two or three nodes | 23.8, 5.2, 27.3, 2.9 s | |

Afterwards `audit --replay` passed on all seven verifiers, with 31.7 to 32.0 million entries as the load went on. The harness's `random`
scenario passed with its wipes restored (one seed, 120 s, four wipes). Of simulator seeds 1,000 to 5,499 at e78db70, none broke a safety
check, and 19 waited too long for a receipt. Of the 16 that I replayed, 14 offer more load than their block limit and interval allow, 7 of
those without a round of wipes. The other two have a twin and a lying sequencer, and their cause is unknown.

## What remains

- An old copy of a data directory that no certificate exposes looks like a long pause, and is not gated. `history_safe` covers it.
- Liars with just under a third of the stake and honest pruners with a sixth count as a pruning majority.
- Every node asks every other for a statement, which opens a connection between each pair. This was not measured on a large cluster.
