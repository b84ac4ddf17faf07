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
