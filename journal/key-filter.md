# The key filter at full size

## The problem

The filter held at most 2^32 keys, took up to 11.6 bytes a key, and had no checksum. It stored 40 bits of each key's hash, of which up to 12 only repeated the
bucket's address. At 2.5 billion keys, one new key in 440 would have read a page from disk (calculated), on the thread that applies blocks.

## Checksums

Each 64 bytes of the filter have an XOR checksum, each remembered id has 8 bits, and each cell of the ids' index a parity bit.
