# The audit

Targets on 8 cores, at 100 transfers an envelope: 10 million transfers/s for the chain and certificates, and 2 million
with a replay.

## Method

`cargo run --release -p attestlog-tools --example generate_archive DIRECTORY` writes an executed, signed archive: 40
million accounts, 31 verifiers, a certificate a second, a fee account in a third of the transfers and a tenth rejected.
The audit ran under `taskset` on 8 cores of a 32-core virtual machine **shared with compilers and other clusters**, at a
load average of 60 to 160, so it never had those cores to itself. The wall times below are what I measured and mostly
miss the targets. The CPU times show what the cores could do, but that is a bound and not a measurement.

| Archive | Mode | Wall time | Transfers/s | CPU time | Memory |
| --- | --- | --- | --- | --- | --- |
| 30 million, 100 an envelope, blocks of 5,000 | Chain | 2.8 to 4.9 s; 7 to 8 s at load 160 | 6.1 to 10.6 million; 4 million | 6 to 8 s | 0.6 GB |
| The same | Replay | 16.9 to 22.4 s; 29.5 s at load 160 | 1.3 to 1.8 million; 1.0 million | 26 to 35 s, 7.8 s of it on the executing thread | 2.9 GB |
| The same in blocks of 200 | Chain | 4.3 s; 11.5 s at load 160 | 6.9; 2.6 million | 9 to 10 s | 0.6 GB |
| The same in blocks of 200 | Replay | 17.8, 21.7 s | 1.4 to 1.7 million | 30 to 35 s | 2.9 GB |
| 3 million, 1 an envelope | Chain | 1.1 to 2.2 s | 1.4 to 2.7 million | 1.3 to 2.2 s | 0.6 GB |
| The same | Replay | 13.1, 20.1 s | 0.15 to 0.23 million | 49 to 52 s | 3.0 GB |

A replay includes building the genesis state of 40 million accounts, which weighs most on the short archive. On 8 idle
cores the CPU times would allow about 30 million transfers/s for the chain, and the executing thread about 3.8 million
for the replay.

## Pipeline

Three stages run at once on different batches of about a million entries: reading (32 spans in parallel, each several
compressed frames), verifying (blocks and certificates in parallel, links in order), and the consumer. Export uses the
same pipeline. Spans are cut by log position rather than height, because blocks hold from 0 to 65,536 entries and memory
must be bounded for both.

The first version spent half its time after the last block. File checksums cover the id indexes, which no block read
touches, and they were verified by one thread with direct reads. Verifying segments in parallel, alternating the two
versions: 6.1, 5.9 and 4.9 s became 4.1, 2.8 and 3.4 s. I first blamed page faults, because system time was high;
keeping freed memory cut the faults from 117,000 to 959 and gained no wall time, and the profile showed disk requests.

## What a replay must check at each block

| Check | When | Why |
| --- | --- | --- |
| Envelope signatures, and that the signer is active | Every block | Nothing later reveals a forged payment. Batches of 512 span blocks, because live blocks hold a few envelopes. |
| Every result | Every block | A false `rejected` changes no state, so no later root reveals it. |
| `state_root` and currency totals | After a quarter as many entries as accounts, and at the head | A wrong state stays wrong. Rebuilding the tree reads every account, so the interval follows the account count. |
| `delta_hash` | Only with `--every-root` | It follows from the results and the state, and no user's proof depends on it. |

Execution is sequential, so everything else has to leave its thread. Signature checks would normally wait for it,
because the signer table is state. The table is append-only, so they take new keys from the block's own `committed`
results instead; execution then confirms those results, and the lower of the two failing heights is reported.

When a periodic check fails, it gives an interval. Bisecting needs a copy of the 40-million-account state or several
replays. Instead one more replay runs, fast up to the last good height and then checking every root. That is simple and
happens only when a quorum has signed a wrong state.

Periodic checks miss one attack: a quorum signs a false root at one height and a true one at the next, and uses the
first to prove a false balance. `--every-root` finds it, but took 38.6 s against 16.9 s, so it is off by default. The
attack needs more than a third of the stake, and an export at that height would fail too.

## Naming the height

A broken hash link has two ends. The first idea, naming the child, is wrong when the parent's `state_root` was changed.
So on a broken link the audit asks whether the child has a valid proof of finality; if it has, the parent is the altered
block. A test flips every byte of three blocks in a source without checksums, and expects the exact height.

On disk, checksums fail before any hash does, and they cover a whole write or frame. I had assumed that one write holds
one block. A test on two busy cores showed otherwise: the certificate of height 11 shared a write with block 12, and the
audit named 11 for a change in 12. It now reports the range of heights that the checksum covers.

Two things no audit of one log can see. A log cut at a block boundary is valid, hence `--min-height`. And a running
node serves recent blocks from memory, so `--node` reads the data directory, not the API.
