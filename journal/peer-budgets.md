# Budgets for peers and tokens

Every queue was bounded, but time, bandwidth and log lines were not. Measured on the release, with 4 verifiers:

| One member sends | Effect |
| --- | --- |
| 8 MiB of `AddSigner` operations on the Control lane | No block was final for 10.9 s. |
| Empty frames | 113 MB of log in 3 s |
| Blocks dated years ahead | Sequencers and observers grew by 518 MB in 6 views. |
| Manifests of one shard | A relay sent 2.2 GB for 67 MB. |

## How to count

| Option | Verdict |
| --- | --- |
| A cost model from kind and size | Rejected for peers. It must assume that every certificate is verified, so the honest budget is large and a flooder gets all of it as real work. It also misses each new message kind. |
| Elapsed time | Rejected. An overloaded machine would throttle honest votes, which is why `resource-isolation.md` turned time limits down. |
| The thread's processor time, around each poll of a connection and each core input | Chosen. No honest peer was throttled in the catch-up and flood tests at a load average of 117 on 32 cores. |
| Disconnecting or banning | Rejected. Valid messages can be costly too, and a mistake would cost liveness. Not reading a lane only delays it. |

Measured time has to be charged to whoever caused it:

- The vote that completes a quorum triggers the verification of all the others. So an input is free if the view, the lock or the
  certified height rises, which no minority can cause.
- The relay that sends the last shard triggers the decoding of the block. That time moves to the sequencer.
- Catch-up replies are as large as a flood. They are free if requested and dropped unread if not, so they need no rate.

An overrun first dropped queued messages only at 1 s of debt. One read can queue about a hundred certificates, so that is now 10 ms.
This was reasoned, not measured apart.

## What honest peers use

Percent of a core for the costliest peer, with one sequencer that always leads, 4 verifiers, an observer and 100,000 accounts, for 8 s
on a shared 32-core machine (load average 30 to 35). One run each. Nothing was throttled.

| Transfers a second | Leader, Control (35) | Leader, Bulk (60) | Verifier, Control (5) | Verifier, Bulk (20) |
| --- | --- | --- | --- | --- |
| 250,000 | 8.5 | 0.1 | 1.4 | 0 |
| 1,000,000 | 3.2 | 14.8 | 1.1 | 0.1 |
| 1,000,000, relayed | 2.4 | 15.8 | 1.2 | 2.5 |

Nothing was throttled with 4 sequencers at 250,000 and at an offered 1,000,000 either. For 301 verifiers only sizes and byte rates are
tested, without processes. Forwarding at these rates was not measured.

## What a flooder costs

Alternating runs said nothing: p99 without any flood ranged from 12 to 92 ms, because other work kept the load average between 36 and 83.
So two clusters of 7 verifiers, 4 sequencers and an observer ran at the same time, at 25,000 transfers/s for 9 s, one with
`flood: costly`. These ratios are flooded over healthy, at a load average of 43 to 62, and only indicative.

| Flooder | p50 | p99 |
| --- | --- | --- |
| Observer | 1.30, 1.04, 1.01 | 1.40, 0.96, 0.88 |
| Verifier | 1.06, 1.13, 1.13 | 1.13, 1.10, 0.96 |
| Sequencer, with a leader's budget at all times | 2.14, 1.97, 2.35 | 2.88, 1.83, 1.65 |
| Sequencer, with a fifth of it as a standby | 1.28, 1.40, 1.33, 1.67, 1.87, 1.28 | 1.57, 2.63, 1.09, 2.44, 1.94, 1.24 |

The smaller budget, together with a fourfold charge for forwarded forgeries, cut an honest sequencer's consensus thread from about 11 s
to 7 s of processor time in a run (4.6 to 5 s beside the other flooders), and its bulk threads from 20 s to 7 s. **A flooding sequencer
still misses the aim of 1.5.** The cause is not established: its own terms fail until it is skipped, and on a saturated machine any extra
work of a thread also delays its wake-ups. It needs a run on separate machines.

Resident memory at 1,000 transfers/s rose from 40 MB to at most 220 MB under a flooding observer. It then stayed between 237 and 312 MB
through five periods of a flooding sequencer. The read caches alone may take 128 MiB, and the allocator keeps freed frames for 30 s.
Nearly all of that is the allocator's. In the flood test a node grew by 167 to 296 MB, and by 31 to 69 MB with `MIMALLOC_PURGE_DELAY=0`. So the test
turns the delay off, and allows the read caches and two lanes' queues: 192 MiB. It runs again with the default delay and a limit of 450 MiB.

## `AddSigner`

Decoding checked each key with a signature verification. Decompressing the point and testing its order gives the same verdict, which a
test checks on every non-canonical encoding. That would still cost milliseconds for a Control frame, so the wire decoders check no key, and
the verification of signatures does. `Block::decode` and `Envelope::decode` are as strict as before.

A block is invalid for a bad key even if the operation is `unauthorized`, so every node must check it. The builder therefore takes at most
four from a signer who may not add any. Verifiers that time an overdue envelope use the same function, or such an envelope would depose
an honest leader.

## Forged envelopes

| Option | Verdict |
| --- | --- |
| Verify every envelope on arrival | Rejected. It gives up batch verification on the healthy path. |
| Screen a connection after its first forgery | Rejected. A new connection starts clean, and can fill the pool first. |
| Throttle the whole token | Rejected. Every verifier knows the gateway's token, and could starve the gateway. |
| Screen until the first receipt, and put the token and address on probation after a forgery | Chosen. Without a signing key nobody earns a receipt, so no forgery reaches the builder. With one, or as a standby, a party can waste one poolful for each 100,000 valid envelopes. |

What remains: a connection whose envelopes do reach the log is not charged for its refusals. Many addresses multiply a token's budget, and
the replays of several can put an honest standby into debt at the leader.
