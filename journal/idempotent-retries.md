# How a retry under an idempotency key gets its answer

## Problem

A retry has new ids, or none, and must return the first attempt's outcome with a receipt that binds the key. No single node may be
believed, and the ledger keeps 100 million keys, so each byte of a key's record costs 100 MB.

## Options

Only the last was built. The others were ruled out by argument.

| Option | Why not |
| --- | --- |
| Derive the id from the key | An id holds a time and expires after 60 s. A retry does not know the first attempt's time. |
| Ask nodes for the key's position before sending | One more round trip on every payment. A lying node could also return a valid receipt of an earlier use of the key, from before its period ended. |
| The ledger stores a hash of the content, and answers `conflict` itself | More bytes in every key's record, and a hash of every keyed group on every node. The client must read the first entries anyway. |
| The retry enters the log, and its entry holds the first attempt's position | Chosen. The retry's own receipt proves where to look. The client reads those entries and compares the content. |

The logic is a layer around the submitter's engine, which still knows only ids. A group that commits at once passes through it. The others
get a task that replaces ids or reads the first attempt.

## Ids from a wrong clock

An id in the future is replaced before it is sent. An id in the past is first looked up, and replaced only once it is proven expired.
Replacing it at once would save 12 ms (below), but the id may have paid without the key, or in another namespace, or longer ago than the key
period. The lookup then gives that outcome or a conflict, where a new id would pay again. The cost: if every node has pruned the hours
that a slow clock names, the answer is `unknown`.

Two cases were missing from the first draft, and came from reading the ledger's rule again:

- A group binds its key only if every id is new. With one id outside the window, the other members get real rejections, and the key stays
  free. So one expired member renews the whole group, whatever the others say.
- A capture may name a hold of its own group. Its `hold_id` has to follow the hold's new id, and be mapped back for the comparison.

## Retry floods

2 sequencers, 7 verifiers and a gateway on one 32-core machine with a load average of 70 to 105, so the rates are only indicative. One
Python client sent 30 requests of 1,000 single transfers, one at a time, and then the same again. CPU is per transfer, and for nodes the sum
of all nine. Each cell has three runs; the versions ran one after the other.

| Requests | Transfers/s | Gateway CPU, µs | Node CPU, µs |
| --- | --- | --- | --- |
| New, without keys | 52,000 to 72,000 (six runs) | 2.3 to 2.7 | 21 to 27 |
| New, each with a key | 50,000 to 65,000 (six runs) | 2.3 to 3.0 | 24 to 31 |
| Retry by id | 68,000 to 117,000 (six runs) | 2.3 to 3.7 | 9 to 15 |
| Retry by key, one query for each group (commit 9850d89) | 12,500 to 14,200 | 38 to 42 | 112 to 121 |
| Retry by key, nearby positions share a query | 26,300 to 30,500 | 8.7 to 9.7 | 36 to 54 |

I had guessed that one query for each retry would do. It cost the gateway 14 times a payment, since each reply carries a certificate. Reads
that arrive within 1 ms and lie within 64 entries of each other now share one. Retries of scattered old payments gain nothing from that.

The same change stopped asking for a node that has reached the retry's own block, since the first attempt is usually much older. A single retry
went from a median of 16.3 ms to 8.1 ms, beside 5.3 to 5.7 ms for a new payment. An id 3 hours ahead took 5.0 ms, and one 3 hours behind 16.6 ms.
