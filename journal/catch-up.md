# Catch-up

Every figure comes from a local cluster on one 32-core machine that other work loaded heavily (the load average is given),
with 4 verifiers, 2 sequencers and 25,000 transfers/s unless stated. Each is a single run, so read them as orders of
magnitude. The effect on live p99 could not be measured there: p99 moved between 20 and 200 ms with no node catching up.

## The problem

A verifier that is 90 million transfers behind must vote within 30 s. An hour at 200 blocks a second is 720,000 blocks, and
replay reaches about 3,900 a second: three minutes. The state of 40 million accounts is about 400 MB encoded, which takes
2.7 s at 150 MB/s. So the state is downloaded, and the history follows in the background.

## Decisions

These were chosen by reasoning. The alternatives were not built.

| Choice | Alternative | Why |
| --- | --- | --- |
| Serve a pinned in-memory state of the current height | Serve snapshot files | Nodes take snapshots at different heights on purpose, so no two could serve one download, and up to 15 million entries would remain to replay. |
| Two rounds: heads, then one manifest from all | Ask each peer for its latest manifest | Each would pin another height. A checkpoint also needs a certificate of exactly its height, which a head always has. |
| Download blocks from the top down | Upwards, with a finality proof in each reply | The top hash is known, so hashes verify everything, and the start of the id window need not be searched for. Backfill, repair and the id window share the code. |
| A 10 s timeout, and a duplicate request after 500 ms | A short timeout | A short timeout never finishes on a slow link, and a long one alone lets a silent peer hold the last chunk. |
| A reply repeats its request | Request ids | A reply to the previous process would match a new id and get an honest peer suspended. |
| No resumption of a half-written snapshot | A progress file | 25,000 transfers/s touch nearly all 1,221 chunks within a second: the runs under load reused 0 chunks. Finished snapshots and imported blocks are reused. |
| One serving thread with a byte rate | A semaphore of blocking tasks | It bounds CPU, bandwidth and readers of the ledger's lock at once, and orders requests by urgency. |

## What went wrong

**State sync repeated for ever.** With the threshold lowered to 100,000 entries, a sync took 8 s, during which 200,000
entries became final, so the core started the next one: three in a row until the run ended. The default threshold would hit
the same loop above about a million transfers a second. The blocks certified by the end of a sync now do not count.

**Replay ran at 750 blocks a second**, with the consensus thread busy and the executor idle. A profile showed B-tree lookups
from walks over the unexecuted backlog, on every input.

| Change | Gap of about 4,200 blocks (1 million accounts) | Load |
| --- | --- | --- |
| Before (40 million accounts, 10,556 blocks) | 8.2 s, 1,290 blocks/s | 103 |
| First guess: plan execution in batches, and skip the search for speculative tips below a gap | 6.4 s, 750 blocks/s | 184 |
| Also try no votes while over 64 blocks behind | 1.1 s, 3,900 blocks/s | 140 |

The first guess showed no gain by itself. The cost was the voting rules, which checked every live proposal's path to the
final block. The slowest case is a backlog that just fits the replay window of 4,096 blocks, because then all of it is present.

**The first round waited 250 ms for a silent peer.** A node retains a final state for 2^18 entries at most, which is 262 ms at
a million a second, so the chosen head would always have been released. Found by reading; the wait is now 30 ms.

**A stalled log hid the size of the backlog.** With 40 million accounts, a verifier at height 0 replayed for 24 s before it chose
a state sync. The threshold needs a header, for its entry count. Live proposals had always supplied one; a stalled log gave only
a certificate, with 57,000 blocks and no hint of the 95 million entries. A node that knows no header within 64 blocks of the
certified height now requests one such block, alongside the replay. An entry count in the certificate would save that request,
but changes a signed format. In the scenario test the node replayed all 5,000 blocks before, and now under 100. The fix was
not timed at 40 million accounts.

## Where the time goes

40 million accounts, from process start to voting:

| Case | Load | Load own state | State | Id window | Replay | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Wiped, first version | 85 | 3.5 s | 6.6 s | 1.1 s | (looped) | |
| Wiped | 80 | skipped | 3.5 s | 2.7 s | 0.8 s | 7.1 s |
| 15 million behind, all inside the id window | 67 | skipped | 3.8 s | 6.3 s | 1.6 s | 11.9 s |
| Wiped, 14 million inside the id window | 187 | skipped | | | | 28.2 s (18 s of CPU) |
| Restart with 15 million inside the id window | 68 | 4.2 s | | | 0.3 s | 4.7 s |
| Restart that replays 14 million entries | 186 | | | | | 12.5 and 14.6 s (12.4 and 13.5 s of CPU) |

- Three servers at 40 MB/s bound the state at 3.3 s, so that phase is near its limit.
- Asking the peers before loading the state takes 13 ms and saves the 3.5 to 6 s of the load. A rule based on the clock
  alone is wrong: after an outage of the whole cluster, every node would skip its load and wait for the others.
- One thread seals 1.7 to 2.5 million transfers a second, so the id window is imported as four files at once, and its ids go
  to the ledger on arrival instead of being read back. Together that gave 2.4 million a second; neither was measured alone.
- In the profile of the last row, the account index took 24% of the first 8 s, and decoding segments about as much. The
  process got about one core in that run, so the figure says little about four idle ones.

## Not done

A window filled at a million transfers a second holds 65 million entries, or about 27 s at the measured rate. Downloading
it before the state would let its old end expire meanwhile, and should save about a third. It matters only in the minute
after such a burst.

## A stalling server while the honest verifiers sync

In seed 3042745 every honest verifier needed a state sync, and only a stalling verifier and the sequencer held the state. The first attempt asked
only verifiers. Each of its two rounds waited 1 s for peers that had nothing, and then the staller was the only source, for up to 10 s. No block came in 5 s.

| Change, each on top of the last | Longest sync, with one staller, two verifiers down and two sequencers that return after 0 to 40 s |
| --- | --- |
| None | 4.3 s in the first of 24 cases, where the test stopped |
| Ask the other roles after 100 ms, keep recruiting sources, and leave few sources after 1.5 s | 4.2 s in the fifth |
| With few sources, hedge after 150 ms and ask every candidate for blocks | 4.7 s in the thirteenth |
| End a round with few offers after 300 ms, unless all are from peers that failed before | 3.3 s over all 24 |

My first version shortened a round only if most peers had replied, so silent peers still cost 2 s an attempt.

The same kind had a worse case. While the log is stopped, a liar can be alone in holding the last certificate. Its head was the highest in every attempt, so it
stayed the only source. Heads now rank first by how few targets their peer has offered in vain. The timeout still doubles, because a few honest peers on a slow
link need that. So after a long outage in which only such a liar was reachable, the node can wait about as long again.

## Repeated requests

In seed 18016733 backfill requests were held for 5 s. Each was repeated every second, and all copies arrived together, so a server sent the same blocks up to eight times: 8.3 MB in one second, above the seeds' limit.
The server now drops a request that equals one of that peer in its queue, and the peak is 4.5 MB. A backoff at the sender was not tried, because it would delay the recovery from a real loss.

## A head without a state

In seed 20006045 the log stopped for good. The only honest sequencer was repairing its state, and a liar alone held the last certificate. It offered that head, but no manifest. A peer was ranked down only after
a download had begun, so every attempt chose that head again. A failed search now counts against the peers that offered its head. Each liar could still cost one attempt of 1.5 s, until [the common head](catch-up-under-liars.md#the-choice-of-a-head).

## A backfill that never began

In seed 22006178 a lying leader withheld certificates from an observer in each of its terms, so the observer synced its state about every 3 s. Each sync restarted the backfill's delay of 3 s.
The delay now applies once in 30 s.

## A replay that kept asking the liar

In seed 24077930, the only honest sequencer returned from a partition with an empty disk. Every peer had timed out, so none was preferred for 5 s, and the replay asked them in turn. The silent liar cost 1 s for each range, and
57 of 60 variants broke the 5 s bound. Without a preferred peer, the replay now asks the one whose retry time is earliest.
