# The latency at full size

The reference cluster with 40 million accounts, on processors without AVX-512. Runs of 30 s alternate between 602a616d (`released`) and a1d86a7b (`new`), and start at least 8 s after
the cluster. The load hosts were the calmest four of eight. [docs/performance.md](../docs/performance.md#real-traffic) has each run's percentiles. Times are in ms.

## Where the time goes in one site

| Three runs | `released` | `new` |
| --- | --- | --- |
| A typical payment: sending | 18.3, 19.2, 17.6 | 11.5, 12.6, 11.5 |
| Computing | 6.7, 7.0, 6.6 | 6.0, 6.4, 5.7 |
| Waiting for a block; disk; queues (medians) | 3.8; 2.2; 0.9 | 3.9; 1.7; 0.9 |
| The slowest 1%: in all | 76, 95, 58 | 47, 47, 44 |
| Sending | 48, 61, 36 | 21, 20, 24 |
| Share of all payments in a term's first block | 0.84 to 1.02% | 0.32, 0.50, 0.36% |
| A sequencer: busy cores; thousand packets/s | 1.66; 15.9 | 2.0; 20.2 |
| A verifier: the same | 1.06; 2.9 | 1.62; 11 |

Of the slowest 1% of `new`, computing took 13, 13 and 9, the wait for a block 9, 8 and 7, and 15 to 22% were in a term's first block.

From a block's proposal until 50% / 90% / the last of the verifiers, in the first run of each:

| Phase | `released` | `new` |
| --- | --- | --- |
| Received | 2.4 / 3.2 / 4.5 | 2.5 / 3.6 / 6.7 |
| Executed | 4.1 / 5.3 / 7.8 | 4.3 / 6.5 / 12.6 |
| `Attest` sent | 4.9 / 6.6 / 10.4 | 5.2 / 8.7 / 20.8 |
| Locked | 12.0 / 12.7 / 14.2 | 8.7 / 10.4 / 15.5 |
| `Commit` sent | 13.4 / 14.7 / 17.4 | 9.4 / 11.8 / 20.2 |

The first 90% waited 2.4 and 2.5 for the block, computed for 1.7 and 1.9, synced for 2.0 and 1.6, and waited 7.0 and 3.3 for the lock.
The last verifiers are slow machines: five of them were last in 71 to 85% of the blocks. The mesh's packets make them later, but no quorum waits for them.

## What stands in the way

| Target | Measured | Obstacle |
| --- | --- | --- |
| One site: p99 40 | 42.1, 42.4, 38.6 | Half is still sending. `protocol_floor`, which executes nothing, had 15.1 / 32, 15.9 / 48.5 and 17.5 / 35 on the same machines. |
| Four sites: 80 / 115 | 85 / 199, 83 / 179, 83 / 122 | Calm seconds had a p99 of about 100. In the first run a slow sequencer caused several handovers of about 100 each. In the second, a load host lost 3.7 cores. The wait for a block fell from 20 to 4. |
| Reads: 0.6 times | 0.74 in one site, 0.69 in four | A round, a certificate and a query follow each other ([one-round-reads.md](one-round-reads.md)). |
| Paused leader: 200 | 259, 231, 214; then 362, 200, 118 | The log's gap is about 90. The rest is the clients' way to another origin. |
| 301 verifiers: 0.5 times | 0.85 | Not worked on: the mesh ends at 48 verifiers. A typical payment waits about 29 for a block, and half of its time is hops. The load hosts' noise set p99. |

### Attempts at the paused leader

Twelve shorter runs of variants had a slowest payment of 164 to 293 in eight, and 393 to 475 in four.

- **Clients that detect a slowdown sooner** showed no clear gain.
- **A narrower guard against overload**, so that the timeout of 45 ms applies more often, showed none, and was reverted.
- The four slow runs had a second gap when the paused sequencer *resumed*. It found its own envelopes overdue, reported them, and led while it was behind.
  A sequencer now postpones that search after its own pause. With that (45b91e1f), new machines gave 362, 199.7 and 118 against 512, 579 and 389.
  Two sequencers were noisy in each of those runs, and three in the first, whose gap was 212. The median is at the target, without margin.

## Costs

- In overload, the median rate was 9% lower: 738, 713 and 809 thousand/s against 809, 808 and 726. On new machines it was equal: 811, 866 and 879 against 871; 1,147 and 811,
  and only the run of 1,147 had calm sequencers. With 4 verifiers on one noisy host it was 1,424; 1,162 and 435 against 1,570; 1,328 and 1,035. That host withheld more in each run of `new`, whose third
  left 11 million transfers unresolved after a drain of 10 s. A regression is not excluded.
- Seven verifiers on one machine used 10% more processor time.
- The code grew: the reputation by about 370 lines, and the client's router from 578 to 617.
- The slowest recorded strategy with blocks every 200 ms took a median of 3.95 s and at most 4.46 s over 48 seeds, against 3.77 and 4.41.
