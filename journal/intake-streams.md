# Streams, and the client's one timer

## Problem

In 4fc387a a client addressed the leader, which changes every 2 s. Forwarding, carry-over, hedges, probes, escalation and inferred windows each
repaired a consequence of that. They read lateness both as overload and as censorship, which need opposite reactions.

## Streams

| Question | Options | Choice |
| --- | --- | --- |
| Who gets a batch | Every sequencer; the leader and its successor | The leader and its successor. The others would decode each envelope twice, in the batch and in the block. The successor is named when the term starts to end, and gets only the batches that no block holds. |
| Are batches signed | A signature would prove that an origin equivocates | No. The link is authenticated, nobody relays a batch, and the leader takes whichever version it got first. Two versions harm only the origin's own clients, who copy their envelopes. |
| When does the leader verify signatures | On arrival; in the builder | In the builder. On arrival they ran on the thread that also receives blocks, and single signatures reached 46,000/s against 52,000/s for 4fc387a. |
| The batch interval | 1 ms; 3 ms | 1 ms. With real traffic p99 was 83 and 72 ms, against 82 and 120 ms with 3 ms. |
| A copy while another stream holds the envelope | Wait; stream it | It waits only for the sequencer's own stream and for executed blocks, because a standby does not see the other streams. The leader includes it once, and credits bound the copies. |

## The client

The client keeps one sequencer, and has one timer. Three details came from failures:

- The timer rises at once and decays slowly. It starts high, because a client that starts in an overload would otherwise copy everything. Starting at
  500 ms, one liar delayed a new client's first payments by up to 1.04 s in 6 of 8 seeds. Three limits that followed the lowest recent latency did not help, because
  a trace then showed that only the very first payments were slow. With 390 ms, 2 of 40 seeds still took over 1 s. It starts at 330 ms.
- Avoidance grows from 2 s straight to 32 s. Each new attempt at a censor delays the envelopes of one timeout, and doubling kept those above 1%
  for too long.
- In an overload of 60 s, the oldest waiting operation is always just before its timeout. Sending in order then gave almost no receipts in
  time. The backlog now drops operations with under 1 s left while fresher ones wait.

## What it costs

Every payment takes one more hop than the direct path of 4fc387a did, unless its origin leads. With hundreds of submitters 4fc387a forwarded
too, so real traffic has the same number of hops.
