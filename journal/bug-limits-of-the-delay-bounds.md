# Where the bounds on delay and the rules on turns still fail

**Open.** **Found by** the simulator's searches and by reading (K56 to K58, K61, K62, K64, K66). None loses data or gives a wrong answer. The tests are in `crates/simulator/tests/simulator`, and are expected to fail.

## Hidden blocks, with a block interval of 200 ms

**How it shows.** In about a third of the seeds a payment takes 6.3 s: `three_liars_that_starve_the_standbys_keep_the_bound_with_a_block_interval_of_200_ms`.

**Cause.** The honest leader inherits eight or more full blocks that it has never seen. It fetches and executes them in 600 ms, and the other verifiers then need as long, so its term of 650 ms serves no backlog.
Honest verifiers sign few full blocks in a short term, but a faulty one reports the rest as signed. The leader cannot drop those, because an honest verifier may have signed them before the term became short.

**Attempts.** They trade one strategy for another, perhaps because the liars run the same code. Neither was kept.

| Variant | Seeds over 5 s, this strategy | [The earlier strategy](bug-carried-blocks-executed-twice.md) |
| --- | --- | --- |
| Unchanged | 6 of 16 | 0 of 48 |
| A starved standby fetches and executes the tips in each view's timeouts | 2 of 16 | Not run |
| Carried-over blocks do not count against a starved leader's window | 6 of 24 | 2 of 64 |
| Both | 4 of 48 | 5 of 72 |

With both, the last liar alone still left six full blocks. A fix must bound the inherited work: verifiers would obey one limit in every term, and the leader would pass over the tips beyond it.
That lowers the rate in an overload, and needs the limit in the epoch's configuration. It was not built.

## The other cases

| Id | Case | Cause | Test |
| --- | --- | --- | --- |
| K62 | Three liars and a flooding client, with processor time: 7 s | The flooder's token is entitled to half of the honest term, and the liars' streams to three elevenths. The rest is less than a rotation's payments. [Its timeouts are fixed](bug-flood-overtakes-backlogs.md). | `attacks.rs` |
| K61 | The same at twice the promised load, across sites: 7 s | Not traced, probably the same. Without a flood, two other strategies took under 4 s at that load. | `known_delays.rs` |
| K56 | Three liars, and syncs of up to 100 ms: 6.5 s. With 200 ms a payment reaches its timeout. | Each liar's grace includes three syncs. Without that, an honest leader on such disks would lose its last block in every short term. | `known_delays.rs` |
| K56 | Three liars, and a progress timeout of 2 s, as for 1,000 verifiers: 6.1 s | A short term is 0.8 of that timeout. The timers of 301 verifiers keep the bound. | `known_delays.rs` |
| K57, K64 | A leader that delays each proposal by 40 ms keeps its turns, and p99 is 77 ms instead of 17 | Verifiers time a block from its arrival, and origins report a lag from 100 ms on. With 90 ms, p99 is 18 ms again. A block's timestamp is no measure, because the leader chooses it. | `known_delays.rs` |
| K58 | With pauses of up to 300 ms on every node, an honest sequencer is skipped in 2 of 4 seeds | Not traced. Two pauses in its terms probably count as two stalls. The slowest payment took 506 ms. | `known_delays.rs` |
| K59, K60 | One adaptive liar with a signer's key: p99 is 849 ms, and across sites a payment takes 1.2 to 1.4 s | It keeps its turns, and a client's retry timeout adds to its short term. The misses that floods and false credit cause on real machines do not appear in the simulator. | `known_delays.rs` |
| K66 | Liars keep a verifier that their quorum does not need from voting | It gets each block after its certificate. The log grows, and it votes once it is needed, so no client is affected. | `random.rs` |

No fix was tried for these. Seed 40004700 (K62) breaks no promise: 40 variants waited at most 4.7 s for a block.
