# The gateway and the HTTP layer

All figures are from one 32-core machine that was shared with builds and other clusters (load average 25 to 58), with
the load generator on it too. The cluster had 7 verifiers, 4 sequencers and 1 million accounts. Tail latencies under
that contention say little about dedicated machines; CPU time for each request is the more stable number.

## A read height that survives a restart

The gateway must never report a lower height than it did before. In memory that is a floor: the highest verified
height, sent as `min_height` with every query. The problem is a new process, which could be answered by a lagging or
lying node with a valid but old proof. These options were compared by reasoning, not by measurement:

| Option | Verdict |
| --- | --- |
| Sync the floor to disk before each reply | Correct, but puts an fsync on reads once for each block, and fails on a new machine or a restored disk. |
| Write the floor in the background | Wrong: it loses the last interval, which is exactly when a node can lag. |
| Write a ceiling ahead, as a lease | An idle log makes 5 blocks a second, so a lease sized for peak load blocks reads for many seconds. |
| Take the highest final head of a quorum | The obvious choice, and wrong. The gateway gets a finality certificate from the sequencer, possibly before any verifier does. A quorum is only *locked* on that block, and the client protocol does not expose locks. |
| Submit a no-op and wait for its receipt | Correct without clocks, but puts entries that nobody made into an audited payment log. |
| **Wait for a block newer than the process** | Chosen. |

An honest verifier attests a block only if its timestamp is at most `max_clock_skew` ahead of that verifier's clock. If
that clock is at most `max_clock_skew` ahead of the gateway's, every block that was final at start time `T` has a
timestamp of at most `T + 2 * max_clock_skew`. Timestamps rise with height, so any final block after that is above them
all. The gateway needs no disk. The costs: 2 s without reads after a start, no reads if it starts while the log is
stalled, and a clock assumption (for this guarantee only; receipts never depend on it). Exposing lock certificates to
clients would remove the last two.

Two smaller ways for the stated height to go backwards turned up while writing the code. A read with `min_height` above
the floor must first *prove* that height, or the next read could state a lower one. And `pending` holds only at the
floor from before the lookup, not at the floor after it, which other requests may have raised.

## Receipts for a batch

`RangeReceipt::extract_entry` rehashed the whole envelope for one entry, so 1,024 receipts from a 2,048-operation
envelope would take 4 million hashes. `ReceiptSplitter` hashes the range once. Each result still gets its own receipt,
which repeats the certificate (4 kB of hex with 31 verifiers), because the range receipt would disclose the transfers of
other callers in the same envelope. Hence the limit of 1,024 requested receipts. A `conflict` always carries one, so a
request of 8,192 conflicts still gets a reply of tens of megabytes.

## Throughput

Open loop, 4 s a run: `cargo run --release -p attestlog-gateway --example http_load -- --dir D --rate R [--batch N]
[--reads N]`. The gateway had 10 worker threads unless stated.

| Load | p50 / p99 ms, each run | Gateway CPU |
| --- | --- | --- |
| 25,000/s, one transfer a request | 17.5 / 278; 289 / 541; 11.9 / 212; 22.4 / 238 (6,000 connections) | 64 to 80 µs a request |
| 25,000/s, 100 a request, 66 s, 4 threads | 15.0 / 37.7 | |
| 250,000/s, 100 a request | 32.8 / 149; 13.0 / 39.8; 17.1 / 52.0 | 2.7 to 4.4 µs a transfer |
| 2,000/s single, 3 reads each | 10.7 / 15.8; reads 0.9 / 2.6 | |
| 10,000/s single, 3 reads each | 15.5 / 166; reads 3.2 / 58 | 100 µs a request |
| 25,000/s single, 3 reads each | **not sustained**: 1,200 / 2,100, no failures | 86 µs a request |

The single-transfer runs include opening thousands of connections in their first moments; that was not separated from
the machine's contention as the cause of their p99. At 86 µs a request, 100,000 requests a second need about 9 cores,
which this machine did not have free. Gateways share nothing, so several can split that load.

Reads alone, closed loop (`wrk -t2 -c256`, 2 s, one key): 120,000 verified balances a second, 29,000 lookups of an old
id, and 25,000 lookups of a pending id, which asks a third of the stake. The HTTP layer over a mock service answered
86,000 requests a second on 2 threads.

A Python client that long-polled `/v1/log` at 25,000 entries/s for 10 s had no gap. From the block's *timestamp*, so
including consensus, p50 / p99 were 6.6 / 32.1 ms on a verifier and 9.3 / 44.2 ms through the gateway.

### What changed after measuring

- **Smaller futures.** The profile was flat: 35% kernel, and 12% in the allocator. Every read boxed a future as large as
  the largest kind of query, wrapped in a helper that stored it again. Giving balance reads their own future and removing
  the wrapper took 160,000 mixed requests from 12.06, 11.86 and 11.53 CPU seconds to 11.50, 10.81 and 10.71 (alternating
  runs, 4 threads): 7%. With 4 threads, only one of those six runs kept up with 10,000 payments a second.
- **The connection limit.** The first default was 4,096. With 6,000 client connections, 84% of the payments failed in
  three runs, with connections closed or reset. HTTP/1.1 holds a connection for each request in
  progress, and 25,000 requests a second at the 280 ms allowed for a 200 ms cadence is 7,000. With 16,384 none failed.

Balance reads were later batched, and the bench's limit on them changed: see [balance-reads.md](balance-reads.md).

Not tried: answering status checks from a cache of recent receipts, merging concurrent lookups into one query, and
HTTP/2. The first two would help most in a flood of status checks after an outage.

## Smaller choices

- Bodies are parsed once with typed serde. Only a body that fails is parsed again with `serde_path_to_error`, which
  allocates for each key, to name the index and field.
- A node reports an unknown id as 200 `pending`, not 404: a backend that reads 404 as "did not happen" pays twice.
- A sequencer's refusal never becomes a 4xx, since that sequencer may lie and include the envelope. Only what the gateway
  checks before sending (encoding, signature, signer table) does.
- `/v1/log` is a long poll over positions rather than a stream. The cursor is the client's, so failover needs no state.
