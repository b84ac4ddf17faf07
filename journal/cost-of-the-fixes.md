# What the fixes cost on the payment path

The question was whether the fixes between cf09303 and 1442039 slowed payments. The two release builds ran alternately:

```sh
attestlog cluster up --dir D --verifiers 4 --sequencers 2 --observers 1 --accounts 100000
attestlog bench --dir D --real-traffic --rate 25000 --duration 10s --no-stages
```

All nodes, the gateway and 400 clients shared one virtual machine with 32 AMD EPYC cores and ext4. The load was 25,000 transfers/s,
5 to 7 an envelope, and 50,000 reads/s. No transfer was refused, expired or unresolved, and no read failed.

| Run | Commit | Payment p50 | Payment p99 | Read p50 | Read p99 | CPU time, with the start |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | cf09303 | 176 ms | 483 ms | 201 ms | 707 ms | 49.0 s |
| 2 | 1442039 | 202 ms | 492 ms | 268 ms | 656 ms | 46.9 s |
| 3 | cf09303 | 202 ms | 539 ms | 215 ms | 631 ms | 49.4 s |
| 4 | 1442039 | 203 ms | 426 ms | 259 ms | 530 ms | 48.6 s |
| 5 | cf09303 | 174 ms | 367 ms | 148 ms | 374 ms | 52.9 s |
| 6 | 1442039 | 192 ms | 527 ms | 258 ms | 701 ms | 48.7 s |

**The host was overloaded:** in each run the virtual cores waited 149 to 159 s for it, three times as long as they ran. So these
latencies are not the product's, and would hide a cost of some milliseconds. CPU time did not rise, and the payments' latencies
overlap. The median read was slower in all three pairs. Its cause is unknown, and it needs a run on an idle host.
