# Overload in the simulator

## Problem

Release 4fc387a collapses above its capacity, and no seed showed it. The simulator charged no time for a frame, a
signature or a block, so a resent envelope was free.

## Options

| Option | Judgement |
| --- | --- |
| Simulate 600,000 transfers a second | Too slow for CI: the checker executes every block a second time. |
| A longer delay for each frame | A delay occupies nothing, so copies cannot take time from blocks. |
| Threads that share cores, with scaled costs (chosen) | 20 simulated seconds take 2 to 6 s on one core. |

## The model

A process has four threads (control, bulk, clients, executor), and the busy ones share its cores equally. A thread serves its
connections in round-robin order. A simulated transfer costs as much as 100 real ones, and a simulated envelope as much as 10. With a
signature on every transfer, both factors are 50. Work whose rate is set by timers, such as votes, is not scaled.

| Nanoseconds of one core | Packet or request | Byte | Envelope | Transfer |
| --- | --- | --- | --- | --- |
| Receiving | 10,000 | 1 | 2,000 | 200 |
| Sending | 10,000 | 1 | 50 | 20 |
| Building or executing | 100,000 | 0 | 2,000 | 750 |

A signature costs 6,000 and the lookup of an id 2,000. These are estimates, not separate measurements. Their sum is close to a real
node's on one core: that built 31,000 transfers in 28 ms, and four sequencers and four verifiers carried about 600,000 a second.

## The collapse of the pool and forwarding

Four sequencers and four verifiers with one core each, 40 submitters and a small one of 50 transfers a second, 16 s, seed 0. Rates
are simulated transfers a second. A transfer without a receipt counts until the end of the run.

```sh
alias overload='cargo run --release -p attestlog-simulator --example overload --'
overload 4000 7000 8000 12000 24000
overload --single-signatures --scale 50 1200 2000 4000
overload --pause 4000 5600
```

| Load | Offered | Final | Resent for each final | p99 ms | Small submitter's p99 ms | Views |
| --- | --- | --- | --- | --- | --- | --- |
| Batched | 4,002 | 4,000 | 0.01 | 39 | 36 | 8 |
| | 7,031 | 7,033 | 0.01 | 145 | 152 | 8 |
| | 8,007 | 2,455 | 13 | 15,730 | 15,505 | 32 |
| | 12,106 | 1,945 | 21 | 16,176 | 16,010 | 32 |
| | 24,179 | 1,395 | 52 | 16,325 | 16,296 | 31 |
| A signature on each | 1,258 | 1,260 | 0.01 | 155 | 153 | 8 |
| | 2,052 | 445 | 9 | 15,905 | 14,357 | 29 |
| | 4,040 | 398 | 12 | 16,322 | 14,731 | 31 |
| Batched, after a pause of 1.2 s | 4,053 | 2,154 | 16 | 15,218 | 15,318 | 29 |
| | 5,631 | 2,067 | 16 | 15,255 | 15,639 | 29 |

As on real processes, the rate falls as the offer rises, terms shorten, and one pause below the capacity is never recovered from.

The model differs in two ways. It resends more (real runs: 2 to 4 for each final transfer), probably because its submitters
cost no time and have no limit on unresolved transfers. And it listed no honest sequencer in these runs, which real ones did.

## The same loads with credits and streams

The same commands, at commit `3258f0c`. No sequencer was listed.

| Load | Offered | Final | Resent for each final | p99 ms | Small submitter's p99 ms | Views |
| --- | --- | --- | --- | --- | --- | --- |
| Batched | 4,080 | 4,084 | 0.00 | 39 | 38 | 8 |
| | 7,065 | 7,077 | 0.00 | 336 | 375 | 8 |
| | 8,087 | 7,242 | 0.00 | 3,235 | 280 | 8 |
| | 11,988 | 7,222 | 0.00 | 8,435 | 296 | 8 |
| | 24,039 | 7,309 | 0.00 | 15,391 | 328 | 8 |
| A signature on each | 1,261 | 1,180 | 0.00 | 4,227 | 371 | 8 |
| | 2,045 | 1,168 | 0.00 | 9,151 | 361 | 8 |
| | 4,066 | 1,170 | 0.01 | 15,830 | 385 | 8 |
| Batched, after a pause of 1.2 s | 4,066 | 4,068 | 0.02 | 1,345 | 1,306 | 11 |
| | 5,592 | 5,592 | 0.02 | 1,531 | 1,353 | 11 |

The rate no longer falls with the offer. The capacity of the model is a little lower than before: 7,000 batched transfers a second have a p99 of 336 ms
instead of 145, and 1,260 signatures a second are no longer carried.
