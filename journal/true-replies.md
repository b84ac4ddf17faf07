# Replies that are true about money

## The problem

Each per-id answer of release 0.1.0 was true of the log, yet four of them led a backend to the wrong belief:

| Input | Reply | Belief |
| --- | --- | --- |
| 900 concurrent requests with 65 receipts each, finishing together | 429, from the limit on replies being built | Nothing was sent |
| `[payment, fee]` committed, then resent with a new fee id | `committed, linked_failed` | The fee is unpaid |
| A resend after every node has pruned the id | `pending` forever | It will resolve |
| An id from before the genesis | `expired` | It was never paid, although an earlier log may have paid it |

The rule adopted: `rejected`, `expired`, a 4xx and a 503 are the only answers that permit a new id, so each must hold for the whole
linked group and for every earlier attempt that the reply can know of.

## Overload after a submission

The reply to a submission shared the reads' limit of 512 queued jobs, and then their budget of unread bytes (a 503). Reserving both
before submitting was considered and not built: a conflict adds receipts that nobody can predict, and a reservation held for the 10 s of
a stall would refuse payments that need no large reply. The reply now waits for one of 8 jobs of its own. If the byte budget is
exhausted it becomes a 500 that says that the operations were submitted.

## Linked groups

Format 1's results cannot change, so the difference must come from receipts. Options, compared by argument only:

| Option | Why not |
| --- | --- |
| Members must lie at consecutive positions | Misses a resent suffix such as `[fee]`. It also flags an unchanged group whose first attempt had an `out_of_window` member, since that member's outcome comes later. |
| Read the whole block of a repeated id | Megabytes for each retry, in the path that retry floods already load |
| A node adds a neighbor only if it is linked | One faulty node hides the difference by omitting it |
| **Every lookup receipt holds the entry before and after each outcome** | Chosen. The check is local and exact: a group is the logged one if and only if each member's logged neighbors are its requested ones. The client ignores an outcome without them. It costs at most two entries of 63 bytes and their proof nodes for each id. |

A resent suffix of a committed group stays `committed`, with `group_differs`. Every requested operation took effect, atomically, and
`conflict` would have invited the belief that it had not. A suffix of a rejected group is a `conflict`, because a new id would pay the fee
without the payment.

A case that the first design missed: the payment's lookup times out while the new fee already has `linked_failed`. Reporting
`pending, rejected` is the same trap, so outcomes are held until the group is complete, and one undecided member makes the others undecided.

The Python client gets single-entry receipts and trusts no gateway, so it also applies two rules that need no neighbors: a committed group lies at
consecutive positions, and a whole failed group holds the member that stopped it.

## Unknown ids

`history_pruned` is a claim without a proof. A third of the stake includes an honest verifier, but that verifier's retention may be shorter than
another node's. So the answer also needs replies from a quorum and from every observer. The cost: an observer that is down keeps such ids `pending`.

`before_genesis` cannot be decided from the id alone, because an id from just before the genesis is still inside its window and may commit. It
replaces `expired` after the same proof of absence.

## The Python client's deadline

Socket timeouts restart with every byte and do not cover name resolution, and urllib3 offers nothing else. Each request now runs on a thread of its
own, and the caller waits with a timeout and shuts the socket down. With `http.client` and a deque for each process id, the pool holds no lock that a
`fork` could inherit, and urllib3 is no longer needed.

The thread costs about 0.5 ms of CPU for each request. `benchmark.py`, three alternating runs, 4 verifiers and 1,000 accounts, on a 32-core
machine with a load average near 30, so only indicative:

| Wall time | Release 0.1.0's client | Now |
| --- | --- | --- |
| `read_account` | 1.3 to 1.6 ms | 2.1 to 2.2 ms |
| Submit 20,000 | 1.93 to 2.02 s | 1.89 to 2.13 s |
| Follow 60,000 | 1.24 to 1.33 s | 1.27 to 1.38 s |

The follower walks every block, empty ones too, because only the hash chain shows that a block extends the last one. A restored log that is still
shorter has no block at the cursor's height to compare. But timestamps rise with height, so a certified block that is lower and not older proves the fork,
and a lagging node cannot produce one. The cursor therefore holds the timestamp as well as the hash.

## Expiry through a gateway

The Python client needed `node_urls` to prove `expired`, so with a gateway alone the documented retry loop never ended. The submitter's own lookups
batch many callers' ids into each statement, so forwarding those would disclose other callers' ids. The gateway's lookup instead asks once more, for
the expired ids alone, and returns those statements.

## The API description

Constraints are added by one pass over the generated description, by type and name, so that a later route cannot forget them. Ids and amounts are
strings with a pattern that matches exactly the `u64` range. Heights and positions stay numbers with a stated maximum of 2^53 - 1, since strings would
break every client for a value that needs 11,000 years at 25,000 entries/s.

A client from `openapi-typescript` and `openapi-fetch` read account 9007199254740993 and paid that amount exactly, and a number as the id is a compile error.
Schemathesis 4.32.5 ran 1,201 cases on 16 operations. Requests that the schema allows and the server refused:

| Request | Result |
| --- | --- |
| `/v1/heights` with a time before the genesis | Was 400; now 404 |
| `linked` on the last transfer; over 1,024 transfers with `receipts=true` | JSON Schema cannot express them. The field descriptions state them. |
| Bytes that are no envelope, or no binary query | Not expressible either |
| A `min_height` that is not reached | 503, as documented |
