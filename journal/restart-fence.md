# The restart fence

## The problem

A verifier that forgets a vote can sign twice in one view, and one that forgets a lock can help abandon a final block. A
restored backup passes every checksum, so a node cannot tell an old disk from a current one. Yet a whole cluster must
restart after a power cut without an operator, and a rolling restart must not stall the log.

Figures are virtual time on the test cluster that `handover.md` describes.

## Options

| Option | Verdict |
| --- | --- |
| Trust the disk | Correct until somebody restores a backup. Reads can also go backwards, because finality records are not synced. |
| Stay silent until a fresh nonce is final in the log | Safe for any disk, but after a power cut every verifier waits for the others. |
| Ask peers for this node's last vote | They may all have missed it. |
| Ask a quorum for certificates, and do not vote up to the view `W` that they prove | Chosen. It needs no progress of the log, and a liar cannot raise `W` without a certificate. |

These were decided by argument; only the last was built.

A verifier enters view `v` only after a quorum has synced a timeout of `v − 1`, together with the certificate that opened
`v − 1`. A fresh quorum therefore proves at least `v − 1`, and no forgotten signature is above `W + 1`.

- A verifier that knows that it lost data is fenced through `W + 1`. Its lock is gone too, so it sends no timeout until it
  holds a lock from above `W + 1`, which outranks anything that it forgot.
- Any other verifier is fenced through `W`, and may time out at once. Forbidding its timeouts as well would deadlock a
  cluster in which everybody restarted. The cost is that an old disk that no certificate exposes counts as faulty stake.
- A sequencer declines views up to `W + 1`. That replaces a sync before each proposal, which would sit on the critical
  path of every block.

## The fence must be short

A fenced verifier cannot vote until the view changes, which is up to 2 s away. Restarting one of 4 verifiers every 500 ms,
each down for 250 ms:

| Variant | Longest gap in finality | Voting 250 ms after its start |
| --- | --- | --- |
| The fenced verifier waits for the view to end | 544 ms | 0 of 16 |
| It times out of `W` at once | 305 ms | 8 of 16 |
| And one timeout ends the term early | 21 ms (blocks were 20 ms apart) | 16 of 16 |

Ending a term on one timeout lets one faulty verifier force rotation. `min_term_us` limits that to five rotations a second,
and a rotation adds about 1 ms to the slowest transfer on this network. The sequencer ignores the minimum when the
connected verifiers that have not timed out are no quorum, since nothing could be locked anyway.

After a power cut of all nodes, every node was ready and voting with a new final block within 21 ms, in each of 20 runs.

## Details that are easy to get wrong

- Safety records are atomic only as a prefix. Storage stops reporting an empty or damaged disk once any safety record is
  synced, so the record that declares amnesia is written first. The record that ends amnesia is written last, after the
  lock that justifies it.
- The test for an exposed disk compares certificates with what this verifier signed, and not with its lock, which the
  handshake raises.
- After rejoining, a verifier still meets its forgotten signatures while it replays old blocks. It stores the last forgotten
  view, or each one would make it amnesiac again.
- Reads wait for the height of the adopted lock, and not for the highest finality certificate among the replies. The only
  copy of a finality certificate may have been on the lost disk, but a quorum holds its lock.

## When a third of the stake is amnesiac

No rule can then tell what was final, so the log stops. The recovery function lets an operator name a view above which a
verifier may vote again. That can lose an acknowledged block, so the core also had to notice a fork. In the first version a
certificate from the other side of a fork looked like local divergence, and state sync would have moved the node to that
side without a trace. A node now stops when two finality certificates conflict.
