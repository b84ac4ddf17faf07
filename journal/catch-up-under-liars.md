# Catch-up under many liars

The 5 s bound needs the only honest sequencer to catch up quickly. A reading of the code found costs that grow with the number of liars, which
random seeds of at most 7 verifiers cannot show. `delayed_catch_up.rs` restarts that sequencer beside 10 lying verifiers of 31 and three censoring sequencers.

The table has the slowest payment of its four cases, in virtual time:

| The liars | Before (`ef3ff86`) | After |
| --- | --- | --- |
| Replay: are silent | 6.5 s | 1.0 s |
| Replay: refuse, or send one block, after 950 ms | 6.2 s | 1.0 s |
| Replay: the same after 90 ms | 1.1 s | 1.1 s |
| State sync: each offer another withheld head | Over 20 s | 2.1 s |
| State sync: send a manifest, and then nothing | 9.2 s | 2.7 s |
| State sync: refuse after 480 ms | 6.2 s | 2.7 s |
| State sync: send one block after 480 ms | 8.4 s | 2.7 s |

My first layouts, with adjacent or evenly spread liars, reached only 4.5 s in replay, because parallel requests time out together. Of 36 random layouts, 2 exceeded 5 s.

## Replay

Commit `3a614d9` added the hedge for a standby that a leader keeps behind. Neither it nor the journal gives a reason for requiring `is_ready`.
A sequencer now always hedges, and so does a verifier that is not ready, since a quorum without the liars needs it. The cost is at most one more range every 100 ms
(25 ms while the cluster waits for the node). It was not measured on a slow link.

## The choice of a head

The node took the highest head, and ranked its peers down after a failure. Verifiers attest 24 blocks above their finality, so a leader can withhold a certificate for each liar.

| Option | Result |
| --- | --- |
| Rank down every peer above the median | Not built. Liars can take turns to offer one withheld head, so any blame costs an attempt for each. |
| The median of the 16 candidates | Not built. Ten of them can be liars. |
| Ask every verifier, and take the highest height that a blocking set has reached | Chosen. By itself: from over 20 s to 2.1 s. |

Every verifier now retains the state during a download, not only 16. Each height's certificate is verified once. While honest verifiers are unreachable, liars can lower
the common head to a released state, so the attempt after a failure uses the old rule. A common head over 128 blocks below the highest is ignored, because it could leave a long replay.

## The choice of a source

The reading had missed this one. Requests went to the least recently used peer, in a public order. A slow peer is always the least recently used, and adjacent liars passed one chunk on
for 500 ms each. With the new head alone, nine cases still reached 5.4 s. The order is now secret and weighted by stake, and a reply postpones the peer's next turn by its latency times the number of peers.
The same cases then reached 3.3 s, and 45 cases 3.9 s. The two parts were not measured separately.

- A ranking by the last latency was not built: after a partition every honest peer has the worst rank, and a liar that sends single blocks would keep the best.
- A hedge after 150 ms was not built: 36 MB are in flight, so an honest download would repeat most ranges.

The bound is therefore statistical. The scenario has one chunk and at most 700 blocks, and a real state sync can take over 5 s without any liar.

## Repeated repairs

In seed 26073350 two sequencers always diverged. The run had 460 state syncs in 15 s. A repair within 2 s of the last installation now waits
125 ms, doubling up to 1 s. A higher maximum would count against the 5 s bound when the fault ends. A sync of a node that is only behind never waits, because a lying leader can cause those.

## Seed 26073350

Those repairs were the wrong explanation of the seed's failure. With the backoff it still exceeds 8 MB in a second, as do 13 of 24 variants.
Two sequencers and the observer lose their disks at once, and the only honest holder of the log, the single verifier, sends each of them its 3 MB at the configured 40 MB/s.

| Recipient | Sent when the check fails | Blocks | Distinct blocks |
| --- | --- | --- | --- |
| A sequencer | 2.5 MB by replay | 1,312 | 1,312 |
| The observer | 1.9 MB by replay | 1,025 | 1,025 |
| The diverging sequencer | 0.5 MB by replay, and then 3.0 MB of id window | 1,897 | 1,489 |

Three single copies already exceed the limit, so only slower serving or another check would pass. The check now exempts the first copy of each block that a wiped node replays.
My first version exempted a copy from each sender, which the [second reader](independent-check-of-proofs-and-catch-up.md) found less strict. The seed and 50 variants pass.

## Seed 30018108

The only sequencer stayed in a state sync for over 5 s after a period of message loss. The choice of the head was suspected, but the sync made only one attempt.
The requests for two chunks, or their replies, were lost at all four sources, so only a retransmission could help. It repeated the oldest request once a second, and the oldest
were those to the stalling verifier, for chunks that others had already sent. Requests for missing data now have priority. Retransmissions also rotate among the peers,
because a silent peer can be the only one with the oldest needed request while lost requests fill the others' slots. The rotation was not measured separately.

| | Before | After |
| --- | --- | --- |
| Failures in 400 variants of the seed | 3 | 0 |
| Of 48 syncs with a silent source, those that last over 4 s after 4 s of 40% loss | 6 | 0 |
| The slowest of the 48 | 10.4 s | 2.9 s |

- Cancelling the obsolete requests was not built: it would free the slots of a silent peer, and remove the bound on a slow peer's queue.
- A retransmission timer for each peer was not built: on a slow link, every peer would send duplicates. So any reply with data still postpones the retransmission by 1 s,
  and after a loss a liar that times its replies can delay it until the 10 s timeout.

With the change, 1,500 seeds from 41,000,000 on pass.

## Random seeds

With these changes, 5,000 seeds from 40,000,000 on and 500 with `--epochs` pass. Seed 40004700 waited 4.6 s for a block. Its 200 variants pass, and 80 wait over 4 s, up to 4,721 ms, both before and after the changes.
