# Crossing an epoch boundary in a running node

## The problem

`Genesis` was both the cluster's identity and its committee, a node's index was its role and its offset in 11 tables, and neither a
vote nor the vote record named an epoch. The members had to change under load with no gap above 250 ms, while format 1's
certificates and vote records stayed readable.

## Where a vote names its epoch

| Option | Verdict |
| --- | --- |
| An `epoch` field in `Vote`, `Rank`, `Timeout` and the vote record | Needs a second encoding of certificates in segments, receipts and three clients, and a migration of the vote record. A record that fails to decode makes a verifier amnesiac. |
| Take the epoch from the certified header | A node often holds a certificate without its header. |
| Give epoch `e` the views from `e × 10^10 + 1` | Chosen. No encoding changes, and every comparison of views, ranks and fences already orders by `(epoch, view)`. |

Only the last was built. A decimal factor keeps views readable, and below 2^53 for 900,000 epochs. An epoch's views last 634 years at
the default term, and 15 years if every view failed after 50 ms. A handover certificate cannot leave its epoch, and `recover` refuses a
`--last-view` that would. The cost: the test of the largest view moved from `u64::MAX` to the end of epoch 0, and the `view` metric
counts within the epoch, because its derivative would otherwise show 10^10 views at a boundary.

## Node ids

A node's index became its permanent id, and roles became lists. The alternative, a permanent id beside a position in each epoch, makes
certificates no smaller (they list `u16` signers either way) and adds a translation to every message. Ids are never reused, so tables
that threads share are `NodeTable`s, which allocate 64 entries at a time and never move them.

A key change keeps the id. A new id would have needed a second process with the same name and ports, and a whole state sync. Restarting
the node at the boundary would have taken one verifier out for as long as its state loads, and all of them when every key changes.

## Joining and leaving nodes are observers

The core, catch-up and the status see one `Committee`, to which `Membership` adds the scheduled and the previous nodes as observers.
So they needed no notion of a guest. The mesh sees a `Roster` instead, with each node in its permanent role, because a new sequencer's first
proposal can arrive before the boundary's certificate, and must not be dropped as an observer's. The roster signs as epoch 0: shard manifests
and holding statements would otherwise be invalid whenever two nodes are an epoch apart.

The plan was to admit the previous epoch's keys until the next change. That would let a leaked and removed key read the live log, possibly
for years. They are admitted until the new epoch has a final block and the boundary is 5 s old. A node that slept through that
fetches proofs outside the mesh, from any listener.

A joining sequencer sends heartbeats while it is still an observer. Otherwise verifiers would find the first view's leader silent, and
time out at once.

## One rule for restarts at a boundary

The design had three rules: a boundary's lock never ends amnesia, a node that adopted such a lock repeats its handshake, and a new member
that ran since before the boundary is no amnesiac. The last two are one: **a handshake counts in the next epoch unless its lock was the
boundary.** A handshake quorum meets the boundary's commit quorum in an honest verifier, and every later lock is the boundary again. So
any other lock shows that the boundary was not final when the process started.

The same rule lets a sequencer propose in the first view without syncing the proof. If it crashes and forgets the proof, its next
handshake finds the boundary locked, and it declines the new epoch's first views.

Amnesia had to follow the permanent role. A wiped verifier that joined in epoch 5 starts in epoch 0 as an observer. Had it written any safety
record there as one, its disk would have looked intact by the time that it learned that it is a verifier.

A lock certificate does not show whether its block is a boundary, so amnesia now ends only once the node holds the locked header.

## What the model showed

`docs/testing.md` has the bounds. Without the rule on amnesia, the shortest fork takes 13 steps.

A wrong guess: that continuing the view numbers (no E3) forks the log. The search found no fork in 71,953 states. A verifier that
starts in the later view never votes in the earlier one, so each view still has one chain. The fault is a deadlock: verifiers that hold the
boundary's certificates of views 2 and 3 start in different views, and no certificate can bring them together. The model got a property
for that, which fails after 11 steps.

Without E1, the shortest counterexample is the old committee finalizing a block of the new epoch, in 4 steps.

## Two proofs for one epoch

The review said to stop on them. But retired keys can sign a second boundary at any later time, and one faulty member could then stop every
node. A node that already knows the epoch is not fooled, so it logs an error and continues. For the same reason, state sync takes its
target only from the latest epoch. Replay still checks old blocks against their own committee, and stops as a fork if they miss the boundary.

## The gap

Three things keep a boundary as short as a handover:

- The boundary's certificate is neither deferred by the sender nor by the verifiers, which otherwise take up to 6 and 15 ms.
- The first leader waits for no reports, since nothing can have been attested in the epoch.
- A message of the next epoch that overtakes the certificate is kept and handled again. Its retransmission would take 100 ms.

Their separate gains were not measured.

## Results

| Measurement | Result |
| --- | --- |
| `simulate run --epochs`, 1,500 seeds | No failure in 6,618 changes of the epoch and 751 cancelled ones |
| Real processes: a verifier that slept through 50 epochs, each of which changed every other key, and a wiped one | Both voted after 2.8 s |
| Real processes: longest payment while 6 of 7 nodes restarted one by one, and during the switch of the protocol version | 60 and 40 ms |

The last two rows are one run of `tests/test_epoch_nodes.py` with `ATTESTLOG_FULL_SCALE=1`, on loopback and a busy machine, with a small
ledger and one payment at a time. They say nothing about a state sync of 40 million accounts.

`Genesis` dereferenced to its first committee during the refactoring, which kept that commit small. It was removed afterwards, because it let
code that ignores epochs compile. That revealed one such function, `BalanceProof::verify`, which only tests called.

## A rolling upgrade under load

At 02cd289, the rolling-upgrade test ran once with `bench --rate 25000` beside it (5 verifiers and 2 sequencers on one busy machine). Across the restarts and the
switch of the version, the longest gap was 23 ms, the slowest transfer took 47 ms, and none was unresolved.
