# Tracing a payment through its stages

## Problem

p99 at 25,000/s stayed between 50 and 120 ms for two releases. `stage_seconds` had six histograms of blocks on single nodes. They covered no
queue, no network hop and nothing in the client, and percentiles of separate stages do not add up to that of a payment. The machines' clocks
are not synchronized to a millisecond, which is the size of most stages.

## Options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
| --- | --- |
| Times follow a sampled receipt | The origin lacks the leader's and the verifiers' times, so votes and certificates would have to carry them. |
| Wall-clock times, or offsets from `bench`'s own queries | The error is that of the clocks, or of a round trip through other threads than the payment's. |
| Nodes keep a whole run, and `bench` asks afterwards | Memory limits the run's length, and a killed sequencer loses all of its traces. |
| Nodes keep a few seconds, and `bench` asks every 500 ms | Chosen. It adds one query, and changes no peer message. |

## Decisions

- **The signature decides the sampling**, so no message needs a flag. An id would not do: a client may count in its low bits, and a retry reuses it.
- **A round follows the vote that completed the quorum.** That is the critical path, so its execution, sync and network times sum to the round.
  The median verifier's do not.
- **A remainder gives only the sum of two directions.** To divide it, `bench` takes the least observed difference in each direction between two
  processes, as NTP does. The path returns through the pairs that it entered, so an error cancels in the sum. A drift of 50 ppm is 25 µs in 500 ms.
- **The sum holds by construction.** Ends are clamped backwards from the client's own last time, so a lying node only moves time between stages.
  The sum therefore proves nothing about attribution, which `tests/test_stages.py` checks with four injected delays.
- **`bench` sums by latency bucket** (2% wide) and keeps no samples, so its memory is bounded and hosts merge.
- **The core has no hook.** The node derives the events from its inputs and actions. The intake has three calls to an observer that the simulator
  does not set, and the client's engine reads a clock only with `traces_envelopes`.

## Cost

One shared 32-core machine, 25,000/s of real traffic, 100,000 accounts, 4 sequencers, 12 s a run. Other builds kept its load average at 31 to 72.

Four alternating pairs with 31 verifiers were useless: p99 was 22 to 435 ms without tracing and 88 to 329 ms with it. So eight pairs ran
**at the same time**, with 7 verifiers each, and shared the noise.

| Sum of 8 runs | ef3ff86 | With tracing | Share of `perf` samples in the tracing functions, 31 verifiers |
| --- | --- | --- | --- |
| Processor time of the sequencers | 164.7 s | 164.9 s | 0.33% |
| Of the verifiers | 222.1 s | 224.8 s | 0.23% |
| Of `bench` | 130.6 s | 132.2 s | 0.71% |

The last column omits their callees, such as clock reads and histograms. The ratio of p99 ranged from 0.86 to 1.25, with a median of 1.02, and
that of p50 from 0.84 to 1.22, with a median of 1.05. An effect of a few percent on latency cannot be excluded on that machine.

## First readings

The same machine. These show that the stages respond, and are no performance figures.

| Run | Slowest 1% | Its largest stages, in ms |
| --- | --- | --- |
| 10 verifiers | 25 ms | `wait_timer` 2.4, `network_to_client` 2.4, `commit_network` 2.0 |
| 31 verifiers, one run with a long tail | 116 ms | `attest_sync` 46, `commit_sync` 28, `wait_pipeline` 27 |
| 4 verifiers, leader paused for 700 ms | 241 ms | `client_retry` 80, `origin_forwarding` 50, `wait_handover` 26 |
| 4 verifiers, leader killed | 186 ms | `wait_handover` 90, `client_retry` 23, `unattributed` 17 |
| 4 verifiers, 200,000/s with single signatures | 9.4 s | `client_backlog` 9,192 |

Only the run with the killed leader had unattributed time.

## On the reference cluster

Three runs of 22 s at 25,000/s of real traffic, at commit `96fca87`. The hosts withheld up to 2.1, 1.7 and 1.1 cores of a sequencer's machine. Times are in ms.

| Stages | Median | Slowest 1% |
| --- | --- | --- |
| The eight network hops, with dissemination | 21.3, 15.6, 22.7 | 169, 117, 56 |
| Waiting for a block | 4.0, 4.4, 3.8 | 54, 9, 7 |
| Building and executing | 2.6, 1.9, 2.5 | 56, 16, 9 |
| Both syncs | 1.6, 1.3, 1.7 | 2.7, 1.8, 2.4 |
| All | 32.3, 25.7, 33.3 | 311, 153, 78 |

The same two sequencers led for at least 99% of the slowest payments in each run. Every hop starts or ends at a sequencer, and includes the wait for its threads and its tunnel.
So turns by speed and fewer hops come first. Disks and execution have little to give.
