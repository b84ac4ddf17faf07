# A keyed request while the capacity for keys is full

## The problem

A second reader found it by reading. When the ledger cannot bind a key, it rejects the group with `capacity_exceeded`, and the clients passed that
on as final. The docs say to answer a rejection with a new key. But the key is unbound, so an earlier attempt that was `pending` can still enter a
block once capacity is free, and the backend pays twice. It is the same mistake as answering `expired` to a keyed request.

## Options

| Option | Verdict |
| --- | --- |
| State the exception in the docs | Done first, and no fix. |
| A result code of its own | Exact, but a keyed rejection would still need special handling in each client, beside a change to the format, both models and both packages. |
| Retry with new ids until the timeout | Up to 100 log entries for each request, just when the ledger is at a limit. |
| **Retry once with new ids** | If another capacity was full, the key is bound, and the retry gets `duplicate_key` and so the first, final outcome. A second `capacity_exceeded` is reported as `pending`. |

It costs one more entry for each such request. `pending` is always safe: the backend repeats the request under the same key.
