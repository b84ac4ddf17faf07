# Votes that do not pass through the leader

## The problem

A payment took eight hops, which were two thirds of the median. Six of them entered or left the leader, whose one thread and tunnel also carry 34 copies of each proposal.

## The options

| Vote path | Hops | Packets for a block of 31 verifiers | Commit |
| --- | --- | --- | --- |
| Both votes to the leader | 8 | 127 | Release 0.3.0 |
| `Commit` to every sequencer | 7 | 220 | "Send Commit votes to every sequencer" |
| Also a lock from every sequencer | 7 | 406 | "Let every sequencer send its lock to every verifier" (b225a317), removed by the next |
| Instead, `Attest` among the verifiers (the mesh) | 6 | 1,119 | "Let the verifiers of a small committee assemble their locks" |

The packets are counted, without acknowledgements and the certificates that share a packet.

## Measurements

Cells are p50 / p99 in ms of alternating runs of 12 s, on 35 virtual machines of 4 cores without AVX-512, with real traffic and keys at 25,000/s and terms of 2 s.
All rows but the first are one binary, with the [derived pipeline](pipeline-depth.md). The simulator has 7 verifiers and no cost for packets.

| Vote path | One site | Four sites | Simulator, one site | Simulator, four sites |
| --- | --- | --- | --- | --- |
| Release 0.3.0 | 37 / 82, 41 / 76 | 138 / 206, 133 / 194 | 14.7 / 19.2 | 83.9 / 133 |
| Both votes to the leader, or across sites to every sequencer | | 103 / 219 | 14.7 / 19.2 | 74.8 / 119 |
| `Commit` to every sequencer | 45 / 91, 35 / 77 | 93 / 187, 112 / 237 | 13.6 / 17.8 | 74.2 / 125 |
| The mesh | 37 / 190, 33 / 59 | 89 / 187, 91 / 188 | 12.2 / 16.1 | 73.6 / 120 |

- The mesh had the lower median in all six pairs with `Commit` to every sequencer, two of them with blocks every 4 ms. Its p99 of 190 was a run in which one sequencer lost 1.6 cores.
- `Commit` to every sequencer removes the hop of the certificate (1.8 ms in the stages), but its medians are within the noise between runs. It also lets every sequencer see each verifier's votes at all times.
- The mesh raises a verifier's packets from 3,300 to 10,900 a second, and its machine's busy cores from 1.1 to 1.6. A sequencer's packets fall from 19,800 to 19,000, against 15,400 in 0.3.0.
- **The lock from every sequencer was not measured on separate machines**, for lack of time. It was removed by reasoning: it saves no hop, and gives each standby the leader's load of votes and locks.
- Nothing was measured with 301 verifiers. Their mesh would need 90,000 packets for a block, so they keep the [collectors](collectors.md).

## What a mesh can break

| Danger | Answer |
| --- | --- |
| Faulty verifiers send their votes to only some, or verifiers cannot reach each other. | The leader still sends its lock, in the packet of its next proposal or after 8 ms. |
| A verifier has the lock before it has voted, and the leader lacks that vote. | It passes the lock to the leader. The first version missed the case in which the proposal itself completes the tally. |
| A lock holds a verifier's own signature before that is on disk. | It counts its own vote when the sync releases it. |
| The mesh hides a slow leader. | Verifiers time only the leader's own locks. |
| With slow disks, the receipts halved. | The likely cause: a verifier began to sync its commit one hop before the end of the term arrived, so each handover needed two syncs. A verifier whose syncs take over 20 ms now waits for the leader's lock. |

## The decision

`Commit` goes to every sequencer, and up to 48 verifiers form a mesh (7 on one machine, where all of its packets cost the same cores). Larger committees keep the collectors.

The mesh was first left off, because two simulated overloads failed with it: `pause_during_an_overload_of_slow_nodes_keeps_the_rate` kept 75 to 83% of the rate, where 85% is required, and
`overload_of_single_signatures_keeps_the_rate_and_lists_nobody` failed once. The rule for slow disks was too narrow. A verifier now also waits for the leader's lock when it needs over 20 ms to
execute and sync a block, so an overload takes the earlier path. Both tests then pass. Final transfers a second in the first one, without / with the pause, for seeds 0 to 5:

| Lock | Rates |
| --- | --- |
| From the leader | 1,122 / 893, 1,044 / 962, 1,044 / 909, 1,075 / 952, 1,007 / 972, 1,163 / 1,005 |
| The mesh, with that rule | 1,077 / 987, 970 / 1,011, 995 / 956, 1,035 / 1,022, 992 / 912, 1,056 / 1,032 |

Seed 0 misses the 85% without the mesh too, so that test's margin is within the variation between seeds.

## Other packets and hand-offs

| Change | Result |
| --- | --- |
| A broadcast is written before the rest of a batch of up to 64 events | Kept. It was in every row but the first, and was not measured by itself. |
| Blocks of under 512 operations and 96 envelopes verified without the pool: "Execute and verify small blocks without the pool" (07d42bc9) | Removed. Without AVX-512 a verifier's execution took 2.9 and 3.5 ms instead of 2.3, for 0.06 cores less. |
| `TCP_QUICKACK=0`, and no reads of the CPU clock | Not built. Neither gained latency in an earlier profile. |
