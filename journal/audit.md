# The audit

Targets on 8 cores, at 100 transfers an envelope: 10 million transfers/s for the chain and certificates, and 2 million
with a replay.

## Method

`cargo run --release -p attestlog-tools --example generate_archive DIRECTORY` writes an executed, signed archive: 40
million accounts, 31 verifiers, a certificate a second, a fee account in a third of the transfers and a tenth rejected.
The audit ran under `taskset` and `nice -n -15` on 8 cores of a 32-core AMD EPYC virtual machine **shared with compilers
and other clusters**, so it never had those cores to itself. The kernel's autogroup scheduling confines a nice value to
one session, so the priority did little. Blocks hold 5,000 transfers. A replay includes building the genesis state of 40
million accounts, 2 to 4 s, which weighs most on the short archive.

At a load average of 60 to 160 the first version mostly missed both targets: 4 to 10.6 million transfers/s for the
chain, and 1.0 to 1.8 million for the replay, with 0.6 and 2.9 GB of memory. In blocks of 200 it reached 2.6 to 6.9
and 1.4 to 1.7 million. In one run at load 110 the threads ran for 5.9 s and waited 18 s for a core. But at load 35 to
70 the replay still gave only 1.6 to 2.1 million, and a profile by second showed two serial parts:

| Serial part | Time in one profile | Change |
| --- | --- | --- |
| File checksums after the last block, waiting for direct reads | About 1 s | They run beside the blocks, in a separate thread pool. |
| Currency totals, on the executing thread at each state check | About 0.9 s of a replay | Summed in the ledger's thread pool. |

Alternating the two versions at load 54 to 62, in million transfers/s, on 30 million transfers at 100 an envelope:

| Mode | Before | After |
| --- | --- | --- |
| Chain (only the checksum change applies) | 7.6, 15.4, 12.5 | 11.2, 14.9, 18.9 |
| Replay (both changes) | 1.81, 2.06, 2.12 | 2.88, 2.91, 2.31 |

The replay gained 1.1 to 6.2 s, in two runs more than the two parts explain. Its system time also fell by 2.4 to 3.9 s,
for a reason that I did not find, so part of the gain may be noise. What remains is the executing thread. At one transfer
an envelope the replay is bound by signatures: about 11 µs of CPU each.

The chain target is not met reliably on this machine. Three later runs at load 17 to 33 gave 16.5, 8.5 and 10.9 million,
and six at load 43 to 46 gave 4.2 to 10.0 million. Each took only 7 to 9 s of CPU, about 1 s on 8 free cores, and reading
the 0.7 GB of segments with direct I/O took 0.75 s. In those six runs, samples of the thread states showed about as many
threads in uninterruptible sleep as runnable, and 2.5 times as many in the slowest. That points at the shared disk and
cores, but no run on an idle machine has confirmed it.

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
audit named 11 for a change in 12. The first fix reported the range of heights that the checksum covers, and loosened the
test to match. An independent check rejected that: the exact height can be known, and an observer's write was seen to
span 39 heights. The range also began after the sealed height, so it missed the journal's copy of a sealed block
altogether, and a changed manifest gave no height.

| Option after a checksum fails | Finds | Verdict |
| --- | --- | --- |
| Check each block against its header's hashes | Any change to a body or a result | Used for segment bodies, and in the journal when several bytes changed |
| Check headers by their links, and certificates by their signatures | Not a changed length or height, which breaks the parse or names a wrong height. In a segment each parent hash is derived, so one change alters every later header. | Not built |
| **Shift the CRC-32 difference backwards until it fits in one byte** | The offset and the original value of any single changed byte | Used for the journal and for header sections |

The restored bytes only name a height and are never returned as data. A node's own reads still report the whole frame,
because all of it needs repair.

One byte at a random offset, changed by a random mask, in a stopped observer's directory after 130,000 transfers:

| File | Trials | Fails with one height | Fails with a range | Passes |
| --- | --- | --- | --- | --- |
| Journal, unused space included | 300 | 299 | 1 | 0 |
| Segments | 300 | 254 | 46 | 0 |
| Manifest | 40 | 40 | 0 | 0 |
| Snapshots | 40 | 40 | 0 | 0 |
| `seal.tmp`, an unfinished copy of blocks that the journal still holds | 40 | 0 | 0 | 40 |

Restoring the strict test exposed what the range had hidden: its pattern for a certificate could match a vote record
with the same fields, and then it changed no certificate. It now matches the record's tag too.

The trials had no oracle for the height. The storage tests have one: every byte of every block and certificate in a
batch, and every byte of a header section.

Two things no audit of one log can see. A log cut at a block boundary is valid, hence `--min-height`. And a running
node serves recent blocks from memory, so `--node` reads the data directory, not the API.
