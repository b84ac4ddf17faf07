# Baseline

The tag `baseline` is commit 7b28aebaa14d5e0c808f109c14f6059b3b20aabc, the first version that ran the whole job. Later
versions are measured against it.

## Method

31 verifiers, 4 sequencers, the gateway and the load generator ran on one virtual machine with 32 AMD EPYC cores and one
disk, and nothing else. Each run had a new cluster of 1 million accounts, 8 submitters with default batching, and 20 s of
generated traffic without a warm-up. Every check was on. The two versions alternated, three runs each:

```sh
scripts/benchmark --binary PATH_TO_ATTESTLOG 25000 550000
```

A rate is sustained if p99 is at most 250 ms and nothing is unresolved. Rates were tried in steps of 50,000/s.

## Results

| | `baseline`: runs | Median | Worst | 3707dca: runs | Median | Worst |
| --- | --- | --- | --- | --- | --- | --- |
| p50 at 25,000/s, ms | 26.4, 22.8, 18.1 | 22.8 | 26.4 | 15.1, 13.5, 13.1 | 13.5 | 15.1 |
| p99 at 25,000/s, ms | 53.2, 35.6, 26.1 | 35.6 | 53.2 | 22.5, 19.7, 19.5 | 19.7 | 22.5 |
| Highest sustained rate, thousands/s | 300, 450, 450 | 450 | 300 | 550, 550, 450 | 550 | 450 |

| Version | Offered/s | p99 ms in each run |
| --- | --- | --- |
| `baseline` | 300,000 | 183, 150, 136 |
| | 350,000 | 279, 131, 209 |
| | 400,000 | not run, 151, 165 |
| | 450,000 | 465, 144, 165 |
| | 500,000 | not run, 327, 264 |
| 3707dca | 450,000 | not run, not run, 172 |
| | 500,000 | not run, not run, 309 |
| | 550,000 | 176, 224, 276 |
| | 600,000 | 657, 308, 394 |

The hypervisor withheld 0.6 to 0.9 cores during the baseline's first run up to 350,000/s, which explains part of its worst
figures, and at most 0.1 otherwise. The baseline's rows above 400,000/s come from a later series on a like machine, without
alternation. An earlier attempt at them, with 2 to 14 cores withheld, failed three times and is left out.
