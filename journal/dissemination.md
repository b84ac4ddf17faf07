# Block dissemination

## The problem

A test host sends about 700 MB/s in all and receives 150 to 190 MB/s. Direct broadcast therefore stops at about 20 MB/s of
payload with 34 peers and 2.3 MB/s with 304. The aim is 45 MB/s (2 MB blocks) to 34 nodes and 1.2 MB/s to 304, with a
third of the relays dead or lying.

## The options

| | Direct | Tree | Stripes |
| --- | --- | --- | --- |
| Origin's egress for 2 MB to 34 nodes (measured) | 68 MB | 12 MB | 3 MB |
| A receiver's ingress | 2 MB | 2 MB | 3 MB |
| Messages for a receiver | 1 | 1 or 2 | 12 to 32 |
| A silent relay costs | | A repair timeout for its children | The recovery delay and a decode |

Tree and stripes share one mechanism: the origin signs a manifest of shard hashes, relays forward messages unchanged, and
a node that stalls asks the origin. A tree is the case of one shard.

- **A signed manifest, not one sent directly.** A direct one costs the origin a message for each node, and receivers would
  have to buffer unauthenticated shards that overtake it. The tree needs that message anyway, or a leaf could not notice
  a silent relay.
- **A list of hashes, not a Merkle root.** The list is at most 1 KB, about 1% of a 2 MB block's shard, and a hash's
  position binds the shard to its index. It is a quarter of a 4 KB shard, but there the message count is the cost.
- **Sessions.** A window of sequence numbers stops replays only until the origin restarts. Clock-based numbers fail when
  the clock steps back, so the origin states a random session id in its handshakes.
- **Repair is needed with stripes too.** Relays are a sample of a large cluster, and stake is not spread evenly, so more
  than the tolerated share of a sample can be faulty.

## Loopback measurements

`examples/measure_dissemination.rs`, all nodes in one process with two background threads each, on a 32-core machine that
was heavily shared (load average about 30). Each cell lists three alternating runs of 2 s. Latency runs from the
scheduled send to the acknowledgements of two thirds of the verifiers. CPU is for all nodes and includes comparing each
payload. Every payload reached every honest node. Loopback has no bandwidth limit, so these figures rank CPU cost and
fault behaviour, not throughput on a network.

| Load | Method | p50 ms | p99 ms | CPU ms a payload | Origin MB a payload |
| --- | --- | --- | --- | --- | --- |
| 31 verifiers, 2 MB, 22/s | Direct | 29, 29, 20 | 40, 55, 24 | 124, 113, 113 | 68 |
| | Tree | 20, 10, 11 | 52, 15, 18 | 157, 141, 136 | 12 |
| | Stripes | 19, 17, 61 | 36, 26, 135 | 339, 341, 348 | 3.0 to 3.1 |
| The same, 10 silent relays | Direct | 40, 25, 23 | 54, 39, 39 | 103, 94, 92 | 68 |
| | Tree | 108, 127, 110 | 157, 277, 166 | 108, 126, 115 | 40 |
| | Stripes | 31, 29, 23 | 59, 117, 43 | 266, 226, 228 | 19 |
| 31 verifiers, 30 KB, 100/s | Direct | 3.6, 1.7, 1.8 | 9.5, 2.3, 2.9 | 6.2, 5.9, 4.6 | 1.02 |
| | Tree | 1.5, 1.5, 1.2 | 4.2, 1.9, 2.4 | 15, 16, 13 | 0.18 |
| | Stripes | 2.0, 1.6, 9.3 | 4.4, 2.7, 34 | 41, 36, 48 | 0.07 |
| 100 verifiers, 60 KB, 20/s | Direct | 2.3, 2.2, 2.4 | 3.1, 5.5, 3.6 | 27, 26, 26 | 6.18 |
| | Tree | 3.9, 2.4, 5.7 | 43, 4.7, 8.8 | 113, 40, 44 | 0.68 |
| | Stripes | 6.1, 10, 21 | 11, 22, 36 | 160, 183, 178 | 0.13 |

In this benchmark a silent relay receives from nobody but the origin, so it requests repairs itself. That accounts for 16
of the 19 MB with stripes. The tree's first run at 100 verifiers includes first dials, as the relays rotate.

- With no faults, direct costs the least CPU at every size, so it is chosen when all addresses are loopback.
- The tree is the fastest for large payloads when all is well, but with silent relays the quorum waits for the repair
  timeout on most blocks. Stripes barely notice them, at about 2.4 times the CPU. Stripes are therefore the default
  between machines.

## What made stripes cheaper

The first version decoded as soon as any 21 of 31 shards had arrived. The guess was that systematic coding would make
decoding rare, but the first 21 are almost never exactly the data shards. Decoding was a third of the profile at 2 MB,
and at 30 KB the decoder's fixed cost (`eval_poly`) alone was a third.

CPU ms for a 2 MB payload, 35 nodes, three alternating runs at load averages of about 35, 18 and 5:

| Version | CPU ms | p50 ms in the quietest run |
| --- | --- | --- |
| First | 424, 386, 517 | 20.0 |
| Decoder memory reused, decoding outside the lock, X25519 handshakes | 356, 429, 405 | 15.8 |
| Also recovery shards sent 5 ms later | 394, 376, 225 | 8.7 |
| 12 ms later instead | 307, 249, 211 | 7.8 |

The delay helps only when the data shards arrive within it, and it is what a slow relay costs. The default is 5 ms for
2 MB. A host that receives 170 MB/s needs 12 ms for the data shards, so the value needs tuning between machines.

## Repairs fed an overload

With the machine saturated (load average 40 to 80), the origin's egress with stripes rose from 3 MB to between 3.6 and
16.7 MB a payload. Shards were late rather than lost, and each repair added 2 MB to the backlog. Scaling the timeout with
the outstanding bytes had not been enough. Now every new shard restarts it. On six saturated cores, alternating:

| Timeout | Origin MB a payload | p99 ms |
| --- | --- | --- |
| From the first shard | 7.94, 3.35, 3.26 | 814, 282, 267 |
| From the latest new shard | 2.99, 2.99, 2.99 | 164, 261, 195 |

The loopback table above predates this change. The tree has a single shard, so it does not gain from it.

## On separate machines

The tree was removed after these runs. The last commit that holds it is `49af606`.

31 verifiers of 4 cores, 600,000 transfers/s, single runs of 10 s:

| Version | Method | p50 ms | p99 ms |
| --- | --- | --- | --- |
| Blocks of up to 65,536 | Stripes | 168 | 1,431 |
| | Tree | 755 | 2,615 |
| Blocks of up to 16,384, cubic | Stripes (with a 20 ms retransmission timeout) | 57 | 122 |
| | Tree | 82 | 254 |

Direct broadcast was not run at this rate: it needs 0.9 GB/s from a host that sends 0.7.

301 verifiers, 270 of them with one core, 1 million accounts, 25,000 transfers/s. Each row is 5 to 8 s, after a first run of
that length in which connections were dialled. The tunnels of up to five machines were unresponsive throughout.

| Method | Final per second | p50 ms | p99 ms | Sequencers' egress, MB/s |
| --- | --- | --- | --- | --- |
| Direct | 15,700; 21,204 unresolved | 2,828 | 3,957 | about 380 |
| Tree (30% of the verifiers paused during the run) | 14,700; 14,529 unresolved | 2,619 | 4,469 | about 270 |
| Stripes (the same pause) | 16,900; none unresolved | 849 | 3,834 | about 210 |
| Stripes, relays rotating over all verifiers, two runs | 24,200; 23,700 | 514; 355 | 1,668; 995 | about 300 |
| **Stripes, a fixed set of 32 relays**, two runs | 24,500; 24,300 | 326; 388 | 850; 1,165 | about 250 |

The first runs took 3.4 to 5.3 s at p99 with rotating relays and 2.0 s with the fixed set. Rotation made every verifier
a relay within seconds, which is 45,000 TLS connections. That was the only clear gain: the later runs overlap.

**None of these meets 250 ms.** The guess was that the block body limits a large cluster. With stripes the body costs the
sequencer under 3 MB/s, and it sends a hundred times that. By calculation, a 13 KB lock certificate to 301 verifiers is 4 MB
a block, or about 95 MB/s at the measured 24 blocks a second, and finality certificates add 40 MB/s. The rest is probably
repairs, which nodes request when one-core relays are slow; they were not counted separately. With 100 verifiers, where a
certificate broadcast is a ninth of the size, p99 was 115 and 119 ms.

That guess about repairs was wrong, and the fixed set of relays was later replaced by groups.
[large-clusters.md](large-clusters.md) continues from here.
