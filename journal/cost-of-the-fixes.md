# What the fixes cost on the payment path

The question was whether the fixes since cf09303 slowed payments. Release builds of cf09303 and da4714a ran alternately:

```sh
attestlog cluster up --dir D --verifiers 31 --sequencers 4 --observers 1 --accounts 1000000 \
    --stakes 20,12,8,6,5,4,4,3,3,3,2,2,2,2,2,2,2,2,2,2,1,1,1,1,1,1,1,1,1,1,2
attestlog bench --dir D --real-traffic --rate 25000 --duration 15s --no-stages
attestlog bench --dir D --real-traffic --rate 25000 --duration 20s --no-stages   # SIGKILL for three sequencers after 8 s
attestlog audit --dir D --node verifier-1 --replay
```

All nodes, the gateway and 400 clients shared one virtual machine with 32 AMD EPYC cores. The load was 25,000 transfers/s,
3.1 an envelope, and 50,000 reads/s. In every run each transfer got a verified receipt, no read failed, and the audit passed. Times are in ms.

| Run | Commit | Payment p50, p99 | Read p50, p99 | With the kills: payment p99, maximum | Read p99, maximum | CPU time | Wait for the host's cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | cf09303 | 27, 42 | 7, 20 | 50, 216 | 38, 172 | 886 s | 2 s |
| 2 | da4714a | 32, 54 | 8, 25 | 74, 263 | 101, 211 | 843 s | 45 s |
| 3 | cf09303 | 30, 50 | 8, 23 | 66, 207 | 52, 200 | 845 s | 18 s |
| 4 | da4714a | 28, 46 | 8, 26 | 52, 200 | 34, 161 | 862 s | 3 s |
| 5 | cf09303 | 27, 41 | 7, 21 | 45, 189 | 28, 153 | 866 s | 3 s |
| 6 | da4714a | 25, 38 | 7, 20 | 53, 164 | 38, 170 | 875 s | 1 s |

The ranges overlap, and the slow runs are those in which the host was busy. So no cost shows at this load.

## Overload, and a third of the stake down

cf09303 and 5e584d06 ran alternately, three times each, on the same kind of machine and the same cluster without its observer.
Overload is `bench --clients 100 --rate 1000000 --duration 12s --warmup 2s`. The other rows are 16 s of real traffic at 25,000/s with `--retry-share 0.02`.
After 8 s, three sequencers and verifiers with 33 of the 100 stake, the largest among them, get the signal. No transfer expired or stayed unresolved.

| Run | Figure | cf09303 | 5e584d06 |
| --- | --- | --- | --- |
| Overload | Final, thousands/s | 260, 391, 388 | 398, 333, 379 |
| SIGKILL | Slowest payment, ms | 221, 321, 195 | 232, 202, 236 |
| | Slowest read, ms (failed reads) | 16,425 (36,160); 35,553 (369,995); 36,012 (387,594) | 222, 198, 214 (none) |
| SIGSTOP | Slowest payment | 499, 444, 362 | 459, 617, 528 |
| | Slowest read | 300, 347, 276 | 278, 68, 299 |
| SIGKILL, blocks of 200 ms | Slowest payment | 462, 470, 387 | 437, 286, 450 |
| | Slowest read (failed reads) | 34,243 (291,252); 33,980 (267,610); 36,110 (389,199) | 202, 97, 152 (none) |
| SIGSTOP, blocks of 200 ms | Slowest payment | 1,042; 1,136; 1,080 | 1,062; 1,046; 1,056 |
| | Slowest read | 64, 36, 37 | 63, 156, 183 |

The overload's ranges overlap; cf09303's first run had the busiest host. The failed reads are the bug of one crashed verifier with a large stake.

## The final code

cf09303 and f0d8f144 ran the same loads alternately, except that the healthy run and the overload shared a cluster, and `--drain-timeout` was 10 s with faults.
**The host was busy, and became calmer from run to run**, which favors f0d8f144: the cores waited for it 1,841, 979 and 321 s with cf09303, and 1,166, 446 and 69 s with f0d8f144.
So the rates and latencies show neither a cost nor a gain. With faults, no transfer expired or stayed unresolved, and `audit --replay` passed in every run.

| Run | Figure | cf09303 | f0d8f144 |
| --- | --- | --- | --- |
| Healthy | p50; p99 | 63, 159, 91; 138, 606, 397 | 123, 70, 31; 234, 151, 48 |
| Overload | Final, thousands/s (millions unresolved 30 s later) | 179 (2.9), 238 (0.5), 287 (0) | 223 (1.2), 263 (0), 353 (0) |
| SIGKILL | Slowest payment | 2,021; 839; 223 | 242, 294, 289 |
| | Slowest read (failed reads) | 10,330 (15,653); 10,985 (60,826); 15,573 (301,821) | 210, 321, 305 (none) |
| SIGSTOP | Slowest payment | 2,230; 1,966; 505 | 1,083; 564; 488 |
| | Slowest read | 5,067; 1,117; 83 | 392, 285, 290 |
| SIGKILL, blocks of 200 ms | Slowest payment | 1,276; 561; 446 | 501, 479, 311 |
| | Slowest read (failed reads) | 8,258 (none); 15,139 (285,131); 17,187 (399,922) | 257, 194, 179 (none) |
| SIGSTOP, blocks of 200 ms | Slowest payment | 1,539; 1,124; 1,027 | 2,738; 1,197; 1,045 |
| | Slowest read | 570, 46, 49 | 3,611; 75; 49 |

An earlier comparison, of 1442039 on 4 verifiers, showed nothing: the virtual cores waited three times as long as they ran, and both builds had a p50 near 200 ms.
