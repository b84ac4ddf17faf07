# Isolating faulty peers and clients

Every queue was bounded, but several bounds were shared, so one faulty node could take all of one. The simulator has no
model of processor time or memory and found none of this; reading the code did. Every verifier also sees the gateway's
`read` and `relay` token, so whatever a token holder can do, one faulty verifier can do. The costs under "Problem" are
calculated from the limits, not measured.

| Problem | Chosen | Rejected |
| --- | --- | --- |
| All peers shared one queue to the core, of 32,768 small messages for each lane. An invalid certificate costs a verification, so a vote could wait for seconds, or be dropped. | A queue and a byte limit for each peer, served in round-robin order. | Disconnecting a peer after an invalid signature: valid messages can be expensive too. Limiting each peer's processor time: on an overloaded machine it would drop honest votes. |
| Urgent catch-up requests had strict priority, and the requester chooses the priority. | A priority holds only while its peer is within 1 MiB of the least served waiting peer. In the test, a state sync gets half of the rate beside a saturating urgent peer, and a backfill a ninth. | Aging by request count: with replies of 8 MB against 300 kB, the honest share stays near 1%. |
| Any requester could hold all 16 retained states, after which no state sync of a large state could finish. | One slot for each peer, and 16 for clients. | Evicting the least recently used: the faulty requester is always the most recent. |
| One client connection could hold 4,096 requests of 500 kB, and each HTTP connection an unread reply of several MB. | Byte budgets, whose permits live inside the reply's buffer until it is written. | Lower counts: the gateway needs thousands of small queries in flight. |
| An envelope copied from the log was included again as `out_of_window` once its ids had left memory. | The sequencer includes an envelope only if some id is new and inside its window. | |

## Cost

The builds before and after ran alternately for 3 s at each rate: 4 verifiers, 2 sequencers, 100,000 accounts, on a
32-core machine that other work loaded to about 100. The second build also holds unrelated changes of the same 20 minutes.

| p99 in ms, three runs | 25,000/s | 400,000/s |
| --- | --- | --- |
| Before | 25, 25, 31 | 49, 134, 51 |
| After | 26, 107, 28 | 45, 49, 44 |

Each build has one outlier, and the runs show no difference above that noise.
