# Naming the slow machine

## The problem

With two slow verifiers, every gauge and the status page stayed green for them: `verifier_live` asks only whether a vote arrives within seconds.
A sequencer that yields hides its own slowness in the same way.

## What a vote's delay is measured from

These options were argued, not measured.

| Reference | Why not, or why |
| --- | --- |
| The proposal | It includes the leader's stalls, the first round, and the slow verifiers' own effect on the lock. |
| The certificate | A slow verifier that the quorum needs is never after it. |
| The first vote for that height | One faulty verifier can make all others late by voting for future heights. |
| **The vote that takes the stake above a third** | It is an honest vote or precedes one, and it stays early while up to two thirds of the stake are slow. |

A verifier that lags votes only for its latest block, so timing the arrived votes alone would omit most of a stall. Counting each omitted block until the next vote
is wrong in the other direction: in an idle log, one omitted vote would count as the whole pause between blocks. So each omitted block adds at most 20 ms.

## When a delay is a problem

A fixed limit would call a distant verifier slow forever, and most verifiers of an overloaded cluster. So the limit adds the shortest round trip, which the clock's
polls already measure, and twice the median delay. The cost is that a link with a constant delay counts as distance.

## Where the figures travel

Installed packages decode `NodeStatus` from `/v1/query` to notice a restored log, and treat a status that they cannot decode as no evidence. A new field, or the new problem kind,
would have turned that check off whenever a node is slow. So the delays have their own query, and that route omits the kind.

## Result

`tests/test_slow_nodes.py` delays the syncs of two of five verifiers by 150 ms, so that the quorum needs one of them. Exactly those two are named, by the gateway and by a verifier's page.
