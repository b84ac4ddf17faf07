# One Rust core for the Python and Java clients

The [pure-Python client](python-client.md) managed 1,860 single payments a second, had no async API, and would have needed format 2, keys and epochs
written a second time. Java had nothing. Figures marked "busy" are from a 32-core machine with a load average of 50 to 130 and a cluster of 4 verifiers.
The others are from an otherwise idle machine with 31 verifiers, as in `docs/clients.md`.

## The core speaks HTTP

The plan was to wrap `Reader` and `Submitter`. But the released Python API takes URLs and may have no key, and a backend usually reaches only gateways.

| Option | Why not, or why |
| --- | --- |
| Wrap the client-port code | Breaks every released program, and needs a route to 35 nodes and a signing key. |
| Put HTTP under `Reader` | It counts stake by authenticated connection. A URL proves no identity. |
| A Rust client of the JSON API | Each result repeats its certificate, 4 kB of hex: 400 MB/s at 100,000/s. Blocks come one for each request. |
| **A Rust client of binary routes** | One multiproof for each block of a request. It shares the rules for groups and keys, and all verification, with the submitter. |

Only the last was built. Each call runs its own retry loop with its own deadline, and sharing happens below it: a batcher for each server merges the
items of concurrent calls, verifies the reply once and gives every call the same evidence. So no call can be harmed by another's retry policy. Three
ways in which sharing could still harm a call were closed: a refused request is bisected, old or future ids travel apart from new ones (the gateway answers
a request only when all of it is resolved), and one call's timeout starts no backoff.

## What a URL cannot prove

The Python client believed an account's 404 from a majority of its URLs, so three faulty servers with any stake could deny an account. Counting stake by the
name in a server's status would not help, since that name is a claim. Verifiers now sign a denial. Without the caller's nonce, a gateway could replay denials
from before the account was opened, and the suite does exactly that.

The same gap appeared with epochs. The client-port reader accepts a retired epoch's block without a link if current verifiers confirm it on their
connections. One idea needed no new message: accept the old certificate if its still-current signers hold a blocking set. It is wrong, because an honest
verifier's commit vote does not make a block final, and retired keys could complete a certificate for an abandoned lock. Hence signed header confirmations.

For keys, the gateway could return only the first attempt's receipt. But a rejected entry with the right key need not have bound it, so a false gateway could
show that one while a later attempt paid. The client therefore takes each step itself, and needs its own id's `duplicate_key` entry, which names the position.

## The boundary

Both languages use one interface of byte strings, and Rust threads never call the host. Results wait in a queue behind an eventfd. Python polls that descriptor, so signals and
asyncio need nothing more, and no thread can enter an interpreter that is exiting. Java holds handles into a table, not pointers.

Three hazards of `fork` were found by reading, not by a failure: `rand`'s thread generator repeats in a child, which would repeat ids; Tokio's `full` feature
and the certificate cache used `parking_lot`, whose process-wide table a child can inherit while it is locked; and dropping inherited connections would remove the parent's from
the shared epoll instance. A test pins the Tokio features.

## Speed

| Version | Java at 100,000/s offered | CPU time of a payment |
| --- | --- | --- |
| A task spawned from the calling thread for each call (busy) | 37,559 and 38,565/s. The caller's stack was always in `startCall`, waking a worker. | 50 to 68 µs |
| Calls enter the runtime in batches | 59,477 and 54,211/s | 56 µs |
| Futures complete in batches, mimalloc, buffers of exact size, 4 workers instead of 3 (not measured separately) | 74,607, 99,805 and 99,785/s; p99 87 to 88 ms in the last two | 29 to 30 µs in the last two |
| ZGC, a gentler warm-up, a shorter batch interval | 58,761, 99,734 and 99,725/s; p99 63 to 75 ms in the last two | 24 to 25 µs in the last two |

A wrong idea: verification yielded after every 128 entries, to be fair to other tasks. In one busy run 287,260 of 1,000,000 payments then timed out, probably because a large reply
went to the back of a long queue 64 times. It no longer yields, and no later run had a timeout.

Completing futures in one pool task could let a continuation that blocks stall the others. A second thread therefore takes over after 1 ms.

**What is still missed.** The aim was a p99 at most 10 ms above the Rust client's. Python at 15,000/s is 6, 12 and 18 ms above, and Java 29 and 46 ms. The
median is 5 to 8 ms above, which is the gateway's hop, its linger and two batch intervals on a timer of 1 ms. Java's first run on each fresh machine fell behind and
stayed there, at 57 to 78 µs a payment. The likely cause is that a backlog touches new memory, which is slow in a new virtual machine and so grows the backlog. That was not
confirmed, and nothing bounds the calls in progress.

## TigerBeetle's Python client

Version 0.17.9 from PyPI, against 3 replicas built from its source. Both asyncio clients ran the loop of `clients/python/benchmark.py` at 15,000/s offered, one transfer for each call
and 100,000 accounts, alternately in one session on the busy machine. It verifies no signature or proof, and attestlog had 2 sequencers and 4 verifiers.

| Client | Final/s | CPU time of a payment, µs |
| --- | --- | --- |
| TigerBeetle | 4,530, 4,593, 4,749 | 231, 235, 226 |
| attestlog | 13,571, 14,917, 14,604 | 65, 73, 54 |

Its process used a whole core, so this compares the clients and not the servers. TigerBeetle is meant to be called with batches, which this does not measure.
