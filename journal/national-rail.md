# A national rail

The load: 250,000 transfers/s across four sites 30 ms apart, from 3,000 submitters, with a key on every payment and 100,000 fresh reads/s. It runs on 31 verifiers of 4 cores,
4 sequencers of 8 and 4 load hosts of 8, with 40 million accounts. `benchmarks/plans/national.txt` and `rate.txt` have the loads. Times are in ms.

Each series had new virtual machines. Their processors were Zen 3 (no AVX-512), Zen 4 or Zen 5, and their hosts withheld up to half of a machine's cores. Only runs of one series can be compared.

## Questions for the cluster

1. Which machine and which thread limit this load, and the three overloads of one site? One machine cannot say: 35 nodes need over 50 cores at this rate.
2. After each step: where has the limit moved, and why do views end under load?
3. Does the load hold for 10 minutes, with snapshots and a growing state, and do the nodes agree afterwards?
4. At the end: how do the load, its variants, the overloads and 25,000/s compare with the release, and what do faults cost at this rate?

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
