# Threads, publication and admission in the node

## The problem

The test hosts wake a thread in tens to hundreds of microseconds, and a payment crosses a node five times. At
1,000,000 transfers/s, the same node must execute for half of every second without delaying a vote. The first asks for few
threads, the second for a pipeline.

## Threads

| Option | Hand-offs for one attestation | Drawback |
| --- | --- | --- |
| One thread executes, writes and syncs | 2 | A lock certificate waits behind a 20 ms block, and execution behind a sync |
| A thread for each of network, core, executor and journal | 6 | Each costs a wake-up |
| **Core on the control connections' thread, with an executor and a journal thread** | 4 | A certificate check blocks those connections |

Only the last was built. Work that nothing waits for (the finality record, releasing undo logs) is queued without a
wake-up and taken with the next urgent item, which saves two wake-ups a block on each node.

That laziness caused two bugs. The ledger's own final height trails the published one, and pinning a state for download
needs the former, so `export balances` failed with "not final" for a height that the same node had just reported. It was
found twice, first for manifests and then for chunks, both times only on real processes.

## Publication

Finality must expose a block, its state and its height together. Locking the ledger for that would put the receipt behind
whatever block is executing. Instead the state of every recent height is already readable through undo logs, and
publication changes one header. The rule that makes it safe: the executor releases history only below a height that was
published earlier, and a reader takes the ledger's lock before it reads the head.

## Where to verify envelope signatures

| Option | CPU at 25,000 envelopes/s | Retry flood |
| --- | --- | --- |
| One at a time, on arrival | about 1.1 of 4 cores (estimated) | verified before it is known to be a duplicate |
| In batches on an admission thread | about 0.3 cores (estimated), and two more wake-ups | the same |
| **In one batch when the block is built** | about 0.3 cores | answered from the id window, unverified |

The chosen form first ran after execution, on the critical path. It now runs beside execution on the pool, and a block
with a forged envelope is built a second time. A token holder can therefore double the cost of a block, and no more: a
block holds at most 4,096 envelopes.

## Fairness

The pool is a start-time fair queue keyed by connection. Round robin by envelope was the first idea, and is wrong: a bulk
submitter's envelopes are 2,000 times larger than an interactive one's. An envelope weighs at least 16 operations, because
its signature costs about that much.
