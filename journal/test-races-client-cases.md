# Races in the cases of the clients, connectors and guards

Four plain passes of these cases had no failure. About 450 further runs paused their processes at random, one or all at a time, for 0.3 to 2.5 s.

| Case | Race | Evidence | Change |
| --- | --- | --- | --- |
| Every connector case with `SHORT_ID_WINDOW` | A stall of 2 s lets the id of a setup transfer expire, and `transfer` then exits with 1. | Forced by pausing the sequencers or the verifiers | `submit_transfer` sends one new id after a proven expiry, as the error says. |
| `connectors/sink_advises_oldest_again` | Every node prunes between the sink's listing of heights and its read. | Seen in 2% of the command's runs | [A fix of the product](bug-oldest-races-with-pruning.md) |
| `guards/revoked_token_long_polls` | An idle log reaches the polled height in 2.4 s, so a stall of 1.6 s puts it before the revocation, and the setup raised. | Forced by a sleep | Such an attempt is discarded, and six valid ones are still required. It still fails on release 0.2.0. |

These stay as they are, because their bounds check promises:

- `guards/unknown_signer_outlasts_deadline` allows 0.5 s beyond the deadline of 10 s, so a longer pause at either end fails it.
- `guards/balance_waits_block_other_tokens` needs every readiness probe to succeed. A pause of 2.5 s failed it.
