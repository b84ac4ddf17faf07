# A pipeline that covers the round trip

## The problem

A sequencer cut a block only while fewer than two of its blocks lacked a lock. Across four sites 30 ms apart a lock takes 35 to 50 ms, so blocks left
in pairs and the typical payment waited for room. Raising the constant is wrong elsewhere: where blocks queue for a disk, a link or a core, a deeper
pipeline only lengthens the queue.

## The rule

The leader times one block at a time from its cut to its lock. Only a block without an unlocked parent can raise the estimate, and any block can lower it,
so the queue that the depth causes never raises the depth. The limits cover 1.5 rounds, and the spacing is at least a sixth of a round, so that both rounds fit into 16 blocks.
A backlog and congested links keep the earlier limits. [protocol.md](../docs/protocol.md#cutting-blocks) has the table.

## What it gains by itself

Cells are p50 / p99 in ms. The machines are 35 virtual ones of 4 cores without AVX-512, with real traffic and keys at 25,000/s and terms of 2 s. Each cell is one run of 12 s, with one binary.
The simulator's are `sequencer_faults Pause --seconds 16`, from 10 s after the fault.

| | Two unlocked blocks | Derived |
| --- | --- | --- |
| Machines, four sites | 141 / 212 | 103 / 219 |
| Simulator, four sites, 7 verifiers | 83.9 / 133 | 74.8 / 119 |
| Simulator, four sites, 31 verifiers | 82.2 / 128 | 75.9 / 131 |
| Simulator, one site, 31 verifiers | 16.1 / 21.7 | 16.1 / 21.8 |

Across sites p99 is a handover, which the depth does not change.

## What failed

- **The first version counted the whole round.** With syncs of 11 to 110 ms the round is long too, and the pipeline grew to 9 blocks that queued behind the syncs.
  `rate_is_kept_when_the_disks_slow_down_after_the_start` had passed with it at first, and failed once other timings changed: the open payments grew from 230 to 817 in 30 s.
  The leader cannot tell a disk from a distance, so verifiers now state their shortest round trip in their pings, and the round counts for at most three round trips to a quorum.
  The figures above precede that limit.
- **Blocks every 4 ms instead of 7.75.** They save 2 ms of waiting, but the leader's packets then queue: the `Attest` hop took 11.7 ms instead of 4.6.

  | Machines, p50 / p99 | 7.75 ms | 4 ms |
  | --- | --- | --- |
  | One site, lock from the leader | 45 / 91, 35 / 77 | 51 / 114, 48 / 108 |
  | One site, mesh | 37 / 190, 33 / 59 | 38 / 77, 39 / 76 |
  | Four sites, mesh | 89 / 187, 91 / 188 | 93 / 195, 92 / 192 |

  So the least spacing stays 0.25 ms for each verifier. It is not measured, because most of a block's cost is in the kernel and the tunnel, where the process cannot see it.
- **Finer timers** were not built. A timer that is 0.8 ms late only lengthens the spacing, and a shorter spacing gained nothing.

Nothing here was measured with 301 verifiers.
