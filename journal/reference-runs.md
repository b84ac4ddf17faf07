# Which changes lower the latency on separate machines

## The question

One machine can emulate a stalling sequencer, but it has no packet cost, no sites and no hosts that withhold processor time at random.
So which of the new variants (yielding, votes that bypass the leader, a deeper pipeline, steering and hedging, faster reads) lowers p50 and p99 on
separate machines, in one site and in four? The smallest cluster that answers it is the reference cluster itself, since the cost of votes grows with the verifiers.

## Method

31 verifiers and 4 sequencers on virtual machines of 4 cores, four load hosts of 8, and 4 million accounts. Four sites are the same machines, 30 ms apart.
The network goes through tunnels that use the machines' own cores. `python3 -m benchmarks run` starts a new cluster for each run and alternates the binaries.
The load is `--real-traffic --keys` at 25,000/s from 400 submitters, with a warm-up of 2 s. `released` is commit 602a616d.
[The manual](../docs/bench.md#results) explains the lines. Times are in ms.

These machines were slower than those of earlier measurements: the released p50 was 35 to 48 in most runs, against 21 to 34. Some lack AVX-512.
No run had an unresolved transfer or a failed read. Most binaries are builds of work in progress, not commits.

| Binary | What it adds |
| --- | --- |
| `yielding-0` to `-3` | Successive builds with scores, yielding and long terms. `-1` to `-3` also have steering and the derived pipeline, and `-3` has retuned thresholds. The reads of `-2` and `-3` show that they include the faster ones. |
| `pipeline`, `pipeline-depth-2` | The derived pipeline with votes through the leader; the same with the released depth. Terms last 2 s here and in the rows below. |
| `commit`, `mesh`, and their `-4ms` | Also `Commit` to every sequencer; also `Attest` among the verifiers; with a block spacing of 4 ms |
| `reads-hedge`, `reads-copy` | Reads that choose nodes by their delay and hedge early; that also send each query to two nodes |
| `hedging-1`, `no-hedging` | Early hedging of payments, and the same build without it |
| `hedging-2` | `yielding-1` with reworked hedging |
| `4e35a187` | That commit: yielding, steering, long terms, the pipeline, `Commit` to every sequencer and the faster reads, without the mesh |

## Answers

Most comparisons have two or three runs, and the hosts' noise is as large as most effects in one site.

| Change | One site | Four sites |
| --- | --- | --- |
| The derived pipeline | | p50 103 against 141, in one run each. The other builds agree: 89 to 112 with it, 133 to 138 without. |
| Long terms and yielding, with steering and the pipeline | On fairly calm sequencers, no gain beyond the noise: p99 58, 77 against 53, 87 | p99 112 to 201 in six runs, against 194 to 225. It follows the share that met a handover. |
| `Commit` to every sequencer | None visible: p50 45, 35 against the released 37, 41 | None visible: p50 93, 112 against 103 |
| The mesh | p50 37, 33 against 45, 35 | p50 89, 91 against 93, 112 |
| A spacing of 4 ms | Worse: p50 up by 1 to 13 | No gain |
| Hedging of payments | No gain: p99 103, 81 against 66, 73; reworked, 61, 104, 82 against 59, 82, 99 | With a paused leader, p99 381 against 489, in one run each |
| Faster reads | Reads' p99 28, 29 against 38, 33 | Reads 38 / 51 against 66 / 100 |
| `4e35a187`, 40 million accounts | p50 34 against 48, p99 68 against 252. The sequencers were noisy, and **the released runs also met more withheld time**, so this overstates the gain. | Not run |

With a killed leader the slowest payment took 178 against 403, and with a paused one 439 against 544, in one run each. In the second case the log's gap was only 90 ms:
half of the time of the slowest 1% was `client_retry`.

The floor in one site, from three alternating runs of 5 s after the last round, was 16.5 / 29.5, 17.5 / 55.5 and 16.9 / 28.4 for `leader`, and 18.6 / 34.8, 19.6 / 34.6 and 17.3 / 30.4
for `origins,adaptive,steered,spacing=4000`. So the product's p50 and p99 are about twice the floor's.

## A wrong guess: only the sequencers' hosts matter

The first runs had a p99 of 175 to 500 with calm sequencers. The hosts were withholding up to 4.8 of a load host's 8 cores, and about 80% of the slowest payments' time was between client and origin.
Of eight more load hosts, the calmest of each site was then chosen with a probe of 12 s, and all later runs use those four. That helped only in part, since the noise moves within a minute.
The runner now prints the worst load host's withheld time, and each load host's own latencies. In one run of `4e35a187`, the two calm load hosts saw a p99 of 57, and the two others 77 and 79.

## Where the time goes

The second run of each binary with 40 million accounts, from `--details`.

`released`:

```text
p99 of each second: 66 200 199 291 305 131 114 190 108 136 261 270 247 101 72 69 95 120 211 71
typical payment 63.8: sending 41.8, disk 2.5, block_wait 5.1, client_queue 0.7, origin_queue 1.1, unattributed 0.0, computing 12.6
  network_to_origin 4.5, network_to_leader 4.6, wait_timer 2.4, wait_pipeline 2.0, build 5.0, dissemination 5.4, verifier_execution 2.9, attest_network 6.7, lock_network 4.0, commit_network 7.1, certificate_network 4.7, network_to_client 4.4
  first block of a term 2%, copied 0%; leaders sequencer-0 0.16, sequencer-1 0.21, sequencer-2 0.52, sequencer-3 0.10; origins sequencer-0 0.17, sequencer-1 0.19, sequencer-2 0.25, sequencer-3 0.39
slowest 1% 271.8: sending 169.5, disk 3.3, block_wait 27.1, client_queue 6.1, origin_queue 1.6, unattributed 0.0, computing 64.1
  network_to_leader 29.3, wait_parent_build 7.9, wait_pipeline 11.9, build 42.1, dissemination 33.5, attest_network 29.5, lock_network 17.0, commit_network 27.9, certificate_network 18.6
  first block of a term 1%, copied 9%; leaders sequencer-2 0.04, sequencer-3 0.96; origins sequencer-0 0.20, sequencer-1 0.28, sequencer-2 0.36, sequencer-3 0.16
all blocks (1024), ms to 50% / 90% / the last verifier: Received 4.2 / 5.7 / 11.3, Executed 6.4 / 8.8 / 21.1, AttestSent 7.3 / 10.4 / 30.4, Locked 18.7 / 19.9 / 27.1, CommitSent 20.2 / 22.2 / 36.6, Published 43.3 / 48.1 / 56.8
  ms of each step, first 90%: Received 4.3, Executed 2.2, AttestSynced 0.8, AttestSent 0.1, Locked 11.2, CommitSynced 1.4, CommitSent 0.1, Published 23.1
  ms of each step, last verifier: Received 9.5, Executed 9.6, AttestSynced 7.8, AttestSent 1.2, Locked -1.6, CommitSynced 8.6, CommitSent 1.4, Published 16.4
  most often last: verifier-16 30%, verifier-8 25%, verifier-19 14%, verifier-30 9%, verifier-10 5%
slowest 1% of the blocks (11), ms to 50% / 90% / the last verifier: Received 27.6 / 34.4 / 59.0, Executed 32.6 / 44.1 / 81.2, AttestSent 33.5 / 45.5 / 106.3, Locked 95.9 / 100.5 / 121.8, CommitSent 97.8 / 103.7 / 145.1, Published 146.1 / 150.1 / 184.8
  ms of each step, first 90%: Received 27.6, Executed 5.2, AttestSynced 1.1, AttestSent 0.1, Locked 61.4, CommitSynced 1.7, CommitSent 0.2, Published 48.6
  ms of each step, last verifier: Received 38.3, Executed 36.1, AttestSynced 16.5, AttestSent 8.7, Locked 21.2, CommitSynced 22.0, CommitSent 2.4, Published 26.5
  most often last: verifier-8 55%, verifier-16 18%, verifier-10 9%, verifier-14 9%, verifier-26 9%
a sequencer's cores: user 0.57, system 0.27, run_queue 1.10, [attestlog] 0.21, [clients] 0.19, [executor] 0.07, [bulk] 0.15, [intake] 0.18; peak 2137 MiB
  machine: busy 1.55, withheld 0.69, kilopackets 13.57, MB 19.73; most withheld 1.61
a verifier's cores: user 0.53, system 0.16, run_queue 0.41, [attestlog] 0.17, [clients] 0.11, [compute] 0.28, [journal] 0.04, [executor] 0.04, [bulk] 0.02; peak 2126 MiB
  machine: busy 1.01, iowait 0.03, withheld 0.31, kilopackets 3.07, MB 4.48; most withheld 2.45
a load machine: busy 2.43, withheld 0.73, kilopackets 21.65, MB 19.38
```

`4e35a187`:

```text
p99 of each second: 126 48 48 50 50 58 80 59 51 66 56 55 61 75 72 65 79 82 98 51
typical payment 36.5: sending 21.2, disk 2.5, block_wait 4.3, client_queue 0.6, origin_queue 0.7, unattributed 0.0, computing 7.3
  network_to_origin 2.9, network_to_leader 2.1, wait_timer 4.1, build 2.2, dissemination 3.0, verifier_execution 2.1, attest_sync 1.0, attest_network 4.4, lock_network 2.2, commit_sync 1.5, commit_network 3.3, network_to_client 2.9
  first block of a term 0%, copied 0%; leaders sequencer-0 0.93, sequencer-1 0.05, sequencer-2 0.01, sequencer-3 0.02; origins sequencer-0 0.44, sequencer-1 0.44, sequencer-2 0.06, sequencer-3 0.06
slowest 1% 81.1: sending 53.9, disk 2.7, block_wait 9.9, client_queue 3.3, origin_queue 0.7, unattributed 0.0, computing 10.5
  network_to_origin 10.1, wait_handover 3.4, wait_timer 3.1, wait_pipeline 3.3, build 3.0, dissemination 9.7, verifier_execution 2.9, attest_network 4.2, lock_network 4.2, commit_network 3.6, network_to_client 19.9
  first block of a term 15%, copied 0%; leaders sequencer-0 0.69, sequencer-1 0.16, sequencer-2 0.10, sequencer-3 0.06; origins sequencer-0 0.56, sequencer-1 0.16, sequencer-2 0.17, sequencer-3 0.12
all blocks (1024), ms to 50% / 90% / the last verifier: Received 2.7 / 4.1 / 9.2, Executed 4.4 / 7.3 / 17.3, AttestSent 5.5 / 9.6 / 26.7, Locked 13.7 / 15.3 / 21.7, CommitSent 15.2 / 18.2 / 30.8, Published 36.4 / 42.1 / 48.4
  ms of each step, first 90%: Received 2.8, Executed 1.9, AttestSynced 1.0, AttestSent 0.2, Locked 8.0, CommitSynced 1.4, CommitSent 0.2, Published 21.1
  ms of each step, last verifier: Received 7.5, Executed 8.0, AttestSynced 7.8, AttestSent 1.1, Locked -3.5, CommitSynced 8.7, CommitSent 1.2, Published 13.7
  most often last: verifier-8 33%, verifier-16 30%, verifier-2 16%, verifier-10 6%, verifier-13 5%
slowest 1% of the blocks (11), ms to 50% / 90% / the last verifier: Received 4.2 / 13.1 / 16.6, Executed 6.6 / 16.2 / 25.8, AttestSent 7.5 / 17.8 / 33.7, Locked 30.7 / 32.0 / 36.6, CommitSent 32.4 / 34.5 / 46.1, Published 53.0 / 57.8 / 64.2
  ms of each step, first 90%: Received 6.4, Executed 2.4, AttestSynced 0.9, AttestSent 0.1, Locked 20.8, CommitSynced 1.5, CommitSent 0.2, Published 21.2
  ms of each step, last verifier: Received 7.4, Executed 8.3, AttestSynced 7.1, AttestSent 0.8, Locked 12.5, CommitSynced 9.1, CommitSent 0.9, Published 13.2
  most often last: verifier-16 36%, verifier-8 36%, verifier-13 18%, verifier-9 9%
a sequencer's cores: user 0.61, system 0.27, run_queue 0.81, [attestlog] 0.40, [clients] 0.16, [executor] 0.07, [bulk] 0.09, [intake] 0.13; peak 2115 MiB
  machine: busy 1.86, withheld 0.38, kilopackets 19.53, MB 23.05; most withheld 0.72
a verifier's cores: user 0.60, system 0.19, run_queue 0.39, [attestlog] 0.24, [clients] 0.09, [compute] 0.30, [journal] 0.05, [executor] 0.05; peak 2124 MiB
  machine: busy 1.14, iowait 0.05, withheld 0.38, kilopackets 3.19, MB 3.91; most withheld 2.23
a load machine: busy 2.25, withheld 1.30, kilopackets 17.77, MB 19.46
```

## All runs

Rows are in the order of the runs. Reads are p50 / p99, and withheld time is in cores.

### One site, the first load hosts, 14 s

The series was stopped when the load hosts turned out to be slow.

| Binary | Fault | p50 | p99 | p99.9 | Slowest | Reads | Resent | Views | Handover | Withheld: sequencers; worst load host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| released |  | 86 | 307 | 402 | 623 | 35 / 376 | 11491 | 6 | 1.73% | 0.62 0.02 0.30 1.00; 4.76 |
| yielding-0 |  | 51 | 258 | 410 | 477 | 34 / 436 | 3263 | 3 | 0.39% | 0.65 0.02 0.11 0.47; 5.05 |
| reads-hedge |  | 57 | 175 | 258 | 318 | 26 / 273 | 773 | 6 | 0.85% | 0.48 0.05 0.04 0.33; 4.96 |
| reads-copy |  | 58 | 291 | 442 | 555 | 18 / 408 | 3171 | 7 | 1.22% | 0.66 0.09 0.02 0.32; 5.17 |
| commit |  | 52 | 316 | 418 | 579 | 12 / 471 | 10436 | 18 | 4.67% | 0.27 0.11 0.21 2.29; 5.06 |
| mesh |  | 46 | 384 | 644 | 881 | 16 / 488 | 7123 | 12 | 2.36% | 0.13 0.59 0.43 1.98; 5.11 |
| hedging-1 |  | 44 | 349 | 486 | 589 | 16 / 523 | 17605 | 6 | 0.79% | 0.10 0.07 0.01 0.04; 5.12 |
| no-hedging |  | 42 | 416 | 633 | 767 | 15 / 669 | 5576 | 7 | 0.91% | 0.16 0.01 0.03 0.01; 5.01 |
| commit-4ms |  | 59 | 502 | 639 | 737 | 13 / 687 | 15256 | 7 | 1.49% | 0.07 0.11 0.11 0.04; 5.23 |
| mesh-4ms |  | 47 | 320 | 434 | 552 | 17 / 566 | 6016 | 7 | 2.36% | 0.08 1.03 0.02 0.96; 5.03 |
| released |  | 52 | 221 | 290 | 381 | 21 / 377 | 3227 | 7 | 1.09% | 0.12 0.07 0.05 0.68; 4.85 |
| yielding-0 |  | 42 | 421 | 602 | 691 | 15 / 686 | 6480 | 4 | 0.87% | 0.33 0.07 0.10 0.75; 5.16 |

### One site, 20 s, from 8 s after the cluster's start

| Binary | Fault | p50 | p99 | p99.9 | Slowest | Reads | Resent | Views | Handover | Withheld: sequencers; worst load host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| released |  | 46 | 102 | 146 | 215 | 18 / 136 | 249 | 9 | 1.17% | 0.23 0.02 0.26 0.30; 3.23 |
| yielding-1 |  | 46 | 76 | 94 | 112 | 18 / 45 | 0 | 6 | 0.86% | 0.17 0.48 0.29 0.46; 1.39 |
| released |  | 48 | 85 | 99 | 121 | 17 / 50 | 0 | 9 | 1.35% | 0.09 0.72 0.07 0.17; 1.34 |
| yielding-1 |  | 39 | 71 | 101 | 120 | 15 / 42 | 0 | 4 | 0.64% | 0.02 0.02 0.08 0.01; 0.40 |
| released |  | 47 | 77 | 94 | 111 | 18 / 62 | 0 | 9 | 1.43% | 0.07 0.32 0.34 0.15; 2.12 |
| yielding-1 |  | 48 | 137 | 208 | 263 | 19 / 218 | 312 | 4 | 0.87% | 0.07 0.11 0.12 0.12; 3.46 |

### One site, 12 s

| Binary | Fault | p50 | p99 | p99.9 | Slowest | Reads | Resent | Views | Handover | Withheld: sequencers; worst load host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commit |  | 45 | 90 | 109 | 133 | 14 / 88 | 0 | 5 | 1.33% | 0.30 0.25 0.09 0.23; 3.43 |
| mesh |  | 37 | 190 | 270 | 295 | 16 / 57 | 16374 | 5 | 1.76% | 0.15 1.63 0.00 0.05; 1.61 |
| commit-4ms |  | 50 | 114 | 141 | 166 | 12 / 33 | 57 | 6 | 1.85% | 0.15 0.63 0.02 0.05; 0.42 |
| mesh-4ms |  | 38 | 76 | 105 | 133 | 16 / 39 | 0 | 5 | 1.65% | 0.33 0.26 0.04 0.07; 0.54 |
| released |  | 37 | 82 | 91 | 105 | 14 / 38 | 0 | 5 | 0.90% | 0.22 0.07 0.02 0.16; 0.97 |
| reads-hedge |  | 40 | 77 | 87 | 97 | 13 / 28 | 0 | 5 | 0.96% | 0.35 0.02 0.07 0.15; 0.72 |
| reads-copy |  | 38 | 74 | 84 | 90 | 12 / 26 | 0 | 5 | 1.07% | 0.10 0.01 0.15 0.17; 0.28 |
| hedging-1 |  | 40 | 103 | 116 | 123 | 15 / 47 | 7814 | 5 | 1.40% | 0.04 0.14 0.11 0.04; 0.33 |
| no-hedging |  | 38 | 66 | 74 | 81 | 14 / 36 | 0 | 5 | 1.14% | 0.06 0.07 0.07 0.08; 0.68 |
| commit |  | 35 | 77 | 90 | 118 | 12 / 32 | 0 | 5 | 1.17% | 0.10 0.04 0.12 0.02; 1.28 |
| mesh |  | 33 | 59 | 68 | 86 | 15 / 52 | 0 | 6 | 1.12% | 0.19 0.03 0.05 0.15; 1.70 |
| commit-4ms |  | 48 | 108 | 146 | 183 | 13 / 39 | 258 | 6 | 1.64% | 0.07 0.22 0.10 0.02; 1.30 |
| mesh-4ms |  | 39 | 76 | 95 | 113 | 17 / 43 | 0 | 5 | 1.50% | 0.05 0.04 0.04 0.01; 0.61 |
| released |  | 41 | 76 | 89 | 110 | 15 / 33 | 0 | 5 | 0.76% | 0.07 0.02 0.18 0.06; 0.41 |
| reads-hedge |  | 46 | 81 | 90 | 101 | 14 / 29 | 0 | 6 | 1.31% | 0.01 0.06 0.47 0.44; 0.18 |
| reads-copy |  | 42 | 71 | 85 | 92 | 13 / 27 | 0 | 5 | 1.81% | 0.12 0.01 0.11 0.06; 0.13 |
| hedging-1 |  | 45 | 81 | 100 | 112 | 16 / 38 | 5837 | 5 | 1.37% | 0.09 0.02 0.19 0.04; 0.25 |
| no-hedging |  | 43 | 73 | 82 | 94 | 15 / 42 | 0 | 5 | 0.90% | 0.06 0.10 0.37 0.02; 0.97 |

### Four sites, 20 s, from 8 s after the start

| Binary | Fault | p50 | p99 | p99.9 | Slowest | Reads | Resent | Views | Handover | Withheld: sequencers; worst load host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| released |  | 138 | 206 | 231 | 258 | 67 / 108 | 0 | 9 | 4.15% | 0.02 0.13 0.17 0.31; 2.18 |
| yielding-1 |  | 92 | 128 | 215 | 264 | 69 / 94 | 3762 | 2 | 0.56% | 0.04 0.02 0.59 0.22; 0.45 |
| released |  | 133 | 194 | 226 | 255 | 65 / 92 | 0 | 9 | 4.23% | 0.06 0.02 0.09 0.17; 0.31 |
| yielding-1 |  | 96 | 187 | 236 | 260 | 68 / 96 | 4092 | 5 | 2.22% | 0.06 0.13 0.61 0.09; 0.83 |

### Four sites, 12 s

| Binary | Fault | p50 | p99 | p99.9 | Slowest | Reads | Resent | Views | Handover | Withheld: sequencers; worst load host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commit |  | 93 | 187 | 221 | 251 | 60 / 96 | 2289 | 5 | 3.38% | 0.17 0.02 0.08 0.14; 0.90 |
| mesh |  | 89 | 187 | 213 | 242 | 58 / 103 | 1650 | 5 | 4.73% | 0.18 0.07 0.02 0.17; 0.34 |
| mesh-4ms |  | 93 | 195 | 219 | 244 | 60 / 105 | 4741 | 5 | 4.81% | 0.15 0.25 0.04 0.14; 1.02 |
| reads-hedge |  | 137 | 213 | 240 | 268 | 38 / 54 | 0 | 5 | 5.21% | 0.12 0.02 0.22 0.34; 1.17 |
| commit |  | 112 | 237 | 278 | 310 | 67 / 114 | 14856 | 5 | 3.59% | 0.04 0.03 1.16 0.69; 0.99 |
| mesh |  | 91 | 188 | 216 | 244 | 64 / 117 | 1598 | 5 | 4.11% | 0.00 0.08 0.33 0.84; 2.69 |
| mesh-4ms |  | 92 | 192 | 215 | 250 | 62 / 101 | 1392 | 5 | 4.55% | 0.03 0.21 0.54 0.23; 1.79 |
| reads-hedge |  | 135 | 197 | 222 | 238 | 38 / 48 | 0 | 5 | 4.56% | 0.12 0.02 0.15 0.25; 0.51 |
| hedging-1 | pause:leader, gap 335 | 95 | 381 | 516 | 669 | 65 / 96 | 53976 | 8 | 8.76% | 0.07 0.03 0.14 0.24; 0.51 |
| no-hedging | pause:leader, gap 480 | 151 | 489 | 580 | 612 | 65 / 103 | 58680 | 7 | 10.82% | 0.28 0.02 0.06 0.10; 1.25 |
| pipeline |  | 103 | 219 | 246 | 268 | 65 / 104 | 1923 | 6 | 5.09% | 0.86 0.06 0.51 0.22; 1.37 |
| pipeline-depth-2 |  | 141 | 212 | 238 | 259 | 65 / 105 | 0 | 5 | 4.87% | 0.76 0.02 0.39 0.33; 1.45 |

### Four sites, 20 s, from 8 s after the start, later builds

| Binary | Fault | p50 | p99 | p99.9 | Slowest | Reads | Resent | Views | Handover | Withheld: sequencers; worst load host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| yielding-2 |  | 100 | 201 | 290 | 333 | 49 / 96 | 2972 | 3 | 1.71% | 0.07 0.89 0.31 0.24; 2.54 |
| yielding-2 |  | 90 | 112 | 130 | 184 | 43 / 62 | 0 | 0 | 0.00% | 0.06 0.11 0.03 0.09; 0.63 |
| yielding-3 |  | 98 | 134 | 194 | 228 | 49 / 103 | 96 | 1 | 0.45% | 0.03 0.09 0.27 0.11; 3.07 |
| released |  | 138 | 215 | 286 | 359 | 69 / 203 | 0 | 9 | 3.83% | 0.01 0.05 0.07 0.12; 2.43 |
| yielding-3 |  | 92 | 154 | 268 | 305 | 43 / 63 | 16413 | 2 | 0.51% | 0.53 0.09 0.11 0.10; 0.63 |
| released |  | 133 | 225 | 265 | 316 | 65 / 108 | 0 | 9 | 4.40% | 0.70 0.04 0.05 0.04; 1.81 |

### One site, from 8 s after the start: 11 s with a fault, or 20 s

| Binary | Fault | p50 | p99 | p99.9 | Slowest | Reads | Resent | Views | Handover | Withheld: sequencers; worst load host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| yielding-3 | kill:leader, gap 80 | 43 | 128 | 161 | 178 | 14 / 50 | 8363 | 12 | 2.29% | 1.96 0.54 0.31 0.03; 0.77 |
| released | kill:leader, gap 227 | 59 | 302 | 337 | 403 | 19 / 179 | 24253 | 6 | 2.51% | 1.61 0.50 0.16 0.02; 1.91 |
| yielding-3 | pause:leader, gap 90 | 44 | 158 | 310 | 439 | 15 / 32 | 12499 | 7 | 2.19% | 0.25 0.09 0.34 0.07; 0.98 |
| released | pause:leader, gap 198 | 41 | 255 | 434 | 544 | 15 / 129 | 22283 | 6 | 2.84% | 0.01 0.09 0.50 0.18; 0.52 |
| yielding-3 |  | 37 | 58 | 67 | 76 | 14 / 28 | 0 | 3 | 0.42% | 0.03 0.02 0.02 0.15; 1.13 |
| released |  | 35 | 53 | 64 | 76 | 14 / 37 | 0 | 9 | 0.71% | 0.05 0.08 0.01 0.07; 0.75 |
| yielding-3 |  | 41 | 77 | 117 | 139 | 15 / 40 | 66 | 6 | 0.99% | 0.02 0.35 0.04 1.01; 1.55 |
| released |  | 41 | 87 | 122 | 169 | 17 / 121 | 267 | 10 | 1.14% | 0.13 0.10 0.01 0.41; 2.39 |

### One site, 14 s, from 8 s after the start

| Binary | Fault | p50 | p99 | p99.9 | Slowest | Reads | Resent | Views | Handover | Withheld: sequencers; worst load host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| yielding-1 |  | 37 | 59 | 77 | 112 | 14 / 38 | 177 | 4 | 0.69% | 0.03 0.08 0.02 0.01; 0.32 |
| hedging-2 |  | 36 | 61 | 83 | 103 | 13 / 25 | 3407 | 4 | 0.56% | 0.02 0.02 0.02 0.47; 0.51 |
| yielding-1 |  | 34 | 82 | 137 | 178 | 13 / 33 | 582 | 4 | 0.86% | 0.11 0.14 0.02 1.16; 0.57 |
| hedging-2 |  | 40 | 104 | 127 | 150 | 15 / 135 | 7476 | 6 | 1.30% | 0.02 0.68 0.04 1.23; 3.81 |
| yielding-1 |  | 36 | 99 | 130 | 157 | 13 / 130 | 0 | 4 | 0.95% | 0.37 0.47 0.04 0.39; 3.09 |
| hedging-2 |  | 46 | 82 | 98 | 115 | 18 / 49 | 4451 | 4 | 0.72% | 0.72 0.27 0.10 0.42; 1.98 |

### One site, 40 million accounts, 20 s, from 8 s after the start

| Binary | Fault | p50 | p99 | p99.9 | Slowest | Reads | Resent | Views | Handover | Withheld: sequencers; worst load host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| released |  | 48 | 309 | 402 | 435 | 19 / 124 | 30270 | 20 | 3.04% | 0.29 0.18 2.19 0.69; 3.09 |
| 4e35a187 |  | 34 | 55 | 100 | 128 | 11 / 23 | 1155 | 1 | 0.23% | 0.15 0.02 1.47 0.60; 0.58 |
| released |  | 63 | 252 | 301 | 347 | 17 / 75 | 12258 | 10 | 1.98% | 0.02 0.34 0.79 1.61; 1.81 |
| 4e35a187 |  | 36 | 72 | 95 | 113 | 14 / 77 | 0 | 4 | 0.75% | 0.01 0.14 0.65 0.72; 2.79 |
| released |  | 40 | 162 | 377 | 476 | 16 / 355 | 695 | 10 | 0.96% | 0.01 0.07 0.36 0.05; 3.32 |
| 4e35a187 |  | 34 | 68 | 92 | 115 | 13 / 50 | 261 | 5 | 0.70% | 0.02 0.98 0.42 0.20; 1.84 |

## The final table

Questions, which one machine cannot answer: does the whole change meet the required figures at full size, and what do `Commit` votes to every sequencer cost with 301 verifiers?
[latency-at-full-size.md](latency-at-full-size.md) has the answers.

A last question for the same cluster: does the postponed search remove the second gap when a paused leader resumes, and do the late fixes change the figures?
