# Format 2

## Problem

Holds, limits, idempotency keys, origins and epochs all needed room, and format 1 had none: an entry used 63 of its leaf's 64
bytes, the segment's columns were that leaf, and one version constant was compared for equality in three places. The
constraints were that a plain transfer costs what it did, that an envelope of format 1 stays valid, and that old receipts verify.

## Options

Only the chosen layout was built. The others were rejected on paper, for these reasons.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Entry | A fixed 128-byte entry. It doubles the leaf hashing of every transfer, and a receipt would need the header's version before its entries can be read. | Format 1's 63 bytes, with flags in the spare bits of `linked`, then only the fields that are present. Old receipts decode with no dispatch. |
| Origin and mask | On each group: 9 bytes on a 33-byte transfer, since every request through a gateway has an origin. On the envelope: a gateway could not batch several tokens under one signature. | Stated only where they change within an envelope. |
| Header | A fixed 230 bytes, with the next epoch's hash in place of `delta_hash` in a boundary. This was announced first, and withdrawn within minutes: the boundary turned out to have entries, and skip links and the hash of the side tables each needed 32 bytes as well. | Optional trailing hashes, flagged in the high byte of the version. Outside the types crate, the size was assumed in eight lines of Rust. |
| Expiries | After the envelopes, outside the body, with UUIDv8 ids. Every loop over operations and results would have skipped them silently, and released funds would not be available to the same block. | The first operations of the body, so the id index, history and exports see them with no change. |
| Effects | Implied by the kind and the result, which saves 5 bytes each. A lying node's entry with and without a zero effect would then have the same padded leaf. | Self-describing, with a flag in the entry. |
| A repeated key | Two results, for equal and for different content. The ledger would keep a content hash for each of 100 million keys. | One result with the first group's position. The client compares. |
| In memory | A side array for the new fields, which every caller that moves operations would have to carry along. | Plain fields. `Operation` grew from 64 to 104 bytes, and `Action` is its typed view. |

An operation is valid if it equals the operation that its own `Action` builds. That one rule replaced the lists of fields that must be zero.

## Entries that can be undone

`export balances` rebuilds a past state by undoing entries from a recent one, since the old log may be long or pruned. I first
gave effects only to the entries that move money. That was wrong three times: a freeze of both directions may change one, and
`set_permissions` and `set_limits` replace values. Each now states what it replaced. The tool undoes runs oldest first, so it
applies limits as an XOR of the old and the new value, which commutes like the sums do.

The tool still has its own short list of which field each kind changes. It decides nothing, the match is exhaustive, and a test
compares it with the ledger at every height. Running the ledger instead would need the whole state in memory, and cannot go backwards.

## Cost

Nanoseconds a transfer, on one thread, for a block of 16,000 transfers in envelopes of 100. Each cell is the minimum of 400
repeats in 3 (first version) or 8 alternating runs, on a shared 32-core EPYC at a load average of about 60, so differences
of a few nanoseconds mean nothing.

| | Bytes | Decode an envelope | Assemble a block | Decode and hash a block | Build a receipt index |
| --- | --- | --- | --- | --- | --- |
| Release 0.1.0 | 32.79 | 10 | 43 | 48 | 44 |
| First version | 32.79 | 13 | 54 | 63 | 111 |
| First version, with an origin | 32.89 | 13 | 83 | 91 | 136 |
| Now | 32.79 | 15 | 51 | 62 | 53 |
| Now, with an origin | 32.89 | 15 | 67 | 75 | 66 |

The first version passed 152-byte entries by value, built long leaves in a temporary, and parsed the body twice for the receipt
index, to find where the effects begin. Borrowed entries and leaves written in place gained 16 ns with an origin and almost
nothing without. Hashing in one pass, and again only the entries with an effect, halved the index.

So the bytes are unchanged, and the time is not quite: a verifier spends about 14 ns more on a plain transfer, and 27 ns with
an origin, beside 340 to 550 ns of execution. An origin costs a second BLAKE3 compression; the rest is the wider `Operation`.

## Columns

`amount` is what moved, not what was asked, because the released guide tells users to sum it. JSON omits the 16 new columns when
they are null, so a plain entry keeps its line, and a feed file of 0.1.0 continues byte for byte.

For 400,000 transfers, the best of three runs at a load average above 90, in seconds of the tool's user time: CSV 0.37 before and
0.58 now, Parquet 0.59 and 0.83, the feed 0.31 and 0.58, the sink 0.28 and 0.59. The sink's wall time rose from 3.3 to 4.8 s. I
guessed that PostgreSQL was parsing arrays of nulls, and left those out of the statement. That gave 4.6 s, within the noise, so I
dropped it. The two releases also differ in how nodes schedule reads, so these figures bound the cost of the columns from above.
