# Signature tables without AVX-512

This continues [signature-verification.md](signature-verification.md).

## The problem

The reference cluster's machines are often Zen 3, which has AVX2 and no AVX-512. The tables were off there, and the library's batch equation took half of a verifier's processor
time under the national load: 25 µs an envelope. A verifier of 4 cores has 20 µs for everything at 200,000 signatures a second.

## The limit

A multiplication of four field elements in ten limbs is 110 `vpmuludq`, 105 additions and about 35 other vector instructions. Four vector pipes need 63 cycles for that.
A point addition is 7 multiplications, and a doubling about 0.8 of an addition.

| Method | Additions for a signature, counted | Remark |
| --- | --- | --- |
| The previous tables: digits of 4 bits for the key and 8 for the base point, rows of 16 bits | 106 | 16 KiB a key |
| **Digits of 6 and 12 bits, rows of 24** | 79 | 34 KiB a key, and 2 MiB for the base point |
| The same with rows of 12 | 70 | 68 KiB a key: 200 MiB for 3,000 signers |
| Digits of 8 and 12 bits, no doublings | 54 | 400 KiB a key |
| A batch equation in lanes | 45, and 43 for each distinct key of the batch | The square root of each `R` alone costs 25. |

79 additions are 8,700 cycles for each lane, or 2.5 to 3.3 µs from 3.5 to 2.6 GHz. Hashing and the scalars add about 0.6 µs.

## What was built

One evaluation is generic over a `Field` of `N` lanes, with an implementation for AVX2 and one for IFMA. An entry is three canonical elements in 96 bytes, so both create the same table.
Entries are halved, which saves doubling `z` and keeps every operand within the multiplier's 32 bits. AVX2 cannot afford a carry after each addition. So `Field` states the magnitudes
that each operation accepts, one test compares the operations with big integers at those extremes, and another runs the formulas on a type that tracks only magnitudes.
The tables still only confirm, so the verdicts stay those of ZIP-215.

## What it gains by itself

Microseconds a signature through `SignatureBatch`, with its SHA-512, on one core of a busy Zen 5 virtual machine, in three runs of each version side by side. A temporary patch hid AVX-512
from the tables, and the library was built without its IFMA backend. Each block of 4,096 signatures started with cold caches.

| Keys; batch | AVX2 before (the library) | AVX2 tables | IFMA before | IFMA now |
| --- | --- | --- | --- | --- |
| 3,000; 64 | 20.9, 23.2, 23.8 | 6.6, 6.9, 7.4 | 3.0, 3.5, 3.8 | 2.5, 2.6, 2.6 |
| 3,000; 256 | 15.6, 15.8, 18.0 | 5.8, 6.6, 6.9 | 3.0, 3.2, 3.8 | 2.5, 2.5, 2.7 |
| 500; 1,024 | 10.7, 11.6, 12.6 | 5.6, 7.8, 8.4 | 2.5, 2.8, 3.3 | 1.9, 2.2, 2.2 |
| 1; 1,024 | 9.9, 9.9, 10.6 | 5.7, 6.0, 7.9 | 2.2, 2.6, 2.9 | 1.9, 1.9, 2.0 |
| 512; 21, like a certificate, with warm caches | 16.6, 18.1, 19.2 | 6.2, 6.2, 9.6 | 2.8, 2.9, 3.0 | 2.3, 2.4, 2.4 |
| 512; 1, with warm caches | 41, 42, 47 | 30, 32, 42 | 42, 44, 46 | 18, 19, 19 |

So a batch of one now uses the tables too. On a Zen 4 machine of the cluster, whose host withheld cores, `measure_equations` gave 7 to 10 µs with AVX2 and 2.3 to 3.4 with IFMA, in batches of 1,024.
That was before the change to the registers below. It has not run on a Zen 3.

A table takes 0.1 ms to build with IFMA and 0.2 ms with AVX2, at the key's first use. A node that starts under the load of 3,000 signers therefore spends up to 0.7 core-seconds on them at once.

## What failed, and wrong guesses

- **The compiler's multiplication.** It spilled the columns, emulated a 64-bit multiplication for the factor 19, and copied operands with `memcpy`. An empty `asm!` for each sum, and rereading the operands for each row,
  gave the 110 multiplications without spills: 4.6 to 6.2 µs against 5.6 to 7.2 in alternating runs. The multiplications and squares are now three quarters of the evaluation.
- **A second copy of the multiplication that returns its result**, to avoid the remaining copies, gained nothing.
- **Sorting a block's signatures by signer**, so that a table stays in one core's cache, gained nothing: 6.0, 8.1, 8.2 against 5.6, 7.8, 8.4. The prefetches already hide the misses.
- I expected the library to need 20 µs at any batch size. With large batches of few keys it needs 10, so the gain there is 1.6, and 3 only for small batches of distinct keys. Real traffic has those.

## What stands in the way

The evaluation is within twice its limit, so only fewer additions help. A batch equation in lanes would need about 50 instead of 79 for full blocks of 500 signers, and no fewer for 3,000. It was not built.
It would be a second path for one kind of load, and an error in it could accept a forgery, whereas a wrong table result must also equal the signature's `R`.

Processors without AVX2, such as ARM's, still use the library.
