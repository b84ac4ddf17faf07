# Stages of the builder, and why blocks still carry their envelopes

## The roofline

For the reference cluster: 4 cores a machine, about 60,000 packets/s through each tunnel, a round trip of 2 to 3 ms, and 5.7 ms (p99 10) until 21 of 31 peers have answered.

| Load | Limit | Value |
| --- | --- | --- |
| Real traffic, latency | Two exchanges through a standby (5 ms), two with a quorum (11.4), half of a block's spacing (3.9), the forwarder's batch (0.75) and two syncs (2) | p50 23 ms. With the whole spacing and one quorum at its p99, about 33 ms. |
| A signature on each transfer | Verification, 5 µs on each of 4 cores | 800,000/s (240,000 before the [tables](signature-verification.md)) |
| | Packets of three standbys: one for each envelope, and its acknowledgement | 90,000/s, unless envelopes share packets |
| | Two unlocked blocks of 4,096 envelopes, each locked in about 50 ms | 160,000/s |
| | Signing in the generator, 30 µs | 130,000/s for each load host |
| 400 submitters | The leader's serial path, about 0.7 µs a transfer with 40 million accounts | 1,400,000/s |
| 8 submitters | The same, and a verifier's link | 1,400,000 and 1,700,000/s |

## What was built

| Stage | Where it runs now |
| --- | --- |
| Signatures | On the thread that receives envelopes, in batches of 16 to 256, while the previous block is built. The builder verifies the rest. |
| Receipts | On the consensus thread, outside the pool's lock |
| Selection, execution, state tree | Serially in the executor, as before |

An envelope is pooled first and verified afterwards. The other order would add the verification to every payment's latency, and would verify what a full pool
then refuses. The mark is the key and not the signer's index, which can name another key after a rollback. The work runs in a task of its own, because the budget of
a standby's connection pays for everything that its reader does.

One binary with a switch, 7 verifiers, single runs on the same machines:

| Load | Early verification | Build, ms | Blocks/s | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 100,000/s, a signature on each | Off | 12 | 55 | 95 | 262 |
| | On | 5.4 | 87 | 78 | 213 |
| 700,000/s from 400 submitters | Off | 6.4 | 78 | 78 | 202 |
| | On | 4.4 | 89 | 73 | 108 |

With real traffic on 31 verifiers, a build takes 0.8 to 1.2 ms. It took 1.6 with the tables alone, and 2.4 to 2.8 without either.

## What was not built

**Hashing one block's tree while the next applies.** It would shorten the serial path with few submitters. With many, the leader's cores are all busy before that path is the limit.

**Dissemination before ordering** was not built, so it was not compared. These measurements spoke against starting with it:

- It takes signatures and the block's bytes off the critical path. At 25,000/s, the build and a verifier's execution now take 1.6 ms together, of a median of 32 ms. The rest is hops and
  waiting for cores, and it removes no hop.
- It adds a packet from each sequencer to each node for each batch, and sequencers are limited by packets.
- The collapse under load came from clients' copies ([overload.md](overload.md)), which it would not have removed.

It remains the way to take erasure coding and egress off the leader at 1,000,000/s, where they take about a core.

**Fewer copies.** No copy of an envelope's bytes was above 0.7% of a sequencer's profile. The hand-offs of a payment are unchanged, except that a small build no longer wakes the compute pool for its signatures.
