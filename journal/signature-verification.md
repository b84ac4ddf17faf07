# Verifying signatures from tables

[signatures-without-avx512.md](signatures-without-avx512.md) extends these tables to AVX2, and changes their sizes.

## The problem

With a signature on each transfer, every verifier and the leader spend ten times as long on the signature as on the rest of the transfer.
With real traffic (3 transfers an envelope) a block has about 65 envelopes, and they are verified twice on the critical path. So are four
certificates of 21 signatures. The library's batch equation costs least for large batches of few keys, and these are small batches of distinct keys.

Every key is known in advance: it is in the signer table or the committee.

## Options

| Option | Result |
| --- | --- |
| The library's batch equation with decompressed keys (before) | Half of its time decompresses each `R`, one at a time. The rest is a multiscalar multiplication. |
| `ed25519-simd` | Not tried. It compiles only if the whole build requires AVX-512, and is a first release. |
| Tables with the library's arithmetic | Rejected by counting: its fixed-base tables are constant-time, and one multiplication takes as long as a batched signature. |
| **A table for each key, and one signature in each of eight AVX-512 IFMA lanes** | 96 additions and 12 doublings. `R` is never decompressed: the result is encoded, with one inversion for up to 128 signatures. |

Arithmetic of our own in a payment system needs a reason to trust it. Three things limit the risk:

- It only **confirms**. A signature passes if `sB - kA` encodes exactly to `R`, which implies the ZIP-215 equation. Everything else, and everything on
  other processors, goes to the libraries. So a verdict differs between machines only if a wrong result equals the attacker's `R`.
- It handles no secrets. Signing stays with the library.
- The field has one invariant, which every operation restores. Skipping carries where the bounds allow would save perhaps a fifth, and was not done. The tests
  compare the field with big integers at extreme limbs, and whole equations with the library for keys of small and mixed order.

A signer who makes signatures that only ZIP-215 accepts costs the old batch plus the table's time.

## What it gains by itself

`cargo run --release -p attestlog-types --example measure_signatures`, 512 keys, microseconds a signature on one core of a busy Zen 5 virtual
machine, three alternating runs:

| Batch | Before | Tables |
| --- | --- | --- |
| 1 | 40, 51, 40 | 43, 35, 37. No gain, so a single signature stays with the library. |
| 8 | 21.5, 26.0, 15.9 | 7.7, 5.5, 7.1 |
| 21 | 20.0, 23.3, 14.6 | 7.3, 5.5, 7.1 |
| 64 | 25.4, 27.5, 18.0 | 6.5, 4.5, 6.1 |
| 1,024 | 14.9, 16.0, 10.9 | 5.3, 4.4, 6.0 |

31 verifiers of 2 cores, 4 sequencers and 4 load hosts of 4 cores, 25,000 transfers/s for 7 s, one run each on the same machines. Times in ms:

| Load | | Build | Execute | Proposal to finality | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Real traffic | Before | 2.4 | 1.8 | 19 | 40 | 83 |
| | Tables | 1.6 | 0.9 | 14 | 30 to 40 by host | 79 |
| A signature on each transfer | Before | 6.7 | 4.1 | 25 | 56 | 129 |
| | Tables | 3.2 | 1.4 | 17 | 40 | 104 |

## Wrong guesses

- Counting instructions predicted 1.6 µs, a gain of seven. A multiplication of eight elements takes about 30 ns here instead of 11. The machine has no
  performance counters, so the cause is not known.
- LLVM rewrote the shifts that multiply by 19 into two 32-bit multiplications. Writing the 64-bit multiplication gained up to a third in two of three noisy runs.
- ring was expected to sign twice as fast as `ed25519-zebra`. It took 32 to 45 µs against 37 to 39, so it was dropped before it was committed.
