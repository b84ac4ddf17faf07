# Reads beside payments

## The problem

Measured on 0.1.0:

| Load | Effect |
| --- | --- |
| 4 to 100 backends each resend 1,000 payments from random old blocks | After the first attempt none resolves. Verifiers stay busy for 80 to 155 s after the clients stop. |
| 64 readers of 10,000-entry pages; 1,000 live feeds | Payment p99 at that gateway rises from 12 to 1,490 ms; from 24 to 663 ms. |
| 70 stalled lookup bodies; 200 small chunked payments | Every payment gets 503; 136 do. |
| 2,000 page readers | 1.6 GB more on a verifier. |

Reading the code gave five causes.

1. **Shared threads.** A gateway decoded and hashed pages on the workers that sign payments.
2. **Queues with no bound in time.** A node queued 4,096 reads in arrival order, and ran each even if its caller had left. The submitter's
   queue of lookups did the same, so under overload it served each request just before its timeout, and wasted the work.
3. **Amplification.** A lookup that took over 400 ms was repeated at another node. One failed query discarded the results of the others.
   An id without a receipt was then sent to a third of the stake, in queries of up to 1,024 old blocks.
4. **Reservations for the worst case.** A body of unknown length reserved 4 MiB of a budget that all tokens and routes shared.
5. **Memory before admission.** A page reader decoded its blocks first, and then waited for a thread to render them.

## What was built

| Cause | Change | Not chosen |
| --- | --- | --- |
| 1 | A second runtime at niceness 10, with its own connections to the nodes | A second HTTP port: callers would have to know it. `SCHED_IDLE`: a reader that holds the ledger's lock could stop execution for as long as the cores are busy. |
| 2 | `FairSemaphore`: the next slot goes to the party that has used the least time, and a wait that the party's mean cost predicts to be too long is refused on arrival. Old retries bypass the submitter. | A cancel message on the client port: with waits of at most 500 ms it would save less than that. Last-in-first-out under overload: it keeps the work useful, but starves a caller at random instead of telling it. |
| 3 | A query covers at most 32 periods of 256 ms, so it ends before the hedge. Ids whose query failed stay unconfirmed. | |
| 4 | Bodies are charged as they arrive, to separate quotas for reads and submissions. A party may hold as much as it leaves free. | A fixed share for each token: it wastes the quota when one token is active, which is the usual case. |
| 5 | The slot is taken before the blocks are read, and after any wait for a height. | |

Live feeds at a gateway share one stream of verified blocks. Each feed still renders its own JSON: 1,000 feeds of 25,000 entries/s would be
7.5 GB/s, which no rendering cache makes possible, so they lag and get their share.

## Traps

- A thread inherits its parent's niceness. The first version let a low-priority worker start blocking threads of the normal runtime, where
  they would have stayed slow for later balance reads. A read now uses the blocking pool of the runtime that it is on.
- Connections and freshness rounds are tasks that start on first use. Shared between the two runtimes, a balance read could have waited for a
  round at low priority. The two readers therefore share only the floor height and the verified certificates.
- Answering "the latest header" from the gateway's memory saves each feed a query, but on an idle gateway with `min_height=0` that header
  never advances. It is used only while the shared stream runs.

## Measurements

`docs/performance.md` has the table. Three results were not expected.

- **The test does not reproduce the faults of 0.1.0.** Its log of 1.5 million entries fits the nodes' caches, and 32 cores leave the gateway enough threads, so
  0.1.0 neither collapses nor reaches a p99 of seconds. Only the three tests of request bodies fail there outright. That old retries now resolve at a steady rate on a
  long log is therefore designed for, and not shown.
- **Isolation costs read throughput**: a third of the pages and a fifth of the old retries, since reads have 4 threads and 8 slots. With 2,000 readers on one
  verifier it is far worse, because refused clients retry and each attempt finds its page's first block before it asks for a slot.
- **Payment p99 improved little.** With pages it was 21 and 21 ms at 3792ecc, against 26 and 22 in 0.1.0. The guess was that writes of 3 MB block a worker, so replies are
  now written in parts of 64 KiB, and old retries are rendered at low priority. The next runs gave 25 and 28 ms against 29 and 28, on a noisier host: no gain is
  shown. The remaining delay was not profiled on a quiet machine. Candidates are the verifiers' client threads, which encode and encrypt the block replies at normal
  priority, and the gateway's workers, which still write every byte.

A lookup of an old id costs mostly its finality proof. Sealing keeps one certificate a second, so a receipt carries up to a second of headers. In a profile of
old retries, copying, hashing and decoding those headers led.
