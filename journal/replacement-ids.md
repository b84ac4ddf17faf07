# Which ids may replace those of a keyed request

## The problem

A keyed group whose ids could not enter the log got new ones at every retry. The key made that safe only while the ledger held it. An identical
request 25 hours later paid again, although it carried an id. The same happened after a first attempt that met a full `max_keys`, and a hold that was
rejected as `capacity_exceeded` committed a day later. The rule was written twice, in the submitter and in the HTTP client.

## Options

| Option | Verdict |
| --- | --- |
| Never replace a caller's id | Safe, but a retry after an outage of a minute could never pay. |
| Derive the replacement ids from the caller's, and look them all up | One lookup for each id window since the first attempt: 1,440 a day. |
| Bound them by the current epoch's key period | Unsafe: another attempt may have bound the key in an epoch with a shorter one. |
| **Bound them by the shortest period that any epoch may have** | A replacement id lies within (24 h − both id windows) / 2 of every id of the caller. Any two blocks that admit an attempt are then less than a period apart. It needs no knowledge of the epochs. |

Outside that range a request only looks its key up. It does so through the log, with a group whose first id has the time 0: the ledger executes
nothing and binds no key, but still answers `duplicate_key`. That costs two entries, has an ordinary receipt as its proof, and needs no new query.

`KeyedRequest` holds the rule without I/O, and both clients run it. The price is that a request which is first sent more than 12 hours after its ids
were made is `unknown`. The ledger cannot tell it from one that paid 11 hours before its ids' time and whose key is forgotten.

## The capacity of later attempts

Each later attempt was a submission with a permit and a timeout of its own, while the first one kept its permit until every member had an outcome.
A call of two operations then held three, and one token could fill the submitter from a share of half of it. An attempt also outlived its call by up to 10 s.
Counting a keyed request three times in the gateway would have cut every keyed token's share to a third. Instead the call owns one permit, and its attempts have its
deadline. That also removed the retry of an attempt that was refused as `Overloaded`.

## Spellings of the header

`"order-17"` and a header that a proxy had repeated and joined were keys of their own. Normalizing them would make a retry across the upgrade pay
twice in silence, because the ledger holds the hash of the old spelling. Looking up both hashes would cost every such request a second block. They are
refused instead, and the field `idempotency_key` still reaches any text that they bound.

## Clients that cannot verify their payment

A package with another cluster's genesis, or one that is too old, paid and then reported `pending`. Asking the gateway first would cost a round trip, and
a load balancer may send the submission elsewhere. So each request names its cluster, and the gateway refuses. A package without that header also has the
old retry rule. The first Python package names nothing, and is recognized by urllib3's `User-Agent` together with its exact query and fields.

## The test

`clients/tests/test_retry_property.py` reboots a real cluster at later times under libfaketime. A test against the mock cluster would be faster, but
would reach neither the commands nor Python and Java. Its first run found another fault: a group with one id from before the genesis and one current
id stayed `pending` in the packages, because the gateway reported both as unknown and sent no proof for the second.
