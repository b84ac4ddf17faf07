# The Python client, written from the documentation alone

The package is now a [binding of the Rust core](client-bindings.md), and commit 3e4c9ac holds this one.

A second implementation shows whether the format pages are enough to verify the log. This one was written from
`formats.md`, `http-api.md`, `ledger.md`, the test vectors, `/openapi.json` and the replies of a running cluster, without
reading the Rust source. All figures are from one 32-core AMD EPYC machine that was shared with other load (load average
65 to 110), with Python 3.11, 31 verifiers and 2 sequencers on loopback.

## What the documentation lacked

No encoding was wrong: the vectors and the cluster tests passed on their first run. The gaps were in what to check, and
the first three could have produced a client that passes every vector and is unsafe. The pages now cover each.

| Gap | Consequence |
| --- | --- |
| "Only the genesis header needs no certificate" | Read as "height 0", it accepts any forged state root. The header must equal the one built from the genesis. |
| No procedure for verifying a block | Checking `body_hash` alone leaves the result bytes unauthenticated. |
| "A 4xx has submitted nothing" | True of that request only. After a lost reply, a 401 is not a failure of the transfer. |
| The gateway's `expired` carries no statements, and the page did not say so | Found with curl. A client that distrusts the gateway needs the verifiers' URLs. |
| "Compare every field": is `signer` one, or `linked`? | Tried on a cluster: the gateway compares `linked` and not `signer`. Comparing `signer` would turn a retry through another key into a conflict. |
| The index of a signer added after the genesis | It was undefined, and no JSON endpoint returns it. The workaround is to read it from an entry. |
| `digest("absence", ids)`: with the list's count or without? | With; the vector settled it. |
| How to follow the log with proofs, and how to wait for a block | Pages carry none; they serve as a hint of the height. |
| `/v1/query` names types that no page specifies | It is now marked as being for the Rust tools. |
| The vectors did not say how they relate | The account of the balance proof had to be decoded by hand. |

The `state_chunk` vector and `delta_hash` are not tested here, because a client needs neither.

## Decisions

**Only proofs are read.** The client ignores `status`, `position` and `entry` in a reply and derives them from the receipt.
Comparing the two would add code and no safety. A reply without a valid proof is a failure of that server.

**`pending` is a value, not an exception.** A caller's generic handler would otherwise report a payment as failed that may
have committed. After any ambiguous attempt, even a 4xx gives `PENDING`.

**Two tokens.** The first version sent one token to every URL, so a faulty node could have replayed it to the gateway and
had any transfer signed. Nodes now get their own, with no default.

**Signatures.** One verification, the best of 5 runs of 50:

| Option | Time | Accepts all that ZIP-215 does |
| --- | --- | --- |
| PyNaCl (libsodium) | 71 µs | no |
| `cryptography` (OpenSSL) | 123 µs | not tested |
| Pure Python | 5,700 µs | yes |
| PyNaCl, then pure Python on rejection (**chosen**) | 71 µs when honest | yes |

With a strict library alone, one faulty verifier could make a final block unverifiable. The slow path is bounded: the first
invalid signature ends a certificate, so a certificate costs at most one slow check for each faulty verifier, plus one.
Tests craft four such signatures, and check that libsodium rejects them and that this client and `attestlog verify` accept them.

## The worst performance gap: following small blocks

`clients/python/benchmark.py`; milliseconds of wall time (client CPU time), medians of at least 3 calls.

| Call | First version | Now |
| --- | --- | --- |
| Submit 1 | 15 (2.4) | 19 (3.0) |
| Submit 20,000 | 2,066 (1,204) | 2,273 (1,405) |
| Read a balance | 0.4 (0.2) | 1.1 (0.6) |
| Follow 100 blocks of 1 entry | 618 (243) | 260 (96) |
| Follow 40 blocks of 250 | 531 (325) | 250 (138) |
| Follow 60,000 entries in blocks of 1,024 | 1,483 (1,087) | 1,090 (777) |
| Verify about 235 blocks, 70,000 entries | 2,361 (1,573) | 1,544 (1,061) |

The code of the first three rows hardly changed, so they show the noise. Submissions can be divided among processes. A follower
cannot, and at 19,000 entries/s it was slower than the log. It paid two requests and 21 signatures for each block.

It now fetches a run of blocks (up to 100 ms or 64 KiB), verifies the last certificate and links the others by hash, so runs
lengthen when it falls behind. The decoder's inner loop also lost its per-field method calls. Following a live load of
25,000/s for 5 s, three alternating runs:

| Version | Entries/s | Lag behind the block timestamp at the end, ms |
| --- | --- | --- |
| First | 19,805, 16,932, 20,024 | 1,179, 1,731, 1,024 |
| Now | 24,986, 24,738, 24,524 | 97, 139, 183 |

It keeps up, with little margin and a p99 lag of 184 to 905 ms on that machine; `attestlog feed` is the low-latency feed.
Requests are sequential, so a long round trip limits it to one block for each. Prefetching in threads was not tried.
