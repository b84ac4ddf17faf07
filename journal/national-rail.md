# A national rail

The load: 250,000 transfers/s across four sites 30 ms apart, from 3,000 submitters, with a key on every payment and 100,000 fresh reads/s. It runs on 31 verifiers of 4 cores,
4 sequencers of 8 and 4 load hosts of 8, with 40 million accounts. `benchmarks/plans/national.txt` and `rate.txt` have the loads. Times are in ms.

Each series had new virtual machines. Their processors were Zen 3 (no AVX-512), Zen 4 or Zen 5, and their hosts withheld up to half of a machine's cores. Only runs of one series can be compared.

## Questions for the cluster

1. Which machine and which thread limit this load, and the three overloads of one site? One machine cannot say: 35 nodes need over 50 cores at this rate.
2. After each step: where has the limit moved, and why do views end under load?
3. Does the load hold for 10 minutes, with snapshots and a growing state, and do the nodes agree afterwards?
4. At the end: how do the load, its variants, the overloads and 25,000/s compare with the release, and what do faults cost at this rate?
5. How does one machine of 32 cores compare with Jolteon now? It needs a machine that runs nothing else.
6. Why is p99 over 1 s while a third of the stake is down, and 5 s after its restart? What do a pause, a partition and the loss of a site cost? One machine has no relays by site,
   and too few cores for 31 verifiers at this rate. What does a verifier spend its processor time on, under this load and in overload?
7. Which changes to windows, reports and the client's linger help while the quorum needs a slow verifier, and after a surge? The simulator has no shared connections. What do returning nodes still cost?
8. With long terms and the changes for faults: does each row of the requirements hold, also for 10 minutes, and how does it compare with the release?
9. Does the longer linger cause the short terms while a third of the stake is down? Larger envelopes weigh less, so a stream can fall below its promised rate.

## The steps

Runs of 20 to 30 s that include all but the first 2 s after the step from no load.

| Version | Processor | p50 / p99 | Sent again | Views | The typical payment's largest waits |
| --- | --- | --- | --- | --- | --- |
| 602a616d, the release | Zen 3 | 502 / 1,186 | 0.87 | 24 | The origin's window 128, the verifiers' execution 54, the client's credit 54, the build 40, dissemination 38 |
| 01972880 | Zen 3 | 550 / 2,974; 500 / 1,441 | 0.58; 0.54 | 17; 22 | The same. The slowest 1% is the payroll client, which waits 2 to 3 s for credit. |
| The same with 4 cores | Zen 3 | 1,061 / 3,340 | 0.78 | 19 | Credit 430, the window 261 |
| d98f5f8f: builds in flight, relays by site, the split intake, signature tables | Zen 4, noisy | 649 / 2,992; 317 / 760 | 0.75; 0.29 | 21; 14 | The window 140 and 55 |
| 22257f35: three stages of execution | Zen 5 | 144 / 302 | 0.04 | 6 | Dissemination 26, the verifiers' execution 22, the build 9 |
| Shared connections and larger windows, without the stages | Zen 5 | 135 / 1,014; 159 / 367 | 0.18; 0.06 | 14; 6 | The same. A sequencer handles 14,000 packets/s instead of 76,000. |
| Both | Zen 5, noisy sequencers | 144 / 846 | 0.16 | 14 | Dissemination 29, the build 12, the verifiers' execution 9 |

- **No machine was full at the start**: a sequencer used 3.4 of 8 cores, a verifier 2.2 of 4, and the executor's thread 0.3. The first guess, a full executor, was wrong for this load.
- **The load has two stable states.** In the slow one, envelopes wait for the origin's window, standbys report them overdue, terms last 400 or 650 ms, and each handover of about 100 makes the next
  report. A temporary log line showed that 22 of 25 terms ended that way. The guess had been that sequencers yield. In the fast state, terms are long and a second's p99 is 130 to 180.
- **Envelopes cost more than transfers.** 3,000 submitters send 3.5 transfers in each. With two large submitters it is 15, and the build and the verifiers' execution take 3 each instead of 7 to 12 and 6 to 11.
- **A flood of 100,000 lookups/s collapsed the reads**, and at first also the payments inside `bench`, whose tasks shared a runtime with them. Lookups now have their own.

### Overload in one site, with sequencers of 4 cores

Thousands of final transfers a second, in alternating runs.

| Processor | 400 submitters | A signature on each transfer |
| --- | --- | --- |
| Zen 3 | The release 860, 900, 881; 01972880 657, 809, 757 | 63; 71 |
| Zen 5 | 22257f35 1,035; shared connections without the stages 975, and 919 with a window's target of 200 instead of 120 | 172; 156 and 153 |
| Zen 5 | The release 1,172 and 1,038; 22257f35 1,113 and 1,208; both changes 1,288 and 1,476 | |

01972880 had lost 10 to 24% against the release, which [latency-at-full-size.md](latency-at-full-size.md#costs) could not decide. It handled twice as many consensus inputs and 30% more packets,
and an `Attest` took 10 instead of under 4. On hosts that withheld half of two or more sequencers' cores, 3c671332 with the changes to cutting fell to 90 and 193. That series had no run of the release.

## The result of the first step

f02ed733 alternating with the release, on Zen 4. A run measures 20 s after a warm-up of 10 s; in the first 2 s after the step from no load, a second's p99 reaches 1,540.
The submitters share the connections of their four processes, unless a row says otherwise. The share sent again includes the warm-up.

| Load | p50 | p99 | p99.9 | Sent again | Reads' p99 |
| --- | --- | --- | --- | --- | --- |
| Required | | 200 | 500 | 0.05 | 200 |
| **10 minutes, d14beb77** | 127 | **243** | 296 | 0.018 | 134 |
| Sequencers of 8 cores | 92, 116, 98 | 111, 250, 132 | 123, 289, 153 | 0.022, 0.023, 0.020 | 54, 79, 60 |
| The release | 159, 213, 169 | 285, 543, 398 | 335, 677, 479 | 0.006, 0.136, 0.009 | 127, 153, 133 |
| Sequencers of 4 cores, on other machines | 121, 125, 130 | 230, 250, 322 | 483, 293, 397 | 0.048, 0.023, 0.034 | 116, 167, 110 |
| The release | 576, 562, 604 | 1,440; 1,391; 1,500 | 3,295; 3,084; 4,008 | 1.13, 1.10, 0.99 | 364, 383, 292 |
| Two submitters send 80% | 91, 87 | 167, 134 | 229, 242 | 0.020, 0.020 | 221, 66 |
| The small submitters in those runs | 87, 88 | 148, 116 | 228, 227 | | |
| Uniform accounts | 117, 135 | 253, 285 | 289, 361 | 0.032, 0.028 | 120, 338 |
| Each submitter has its own connections | 138, 143 | 196, 242 | 290, 304 | 0.074, 0.191 | 105, 104 |
| 300,000 reads/s | 112 | 233 | 306 | 0.018 | 375 |
| 100,000 lookups/s, nearly all of which failed or were never sent | 182 | 676 | 1,097 | 0.073 | 676 |

After the 10 minutes all 35 nodes had the same block and state root, and `audit --replay` passed on 152 million entries in 388 s. No transfer was unresolved, and no read failed.
An earlier run of 10 minutes on Zen 5, before "Let a new leader clear an inherited lag before it is reported", had 100 / 391 / 800, with chains of short terms. After it all 35 nodes agreed, and
`audit --replay` passed on 150 million entries in 231 s. A node peaked at 3.9 GiB and `bench` at 196 MiB. A snapshot began every 40 s, and took up to 39.

| Overload in one site, thousands a second | f02ed733 | The release | Required | The limit |
| --- | --- | --- | --- | --- |
| 400 submitters | 1,026; 1,127; 1,078 | 872, 885, 925 | 1,400 | 1,860 |
| With keys | 745, 679, 825 | 466, 485, 602 | 1,200 | 1,380 |
| A signature on each transfer | 184, 164, 187 | 113, 100, 115 | 200 | 380 |

The limit is the rate at which a verifier's 4 cores would be full at today's cost: in the third runs, 2.74, 2.79 and 2.29 were busy while the median second had 1,273, 966 and 220.

At 25,000/s, against 01972880: in one site p50 is 18.0, 18.2, 17.6 against 18.7, 19.3, 19.0, and p99 25.5, 25.5, 25.0 against 31.0, 29.4, 27.4. Across four sites p50 is 77, 80, 79 against 75, 79, 77,
and p99 103, 135, 114 against 111, 123, 207.

### Faults at 250,000/s

One run each. Afterwards the nodes agreed, and `audit --replay` passed.

| Fault of 4 s | Longest gap | Slowest payment | The p99 of each second, from the fault |
| --- | --- | --- | --- |
| The leader is paused | 314 | 671 | 586, 152, 332, 229, 221, 178 |
| A third of the stake is killed | 560 | 5,939 | 557; 1,278; 1,712; 1,589; then, from the restart, 5,603; 4,686; 4,260; 1,004; 1,057; 1,044; 623; 528; 301 |

## Where the time went after the first step

The first two columns are the third pair of alternating runs with 8 cores.

| | The release | f02ed733 | 10 minutes, d14beb77 |
| --- | --- | --- | --- |
| p50 / p99 | 169 / 398 | 98 / 132 | 127 / 243 |
| Times the limit of 72 / 79 | 2.4 / 5.0 | 1.4 / 1.7 | 1.8 / 3.1 |
| The typical payment (the slowest 1%): sending | 108 (119) | 74 (98) | 85 (113) |
| Computing | 42 (83) | 13 (24) | 25 (72) |
| On disk | 4 (3) | 3 (4) | 6 (8) |
| Waiting for a block | 11 (208) | 4 (5) | 5 (56) |
| Waiting in the client and the origin | 6 (57) | 4 (10) | 6 (15) |
| A sequencer: busy cores of 8; thousand packets/s | 3.8; 72 | 3.0; 20 | 3.1; 16 |
| A verifier: busy cores of 4; threads that wait for a core | 2.1; 2.2 | 2.5; 3.1 | 2.5; 3.9 |

The limit is counted, not measured: four hops between sites (to the leader, the block, `Attest`, `Commit`) take 60, three within a site 3.5, and two syncs 2. A block is cut about every 8, which adds 4,
or 8 at p99. A block of 2,400 transfers costs a verifier 7 of processor time, which is 2.6 on its 4 cores and the leader's 8 together, and twice that in a payroll burst.

From the proposal of the last 1,020 blocks of the 10 minutes:

| Phase | 50% / 90% / the last verifier | The step: the first 90% (the last verifier) |
| --- | --- | --- |
| Has the block | 21 / 24 / 31 | Waiting 18 (25) |
| Has executed it | 28 / 45 / 74 | Computing, or waiting for a core, 9 (41) |
| Has sent `Attest` | 30 / 50 / 88 | Disk 1.9 (10), sending 0.4 (2.7) |
| Has the lock | 60 / 70 / 93 | Waiting 30 (13) |
| Has sent `Commit` | 61 / 74 / 102 | Disk 1.1 (7), sending 0.4 (3.1) |

Five verifiers were last in 83% of the blocks. They had no more work than the others, but each step took them 4 to 8 times as long, and hosts withheld up to 1.6 cores. Three of them are among the seven largest stakes, so the quorum waits for slow machines.

## What stood in the way after the first step

- **Handovers set the p99.** In the 10 minutes, 57% of the slowest 1% were in a term's first block and 74% were copied. They waited 46 for the handover, and that block is several times larger: the build took 23,
  dissemination 38 and the verifiers' execution 39. The run had 118 views where terms of 40 s give 15, although no sequencer lost over 0.8 cores on average.
  No log says why they ended, but the counters point to rotation requests: one is enough to end a long term, and seven verifiers sent 2.5 to 5.7 kB of them where most sent 0.4 to 0.7.
  No sequencer was skipped, and overdue reports took 23 kB. In the earlier run they took 1,640 kB, and a temporary log line showed 51 terms ended by them, 32 by requests and 4 by yielding.
  The short runs without a new view had a p99 of 111 and 132.
- **Verifiers work in bursts on few cores.** Their execution takes 6 to 16 for 7 of processor time, because more threads are runnable than there are cores. Signatures are the largest part: 73,000 envelopes/s.
  Each decoding of a block's shards also has a fixed cost, `eval_poly`, which is a third of the `bulk` thread.
- **About 2% of the transfers are sent again in every run**, also without a new view. That equals the payroll's share, so its bursts are probably copied once.
- **In overload no machine is full.** A typical block waits 20 to 32 for its parent's build, is built in 16 to 19, and with batches is executed in 47 to 53 on verifiers that also decode, compress and index.
  Sending the body before the leader has executed it saved 5 to 8 and gave no rate: 924 and 898 against 949 and 910 ([order-first.md](order-first.md)).
- **Lookups are not batched, and their repeats have no budget**, unlike balance reads. In a flood a verifier spent 0.7 cores on them, and shed queries that the clients sent again.

## The result with long terms, faults and size

b705e693 on two clusters at once, all of Zen 4, with sequencers of 8 cores. These hosts were noisy: in every run some withheld about 1 to 2.5 cores of a verifier or a sequencer, and up to 4.8 of a load host.
The three load hosts that lost the most were replaced before the 10 minutes, the last three variants and the faults. A short run measures 20 s after a warm-up of 10 s. [faults-at-the-rate.md](faults-at-the-rate.md) has the changes for faults;
this binary still had its rule that ignores a deficit.

| Load | p50 | p99 | p99.9 | Sent again | Reads' p99 |
| --- | --- | --- | --- | --- | --- |
| Required | | 200 | 500 | 0.05 | 200 |
| **10 minutes** | 108 | **228** | **531** | 0.008 | 78 |
| Short runs | 114, 98, 112 | 240, 197, 232 | 283, 286, 342 | 0.023, 0.012, 0.012 | 181, 115, 166 |
| The release, alternating with them | 675, 226, 189 | 1,972; 452; 331 | 4,645; 553; 426 | 1.08, 0.073, 0.001 | 681, 274, 295 |
| Two submitters send 80% | 90 | 139 | 181 | 0.016 | 62 |
| The small submitters in that run | | 134 | 170 | | |
| Uniform accounts | 126 | 189 | 215 | 0.028 | 94 |
| 300,000 reads/s | 109 | 210 | 298 | 0.016 | 78 |
| 100,000 lookups/s, of which 3% failed | 121 | 210 | 269 | 0.031 | 180 |
| 70 s on an earlier, calmer cluster, at 804c8c1d | 108 | 173 | 219 | 0.005 | 83 |

The 10 minutes miss both limits. The median second's p99 was 142, and 55 of the 600 exceeded 200. Of 17 terms, 14 ran their 40 s, two ended by a report and one by full blocks. No transfer was unresolved, and a node peaked at 4.0 GiB.
That run was not audited. Sequencers of 4 cores and submitters with their own connections were not measured again.

| Thousands a second in one site, two alternating rounds | b705e693 | The release | Required |
| --- | --- | --- | --- |
| 400 submitters | 940; 1,169 | 828, 815 | 1,400 |
| With keys | 577, 732 | 367, 520 | 1,200 |
| A signature on each transfer | 169, 183 | 118, 122 | 200 |

These rates include the first and the last seconds. In the run of 1,169 the median second had 1,335, and a typical payment waited 95 for the verifiers' execution.

| 25,000/s, p50 / p99 | b705e693 | The release |
| --- | --- | --- |
| One site | 25 / 93, 22 / 74, 23 / 77 | 38 / 109, 48 / 453, 47 / 192 |
| Four sites | 102 / 197, 83 / 133, 99 / 355 | 118 / 338, 107 / 245 |

In those runs hosts withheld up to 4.6 cores of a sequencer, and in one site 3.5 to 4.5 of a load host. They show the order of the two binaries, and no usable figure.

### Faults of 10 s

One run each. p99 is **back** when a second's p99 is within 1.5 times the baseline, which is that of the 5 s before the fault. The column gives the longest slow period that began during the fault, and the longest that began after it.

| Fault | Longest gap | Slowest payment | Baseline | Back after, s | p99 while down, from the third second | Restarted nodes rejoin, s |
| --- | --- | --- | --- | --- | --- | --- |
| Required | 1,000 | 5,000 | | 5; 5 | | |
| The leader killed | 174 | 403 | 189 | 1; 0 | 162 to 258 | 5.6 |
| Paused | 371 | 971 | 307 | 1; 0 | 164 to 285 | |
| Cut off | 244 | 980 | 179 | 2; 1 | 158 to 354 | |
| Its site killed | 270 | 701 | 191 | **8**; 3 | 244 to 537 | 6.4 to 12.2 |
| Paused | 285 | 998 | 240 | **10**; 1 | 322 to 963 | |
| Cut off | 250 | 775 | 141 | 2; 4 | 166 to 276 | |
| A third of the stake killed | 320 | **7,860** | 186 | **10; 11** | 346 to 606 | 8.1 to 11.6 |
| Paused | 351 | 3,977 | 181 | **12**; 1 | 309 to 3,949 | |
| Cut off | 440 | **7,623** | 311 | **14**; 0 | 610 to 7,602 | |
| Twice the rate for 5 s | 166 | 472 | 151 | 0; 2 | 240 to 406 throughout | |

After each run all 35 nodes agreed and `audit --replay` passed. Every outcome matched the log after the third's kill (9.0 million) and the site's partition (8.0 million). After the leader's kill and pause, those of three of the four load hosts did.
The others were not compared, because `export transfers` took too long: in at least 4 of 18 attempts it read the accounts' state from its one node so slowly that it was stopped, in one measured case at 0.9 MB/s. The cause is unknown.

**The kill of a third was repeated at 651b5ff3**, for 8 s, on other machines of unrecorded type, whose hosts withheld up to 3.4 cores of a sequencer and 5.2 of a load host. The runs alternated the linger's cap, and were not audited.

| The linger's cap | p99 of the run | Slowest payment | Longest gap | Back after, s, during the fault | Views |
| --- | --- | --- | --- | --- | --- |
| 48 ms, the default | 274, 345, 354, 368 | 570, 493, 519, 549 | 160, 234, 196, 152 | 0, 1, **7**, **15** | 1, 2, 2, 1 |
| 16 ms | 183, 249, 448, 567 | 270, 354, 717, 929 | 119, 192, 247, 180 | 2, 3, **12**, **15** | 1, 2, 3, 1 |

No run fell into short terms, so the cap does not cause them by itself, and it gains nothing here that the noise would show. The first two baselines of 264 were high. The runs grew slower with time under both caps, as the load hosts lost more cores.
Whether the machines or the removed rule explain the difference from 7,860 is not known.

A verifier that had missed 90 million transfers voted after **100 s**, under this load and not 25,000/s: 7 s to choose a height, 31 s for the state, 37 s for the id window and 23 s of replay. The load ended 50 s after its restart.
Its host withheld 1.3 of its cores, and it had lagged even before the fault. The median second's p99 was 253 during those 50 s and 206 in the 50 s before, which is **23%** more. On another cluster a wiped verifier voted after 21 s, with a log of 10 million transfers.

## Where the time goes

The 10 minutes of the first step and of b705e693, on different machines. The limit is still 72 / 79.

| | d14beb77 | b705e693 |
| --- | --- | --- |
| p50 / p99 | 127 / 243 | 108 / 228 |
| Times the limit | 1.8 / 3.1 | 1.5 / 2.9 |
| The typical payment (the slowest 1%): sending | 85 (113) | 75 (142) |
| Computing | 25 (72) | 18 (75) |
| On disk | 6 (8) | 3 (6) |
| Waiting for a block | 5 (56) | 7 (48) |
| Waiting in the client and the origin | 6 (15) | 5 (59) |
| The slowest 1% in a term's first block; views | 57%; 118 | 13%; 17 |
| A sequencer: busy cores of 8; thousand packets/s | 3.1; 16 | 2.7; 15 |
| A verifier: busy cores of 4; threads that wait for a core | 2.5; 3.9 | 2.0; 2.3 |

From the proposal of the last 1,020 blocks, and the same while a third of the stake was killed and restarted:

| Phase | 50% / 90% / the last verifier | The step: the first 90% (the last verifier) | With the fault |
| --- | --- | --- | --- |
| Has the block | 20 / 22 / 28 | Waiting 17 (23) | 26 / 31 / 42 |
| Has executed it | 25 / 36 / 62 | Computing, or waiting for a core, 7 (31) | 37 / 56 / 94 |
| Has sent `Attest` | 26 / 42 / 75 | Disk 1.7 (9.5), sending 0.2 (2.3) | 39 / 62 / 109 |
| Has the lock | 48 / 57 / 81 | Waiting 22 (13) | 89 / 102 / 124 |
| Has sent `Commit` | 49 / 62 / 90 | Disk 1.2 (7.2), sending 0.3 (2.9) | 90 / 107 / 136 |

Three verifiers were last in 70% of the blocks. They had the same work, and each step took them 4 to 10 times as long. Hosts withheld up to 2.1 cores.

## What stands in the way

- **Stalls, not handovers, now set the p99.** The slowest 1% waited 57 for the leader's builds where the typical payment waits 8, 45 instead of 20 for dissemination, and 30 in an origin's queue.
  Hosts withheld 0.5 to 0.8 cores of each sequencer on average, and a snapshot was being written for a third of the time. Which of the two causes the stalls was not measured. No leader yielded in those 10 minutes.
- **With a third or a site down, the slowest machine is in every quorum.** The median verifier has the lock at 89 instead of 48, although it has attested at 39. On these hosts p99 stays above 1.5 times the baseline in five of six such runs.
  Only less work for each verifier, or calmer machines, can change that.
- **A slow cluster still falls into short terms.** While five verifiers replayed, ten terms in a row ended by reports, and clients' backlogs waited up to 7.9 s. An origin cannot tell a slow quorum from a lying leader,
  and the 5 s bound rests on its report. Certificates of availability, or a report that a blocking set's own delays can excuse, would separate the two.
- **A verifier under this load has little time left to catch up.** A state sync downloads 65 s of whole blocks for their ids, which took as long as the state, and must then replay what has passed meanwhile.
- **In overload the verifiers' execution is the longest stage.**

## Against Jolteon

One virtual machine of 32 Zen 4 cores with 31 validators, and 400 submitters for attestlog. [peers.md](peers.md) has the method. The host withheld 5 to 11 cores during attestlog's runs, so 35 nodes had about 22 cores.
That was not recorded for Jolteon. Cells are p50 / p99 of single runs.

| Offered | d14beb77 | The release | Jolteon |
| --- | --- | --- | --- |
| 25,000/s | 53 / 88, 98 / 227 | 102 / 186 | Batches of 25: 36 / 53, 50 / 88. Of 10: 44 / 90 |
| 300,000/s | 1,776 / 6,689 and 2,263 / 9,069, with 238,000/s final | 1,003 / 4,342, with 273,000/s | Batches of 50: 65 / 412, 65 / 355. Of 100: 154 / 569 |

Jolteon's p99 is lower at both rates. The machine is full: every verifier checks each signature, executes, compresses and syncs, and 400 submitters at 25,000/s send 1.9 transfers a signature.
The better results in peers.md had 8 submitters and a calm machine. With less than a core for each node, the release finalized 15% more than d14beb77 in one run, so a regression there is not excluded.

Three more alternating rounds on a calmer machine, at f478b913, gave the same order: a p99 of 68 against 38, and 332 against 238. At 300,000/s the release had the lower p50 in each, so that regression was real.
[Later changes](processor-time-of-a-block.md#together) reversed the order of the p99.
