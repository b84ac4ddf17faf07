# Certificates: Ed25519 lists or BLS aggregates

## Problem

Each block needs two certificates, and verifiers and clients check them before they act. At 25,000 transfers/s the
cluster cuts up to 170 small blocks a second, so this fixed cost is paid often. A list of Ed25519 signatures grows by 66
bytes and about 17 µs for each signer. A BLS aggregate has a nearly constant size and cost, but that cost is two
pairings. The product is meant for 31 verifiers and must also run with 301, and isolated benchmarks put the crossover
between the two, so both were built.

## Options

- **Ed25519 list** (commit fe70db4, and the product). The sequencer verifies a quorum of votes as one batch, with keys
  that are decompressed once. It looks for the invalid votes only if the batch fails.
- **BLS aggregate** (commit 7e8be82, reverted by d3c1bf0). blst 0.3.17, min-sig, with proofs of possession in the
  genesis. Votes travel uncompressed (96 bytes) and get no subgroup check of their own. The sequencer verifies the
  aggregate, and single votes only if that fails. A certificate is one 48-byte signature and a signer bitmap.
  Timeouts stay Ed25519. Only the `attestlog` binary was converted, and no run sent it an invalid vote.

Commit 7e8be82 also holds both benchmarks, `crates/types/examples/measure_certificates.rs` and
`scripts/measure-cluster`. They run unchanged on its parent.

## Measurements

Unless noted: a 32-core AMD EPYC virtual machine that ran nothing else, the two commits alternating, three runs each.

### One certificate, one core (medians)

| Signers (verifiers) | Ed25519 bytes | BLS bytes | Ed25519 verify, ms | BLS verify, ms | BLS aggregate, ms |
|---|---|---|---|---|---|
| 21 (31) | 1,439 | 104 | **0.40** | 1.20 | 0.02 |
| 67 (100) | 4,475 | 110 | 1.47 | 1.49 | 0.06 |
| 134 (200) | 8,897 | 118 | 2.36 | **1.33** | 0.12 |
| 201 (301) | 13,319 | 127 | 3.41 | **1.76** | 0.20 |

BLS verification ranged from 1.2 to 2.0 ms between runs, more than it varies with the signer count. Signing a vote takes
0.02 ms with Ed25519 and 0.18 ms with BLS. Loading a genesis of 301 verifiers takes 18 ms and 468 ms: every process,
each command-line call included, checks the proofs of possession one by one.

### Whole cluster on one machine

4 sequencers, equal stakes, `attestlog bench` with its default traffic and batching for 12 s, of which 2 s are warm-up.
Cells are the median and, in brackets, the range. Every transfer got a verified receipt.

| | Ed25519 | BLS |
|---|---|---|
| **31 verifiers, 1 million accounts, 25,000/s** | | |
| p50, ms | **26** (25–34) | 42 (40–42) |
| p99, ms | **35** (34–54) | 56 (52–60) |
| Blocks/s | 165 (127–172) | 104 (103–113) |
| Cores, all verifiers | **13.4** (12.4–13.5) | 16.7 (16.5–17.5) |
| Cores, all sequencers | 1.75 (1.67–1.76) | 1.72 (1.69–1.80) |
| Receipt of one transfer, bytes | 1,749 | **415** |
| **200 verifiers, 10,000 accounts, 1,000/s** | | |
| p50, ms | 309 (280–330) | **217** (202–220) |
| p99, ms | 435 (370–441) | **300** (283–305) |
| Blocks/s | 12 (12–14) | 18 (17–19) |
| Cores, all verifiers | 22.4 (21.5–23.6) | 22.4 (22.1–23.1) |
| Receipt of one transfer, bytes | 9,207 | **434** |
| `cluster up`, s | 6.5 (5.9–6.8) | 14.1 (13.9–15.1) |

The slowest Ed25519 run with 31 verifiers was the one in which the virtual CPUs waited longest for their host. With 200
verifiers each has a sixth of a core, so those rows compare CPU cost and do not predict separate machines.

### Log growth

The size of the sealed segments, averaged over 31 verifiers. One run each, on a machine shared with other load, and with
an Ed25519 build a few commits older.

| | Ed25519 | BLS |
|---|---|---|
| Idle, bytes/s | 1,552 | 244 |
| 250,000 transfers at 25,000/s, bytes for each | 39.1 | 37.3 |

A segment keeps about one certificate a second, whatever the block rate. Lists therefore cost 1.3 KB/s more, or 113 MB a
day; calculated for 301 verifiers, 1.1 GB a day. At 25,000/s that is 0.05 and 0.5 bytes for each transfer. So
certificates explain only 3% of the difference in the second row. The rest is probably batching: the BLS run cut a third
fewer blocks.

## Decision

The product keeps Ed25519 lists. With 31 verifiers they lower p50 and p99 by 37%, and use a fifth less verifier CPU while
certifying 60% more blocks. BLS missed the p99 target of 50 ms in all three runs, and Ed25519 in one. Lists also need no
second key and no C library, and any language with Ed25519 can verify a receipt.

The price is paid by large clusters. Verification breaks even at about 100 verifiers, and at 200 BLS was 30% faster end to
end. Lists also load the network: by calculation, sending one finality certificate to 301 verifiers is 4 MB of sequencer
egress, against 38 KB. Relaying the certificates later removed that cost ([large-clusters.md](large-clusters.md)). A deployment that
is designed for a thousand verifiers, or that stores a portable receipt for every transfer, should start from commit 7e8be82.

## Wrong guesses

- "BLS always wins on size" was expected to matter for the log. It does not, because the log drops all but one
  certificate a second. It matters for receipts and for egress.
- The microbenchmark suggests that BLS adds about 1 ms to each certificate check, and so a few milliseconds to a receipt.
  The cluster lost 15 ms at p50. The likely cause, which was not profiled: verification runs on the consensus thread,
  where the checks of pipelined blocks queue behind each other.
