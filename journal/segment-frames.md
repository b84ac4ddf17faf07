# Small frames in segments

**Problem.** One receipt or one row of history decoded a whole span of blocks and rebuilt an entry tree: 0.7 ms at 25,000 transfers/s, and 2.3 ms at 1,400,000. The requirement is 20,000 scattered old ids/s
and 10,000 pages/s of 20 rows. But sealing runs on every verifier beside the payments, so it must not get slower, and the log and its indexes must stay within 45 bytes a transfer.

## Options

| Option | Sealing | One entry | Verdict |
| --- | --- | --- | --- |
| The archive's first frames: 1,024 entries in 64 zstd columns, cut anywhere (commit `d821df4f`, "Share the segment codecs, and add frames of entries that a position addresses") | [Its writer](archive-objects.md#frame-size) reached 2.2 to 2.6 million/s, against 7 for segments | About 100 µs, so 2 ms a page | Not tried in segments. It also needs each block's whole tree, which a verifier does not keep. |
| Huffman tables for a span, with short streams | | Still decodes a stream up to the row | Not built: it needs zstd's internals, or a coder of our own. |
| **Bit planes, cut at subtrees of 512 entries** | Below | 2.3 µs | Chosen, for the archive's objects too. |

Three things make it cheap:

- **No entropy coder.** The 64 bytes of an entry have about 190 bits that vary within a frame. Each is stored as a plane, so reading a row is 190 bit tests.
  Planes alone would lose to zstd on a fee account in a third of the transfers, on absent references and on runs of one signer. A common value for each word, repeated planes and lists of flips cover those.
- **No hashing.** Decoding a block already computes the roots of its subtrees, and now keeps those of 512 entries. A frame ends at such a subtree, so its proofs follow from them.
  [The archive](archive-objects.md#rejected-and-wrong-guesses) cuts anywhere, because its writer has the trees. Both store the same range proofs.
- **The frame holds its blocks' heights and times**, in about 4 bytes a block. Otherwise each row would decode and hash a span's headers, which costs more than the frame.

An item of the id index now keeps 16 bits of its hash instead of 32. The page already fixes the upper bits, and a false match, one lookup in 64, costs one row. That saves 2 bytes a transfer, which pay for the planes.

## Measurements

`measure_storage history` in memory-backed files, on an AMD EPYC virtual machine, one run of each, old before new. Sealing includes the merges and one thread's I/O.

| Load | Format | Bytes a transfer | Sealing, million/s | Finding an id, p50 | One entry, p50 | Its receipt, p50 | Reading and hashing all, ns a transfer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25,000/s | Old | 31.3 | 4.7 | 720 µs | | | 243 |
| | New | 30.0 | 6.9 | 9 µs | 2.3 µs | 53 µs | 222 |
| 1,400,000/s | Old | 30.1 | 7.1 | 2,330 µs | | | 175 |
| | New | 29.3 | 11.5 | 22 µs | 2.4 µs | 81 µs | 163 |
| 300/s, 150 blocks/s | Old | 167.3 | 0.41 | 334 µs | | | 2,281 |
| | New | 167.2 | 0.30 | 14 µs | 5.8 µs | 44 µs | 2,558 |

The quiet log seals more slowly, at a thousandth of a core. The two runs drew different segment lengths (32 and 37 files), so a part of that is noise.

Two further costs showed once the block was gone. Planning an id search visited every unsealed header to find gaps, and a finality proof took three locks for each of up to 150 headers. Both now work by ranges.

## Limits

- Segments of version 1 are not rewritten, except by a merge or a repair. Their entries still cost a block each.
- An entry with an extension, such as a key or an effect, decodes its whole frame: its offset depends on the entries before it.
- Planes cannot exploit skew among many values, such as a few hundred common references. zstd could. No such load was measured.
- A receipt is mostly its finality proof. The sizes above are from before [sealing kept more certificates](history-by-position.md#on-real-processes) to shorten it.
