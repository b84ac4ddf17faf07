# The simulator

## The problem

The voting rules had passed a model check, and each crate its own tests. Nothing had run consensus, the ledger, storage and
catch-up together under faults, and nothing had tested progress beyond directed scenarios. All figures here come from a
32-core machine that other builds and clusters kept at a load of 60 to 190, so CPU times are inflated and vary.

## Design decisions

**Certificates that could exist, not those that do.** Comparing what nodes publish finds a fork only if some sequencer
assembles and delivers both certificates. The checker instead counts every vote as it leaves an honest verifier, adds all
Byzantine stake, and treats each quorum as final at once. An adversary therefore need not finish an attack for it to be found.

**One sequencer that follows no protocol.** Most adversaries filter the messages of an honest node, which takes 15 to 60
lines each. Such a filter cannot break A2, C1 or C3, because the honest core never builds below its own lock. `fork.rs` makes
random moves among all that the existing signatures allow. The alternative was to check each rule directly ("no commit after
a timeout"). That would catch each removal in the first seed, but would only restate the rules, and could not show that they
are sufficient. The checks name consequences only.

**A mock signature behind a thread-local switch.** A plain Cargo feature would be unified into the `attestlog` binary by
`cargo test --workspace`, and every other test would silently lose its cryptography. So the feature only compiles the mock,
and a thread must turn it on. For the same reason the crate's library is empty unless its own tests or example enable it.

**A random subset of fault kinds for each seed.** With every kind on, frequent power cuts erase the states that slower
faults build. This was a choice and was not measured against the alternative.

**Cost.** The profile is flat: no function takes more than 11%. A seed has about 5,500 events and 28 final blocks. On 12
threads of one process it took 80 ms of CPU, a third of it in the kernel: each ledger maps and unmaps its reserved address
space, and every unmap interrupts the other threads. Twelve processes with mimalloc took 44 to 54 ms. The two changes were
made together and not measured apart.

## Do the checks fail when they should?

Seeds 0 to 399 with one rule removed from every node, before the last adversary was added:

| Removed | Failing seeds by violation | First |
| --- | --- | --- |
| A2 | 6 `Fork`, 5 `NoProgress` | 131 |
| A3 | 98 `Equivocation` | 6 |
| A4 | 89 `InvalidBlock` | 2 |
| C1 | 11 `Fork`, 3 `NoProgress` | 37 |
| C3 | 9 `Fork`, 10 `NoProgress` | 23 |
| The sync before a vote | 1 `Fork`, 15 `StaleRead`, 193 `UnexpectedFailure` | 2 |
| The restart fence | 12 `Equivocation` | 2 |

"First" is the first seed with a safety violation. A bug as grave as a missing A2 shows in one seed of 70.

## Bugs found

None was a safety violation. Each stopped the log or wasted fault budget. Each has a directed test that fails without the fix.

1. **A batch whose sync had failed was trusted after a restart** (storage, at least 2 of the first 1,000 seeds).
   After a failed `fdatasync`, Linux keeps the pages readable and marks them clean. The node stopped, restarted, read the
   batch, synced the file without effect, and built on it. The next power loss left a hole, and the verifier became an
   amnesiac. Recovery now writes the last batch again.
2. **A damaged journal file was reported twice** (storage, 1 in 2,000 seeds). After it was retired and removed, a power loss
   undid the removal, and one corrupt sector in its first page counted as a lost batch. A verifier that had rejoined became
   an amnesiac again. A synced batch replaces a whole page, so one older sector proves that there was none. The first bug
   appeared only as a log stuck with too many amnesiacs. I then added the check "no amnesia without a loss", which found this one.
3. **A sequencer that diverged on a locked block stopped the log for good** (consensus, 13 in 12,000 seeds). It declined
   every term, because it could not build on the base. Its repair starts only when that block is final, and only a sequencer
   can make it final. This needs it to be the only honest sequencer, which the protocol claims is enough. It now proposes
   the base alone, which needs no execution.
4. **One proposal for a distant view disabled a sequencer for ever** (consensus, about 10 in 6,000 seeds once
   `extreme_values.rs` existed). Nodes keep only each sequencer's highest view, so that it can displace nothing but its own
   proposals. That includes its own future ones: after a compromised sequencer was repaired, verifiers ignored it, and
   anybody could replay the proposal after their restart. Statements more than one rotation ahead are now ignored.
5. **A lost catch-up request stalled a state sync for 15 s** (catch-up, 1 in 12,000 seeds). Hedging asks another peer, so it
   did nothing once the only source had been asked. Two verifiers were downloading, and the quorum waited for them. Repeating
   every overdue request would multiply the load on a slow link, so only the oldest is repeated, after a second without
   data from any peer.
6. **Retention could leave a node unable to load its own snapshot** (storage and recovery, 1 in 68,000 seeds). Recovery
   accepts an id window only if the log holds a block at or before its start. The pruner removed every segment that ended
   before that start. The two rules disagree when the window starts between two segments. Nodes seal and snapshot
   independently, but a pause of the log puts the same gap on all of them: after a power cut all seven processes refused
   their snapshots and waited to download a state from each other. The pruner now keeps a segment until the next one starts
   early enough. Each crate's own tests passed, and 12,000 seeds were too few to find it.

One case is not fixed. If the memory of the only sequencer is damaged before the first block, no certified state exists to
download, and the log does not start until that node restarts. Random seeds exclude that case.

## Failures that were the simulator's own

- 275 of the first 300 seeds made no progress, because the batch verifier bypassed the mock signature.
- Blocks of 4 or 16 operations with a client that resent expired envelopes for ever: the backlog outgrew the capacity, and
  no new envelope was reached within its window. The client now stops at the end of the window.
- An id window of 600 ms with a permitted clock skew of 1 s: a sequencer 990 ms ahead made every id expire. The skew is now a
  third of the window. The genesis accepts that combination, and the defaults (60 s and 1 s) are far from it.
- With a retention of 1.2 s, old ids were rightly "unavailable" instead of final or expired. Seeds that prune skip that check.
- A backup seals blocks under a random key, which would have made a seed depend on it. The simulator seals them first.

I expected the extreme values to hit an arithmetic overflow, since release builds panic on one. They found none.

Seeds 0 to 99,999 then passed at commit `845303e`: 562 million events, 118 hours of virtual time, 2.8 million final blocks,
about 197,000 draws of each kind of fault and 129,000 state syncs, at 37 ms of CPU a seed.
Seeds 0 to 100,075 passed at commit `0cf7470`.

## An independent check of those changes

A test that is changed after it failed must stay as strict. Each change was therefore undone or narrowed, and the seeds run
again. Two of the "simulator's own" failures were the product's.

| Change | Verdict | Now |
| --- | --- | --- |
| The smallest block limit went from 4 to 16. | **It hid a bug.** With 4 again, 13 of 4,000 seeds got no receipt for 30 s. | Fixed in the pool; the limit is 4 again. |
| The clock skew is a third of the window. | **It hid a gap:** the genesis accepted a window that a permitted timestamp overruns. | The genesis requires twice the skew, and the simulator runs at exactly that bound. |
| The client stops resending at the end of the window. | Right. The real client does the same, and the id must still become final or expired. | Unchanged |
| Seeds that prune skip "every id is final or expired". | Too wide: in a quarter of the seeds an id could stay pending for ever. | They run the check. "Unavailable" resolves an id only if the node has pruned and the id is older than the retention. |
| Memory is damaged only after the first block. | Too wide: only the last correct sequencer cannot recover. | Every other node is damaged at height 0 too. |
| 5 s, plus 3 s for each Byzantine sequencer | Needed, but it also counted silent sequencers, which are crashed ones, and the one that had been replaced by an honest node. The README promised 5 s without this condition. | Those two add nothing, and the documents state the condition. |

**The bug.** All 13 seeds offered 67 operations a second to blocks of 4, twelve of them at 10 blocks a second. My first
verdict was that the test was wrong, and I made the overload end with the faults. But overload should cost the excess, not
everything. Once the backlog outlasted the id window, each block's limit was spent on expired envelopes at the head of the
pool, so nothing committed for as long as the load lasted. Leaving those out of the block did not help, because they were still
counted. They now count towards no limit, and the seeds pass with the overload left on. With the defaults this needed a
capacity below about 4,400 operations a second; with a 3 s window, below 87,000.

**A wrong guess.** I tried to allow nothing for the first lying sequencer. One of 20,000 seeds failed, rightly: the honest
sequencer had just restarted, declined the view below its fence, and the liar led twice in a row.

Seeds 0 to 39,999 pass with all of this.

## Sent bytes and the serving limit

Seeds 15011332 and 15058940 exceeded the limit of 8 MB a second while a verifier served state syncs under a valid flood. The node was configured to serve 40 MB a second, so it had broken no limit of its own.
In both, three or four nodes had just lost their disks. Commit `57663c7` set `serve_bytes_per_second` to 4 MB in the seeds, which was weaker: no amount of serving could fail the check any more.
The setting has its default again. The check now leaves out only the first copy of each reply to an honest node that has no block and is downloading a state. Repeated downloads, backfill and replies to liars count as before.

In 15011332, a sequencer whose execution always diverges also started a state sync every 50 to 100 ms, 157 in all. That stayed below the limit.

## Batches of fresh seeds

| First seed | Commit | Seeds | Failures |
| --- | --- | --- | --- |
| 13,000,000 | `0fcdd46` | 100,000 | 3: hedged replay, the smallest window, disagreeing anchors |
| 15,000,000 | `5a0bf21` | 100,000 | 5: two of the 5 s bound, two of sent bytes, one of votes |
| 17,000,000 | `57663c7` | 100,000 | None, with two weakened checks |
| 18,000,000 | `6b4fffb` | 100,000 | 4: two of the step budget, repeated requests, a short id window |
| 20,000,000 | `9683081` | About 23,000 | 1: a head without a state |
| 22,000,000 | `1bca055` | About 15,000 | 1: the backfill's delay |
| 24,000,000 | `76b683d` | 100,000 | 1: the replay's choice of a peer |
| 26,000,000 | `0496f26` | 100,000, and 9,800 with `--epochs` | 2: sent bytes ([a wrong check](catch-up-under-liars.md#seed-26073350)), the step budget after reboots |
| 28,000,000 | `ac7aa84` | 100,000, and 10,000 with `--epochs` | None |
| 30,000,000 | `499fe87` | 100,000, and 10,000 with `--epochs` | 2: lost requests of a state sync, an envelope that a sole sequencer skipped |
| 32,000,000 | `96fca87` | 100,000, and 10,000 with `--epochs` | None |
| 50,000,000 | `f5d03911`, with `--latest-protocol` | 30,300, and 6,050 with `--epochs` | 2: [an unloaded state](bug-unloaded-state-is-never-replaced.md), and seed 51002173, which is open. Its load is almost three times the capacity, and each activation has the weight of six blocks and expires after 600 ms. One is final 0.7 s after the load stops. |
| 60,000,000 | `fa96976b`, with `--latest-protocol` | 12,400, and 3,100 with `--epochs` | 2: [a wrong check](bug-true-amnesia-counted-as-false.md), and seed 60013415, which is open: the only honest sequencer had just equivocated. |
| 62,000,000 | `ff55e970`, the same | 27,600, and 2,800 with `--epochs` | None |
| 64,000,000 | `f0d8f144`, the same | 38,400, and 3,800 with `--epochs` | None |
| 66,000,000 | `766eaa6f`, the same | 31,900, and 3,200 with `--epochs` | None |
| 68,000,000 | `1b6a2ca7`, the same | 61,900, and 6,200 with `--epochs` | 4, which are open and also fail at `766eaa6f`: 68026169, 68035916, 68048517 and 68067823. Each has blocks of 4 entries, one unlocked block at a time, an id window of 1 or 2 s and a faulty sequencer. The log grows by full blocks, and no new envelope gets a receipt in 30 s. That new ids expire in the backlog is inferred, not traced. |
