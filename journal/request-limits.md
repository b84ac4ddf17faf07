# One request or token must not exhaust a gateway

## Problem

- A body of 4 MiB, `{"transfers":[{},{},…]}`, got its 413 after 600 MiB: serde built every item before the count was checked.
- A `hold_id` of 4 MiB was parsed and quoted in an error on the threads that serve payments.
- One token could fill the submitter's 500,000 operations, and every other token then got 429.

## Bodies

A bounded type for each field would miss the next field, and cannot cover serde's own errors, which quote unknown keys and strings of the
wrong type. So one scan finds the offset at which a body first exceeds a limit on items or string length, and serde reads only up to it.
`RequestBody` gives its bytes only to a parser, so no route can skip this. Binary lists are refused at their length prefix (`types/src/bounded.rs`).

Receiving and scanning 4 MiB still takes time. Large bodies are therefore parsed off the async workers, in slots that the tokens share, and a token's
refusals are delayed once they take more than 10% of a core.

Median of another token's payments while 16 connections send such a `hold_id`, in three alternating runs
(`test_long_hold_ids_of_one_token_do_not_delay_the_payments_of_another`; one sequencer, one verifier, a busy 32-core machine):

| Binary | Idle, ms | Beside the refusals, ms |
| --- | --- | --- |
| 4fc387a | 5.6, 6.8, 5.5 | 72.6, 101.8, 76.5 |
| With all three changes, which were not timed separately | 5.0, 5.6, 6.5 | 6.6, 5.5, 6.3 |

## Operations in flight

| Option | Verdict |
| --- | --- |
| The capacity divided by the number of tokens | Idle tokens waste it, and with 62 tokens the largest request no longer fits. |
| A queue for each token | A second queue before the submitter's. The caller learns of overload only as `pending`. |
| **A token holds no more than stays free** (`Quota`, as for bodies and replies) | No setting, and a new token always finds room. A single token gets half of the capacity. |

The submitter keeps the operations of a caller that disconnects. A permit in the request's future would be dropped then, and a backend with a short
timeout could fill the submitter. The submission therefore runs in a task that owns the permit.

The share bounds what a token has admitted, not the order: admitted operations enter the submitter as they arrive.
