# Clients share one verifier and one reader

**Problem.** The native `Reader`, the packages' `http::Client` and the tools' `--url` each verified replies, followed epochs and failed over by themselves. They disagreed: only the
packages checked a header that was dated far ahead of a round, and only they needed a confirmed epoch before they believed a third of the stake. Seven files, with 1,162 lines, guessed
from timestamps whether a restore had replaced a block. Each fix had to be written up to three times.

## The design

| Part | Job |
| --- | --- |
| `verifier.rs`, `verifier/` | No I/O and no clock. It holds the epochs, the incarnation, the head and the last confirmed round, and applies the rules of [incarnations.md](incarnations.md). The simulator drives it. |
| `peer.rs` | What one untrusted peer must supply for its own replies: later links, a link to a boundary, a signed round |
| `Reader<Transport>` | Reads, lookups, block streams and the failover loop, once |
| `reader/nodes.rs`, `http/transport.rs` | The order of peers, the weight of a peer's word, and how a round runs |

`http::Client` keeps submissions and the loop that repeats a read until the call's timeout. Its follower by position is a layer over the stream's step.

**The handshake names the node's incarnation.** A node keeps one while it runs, so one comparison covers everything that is authenticated only by the connection: commit heights, missing
accounts, histories, errors. The alternative, an id in each such reply, changes eight answers and misses the errors. Rounds stay unsigned on the client port.

**The first read needs a round.** No signature tells a client of a recovery that it has not heard of. Until then its head is provisional, so a node on an old disk that answers first does not stop it.
The cost: a new client or a tool no longer reads a past block without a quorum, unless it names a minimum height.

**An answer without a proof needs a round of the last 5 s**, also with a minimum height. The packages already had that rule, with a statement of their own (`EpochConfirmation`).
They now use the freshness round, which one node's URL can supply. Gateways and nodes still answer the old query.

**A signed round returns the server's head** (`Query::FreshHead`). A lying server can put one false height into its quorum, so the round raises the floor only together with a head that reaches it.
With that, one round serves every server, as on the client port, and a balance read still takes two requests.

## Rejected

| Option | Why not |
| --- | --- |
| A blocking set instead of a quorum for the first read | Verifiers that missed the recovery hold up to a third of the stake, and Byzantine ones up to another. |
| A round every 5 s for proofs too | A running client would lose past blocks whenever the quorum is gone, and gains no safety: it reports the loss when it learns of the recovery. |
| Following a recovery of retired keys once the client's own verifiers are silent | Leaked keys and an outage would move it for good. It reports the changed log instead, and only until its next confirmed round. |
| An incarnation in `BlockCursor` | A stream resumes only at a block that names the cursor's hash as its parent, which is exact. Programs also build that struct. A cursor by position may skip pruned empty blocks, so it has one. |
| Shared building blocks under two readers | It leaves two failover loops and two followers. |

## Wrong guesses

- "Every client reads before it submits." A submitter whose signer is in the genesis does not, so its head stayed provisional and it paid into the new log. Its first receipt now needs that round. Its connections must not, since `bench` and a gateway start without a quorum.
- "One verifier makes the crate a fifth smaller." The change removed 4,789 lines from `src` and added 3,800, for the rules of incarnations, the transport interface and what the tools had on their own.

| Lines of Rust in `crates/client` | With tests | Without |
| --- | --- | --- |
| Release 0.3.0 (602a616d) | 18,237 | 14,297 |
| This change, with the submitter's changes up to it | 18,439 | 13,698 |

The goal of a fifth is missed. The submitter, which this change does not touch, has 3,900 of those lines.

- "Every restore has a recovery proof." A rollback of every disk has none. So a native client compares its head with the first node that it reconnects to, and any client ends at a newer block that contradicts its head.
- "A child of `fork` can share its parent's committee." Keys build their tables on first use, under a lock. The child builds its own chain from the parent's links.

## Read speed

One machine with 4 sequencers and 31 verifiers on 12 cores, and `bench --rate 1000 --unlinked --reads-per-payment N` on 4 others, for 5 s after a warm-up of 2 s.
Each binary ran its own cluster, so the nodes' other changes count too. No read failed.

| Fresh reads/s | Binary | p50 (ms) | p99 (ms) | `bench`'s CPU (s) |
| --- | --- | --- | --- | --- |
| 99,000 | Before | 5.2, 5.3 | 12, 12 | 11.7, 10.8 |
| 99,000 | After | 5.6, 5.0 | 13, 13 | 12.0, 11.8 |
| 296,000 | Before | 6.9, 6.7 | 16, 15 | 19.1, 18.8 |
| 296,000 | After | 8.9, 7.3 | 88, 77 | 19.0, 19.6 |

The higher p99 at 296,000 is not explained. It was 50 and 36 ms in two more runs, and 32 and 17 ms after a warm-up of 4 s.

## What no design can end

- A client that knows later keys cannot tell a recovery that dropped them from a forgery by the retired ones. It needs the operator's checkpoint, and its payments stay `pending` until then.
  That includes a new client that hears of the dropped epoch from an old disk before it hears of the recovery.
- A read with a minimum height by a client that knows neither the recovery nor its checkpoint, and reaches no quorum within 1 s, gets what its node holds.
- Blocks that releases up to 0.3.0 replaced have valid certificates of the initial incarnation. A client refuses them only if they contradict the order of heights and times of its head.
