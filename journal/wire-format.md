# Operation encoding, the entries tree and receipts

## The problem

Every byte of a transfer is sent to 34 nodes and written by 35. On one machine, 600,000 transfers/s at 64 bytes is
1.3 GB/s of synced writes on a disk that sustains about 2 GB/s, and the test hosts have 8 GiB for 90 million transfers
plus snapshots. At the same time each client needs a receipt, and a Merkle path for each transfer (up to 16 hashes, 512
bytes) would be ten times the transfer.

These choices were made by arithmetic before any code ran. Only the chosen forms were built, so the alternatives have
estimates and no measurements.

## Two encodings of an operation

| Option | Bytes for a typical transfer | Hashing |
| --- | --- | --- |
| Fixed 60 bytes everywhere | 60 | 16 lanes, directly |
| Variable length everywhere | 31, or 47 with a reference | one at a time, about 100 ns each |
| **Compact on the wire and disk, fixed 64 bytes as a Merkle leaf** | 31 or 47 | 16 lanes, after a copy on the stack |

The compact form uses length nibbles instead of LEB128, so that each integer is one load and a mask. A variable-length
encoding risks two spellings of one operation, hence two hashes; the decoder rejects every spelling but the shortest, and
a property test flips each bit to check that whatever still decodes encodes back to the same bytes.

Measured on the reference cluster at 25,000/s, decoding a block and checking both of its hashes takes 0.05 to 0.1 ms.

Every kind of operation reuses the transfer's fields, which keeps the leaf at one BLAKE3 compression. A public key fits
exactly into `debit`, `credit` and `reference`. It is ugly, and hidden behind constructors.

## The leaf is an entry, not an envelope

With envelopes as leaves, the tree is 100 times smaller, but the receipt of one transfer must contain the whole envelope:
kilobytes, and other customers' payments. With entries as leaves the tree costs two compressions an entry, about 20 ns with
vector hashing.

The per-transfer path is avoided by **range proofs**. An envelope's entries are consecutive, so one proof of at most
2 log n hashes covers all of them, and the client hashes the operations that it already has. The sequencer sends one result
byte for each transfer and nothing else. A client can cut a single-entry receipt out of a range without asking anybody.

The entries tree does not cover signatures, so the header has a `body_hash` as well. Without it a signature in an archive
could be changed without breaking the chain.

## Results travel in the block

Results are derivable, so sending them costs a byte for each transfer that a verifier does not need. It buys a `Block` type
that is checked against its header when it is decoded, with no ledger. Storage, backfill, the feed and the fast audit all
rely on that, and a verifier that diverges can name the first differing entry at once.

## Balance proofs disclose their leaf

A leaf holds 8 accounts. Hashing each account first would triple the leaf's cost, and would not hide anything: a phone
number and a balance can be guessed and tested against an unsalted hash. Hiding needs a salt in each record. Instead, proofs
are given only to tokens that may read every account. A per-customer token would need a new format version.
