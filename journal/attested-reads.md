# Reads without a Merkle proof, for callers that trust no gateway

## Problem

A page of history, a past balance, an open hold and the state of an idempotency key have no Merkle proof. A gateway believes them when a blocking set gives the
same answer over authenticated connections. The client packages reach only URLs, and promise to trust no server, so they had none of these reads.
A backend could find a payment by its key only by submitting it again, which pays if it was never sent.

## Options

These were compared by reasoning. Only the chosen ones were built.

| For the packages | Verdict |
| --- | --- |
| Call the gateway's JSON routes | One gateway could omit an entry or state any balance. |
| A receipt for each entry | Proves no balance and no completeness. |
| A statement for each read | Needs two thirds of the stake to sign, and a recent state. A gateway collects 4 at a time. |
| **A blocking set signs the query, the minimum height and the hash of the answer** | The same verifiers as the gateway asks anyway, and one signature each. One mechanism serves all four reads. |

The minimum height is signed because the relay chooses what it sends to the nodes: without it, a gateway could obtain an honest but incomplete page from verifiers that lag.
`query_blocking_set` picks the mechanism by its transport, so the reads themselves are written once.

| For a key | Verdict |
| --- | --- |
| The key lookup group of a retry | Logs two `void` entries for each read, needs a signer and a sequencer, and a flood of status checks would become a flood of writes. |
| The first attempt's receipt alone | Cannot show that a key is free, or which of its uses is the current one. |
| **A fact: the ledger's position for the key at a recent height** | A read. The key queue is append-only, so a past height is a range of it. |

## Limits

- Observers have no stake, so the packages cannot read a period that only observers hold.
- A key is found only during its key period. No index of older keys exists; `reference` finds older payments.

## A second reading

A model that wrote none of it read the attestations, the lookup of keys, the compact lookups and the refusal of keys at a full capacity. It ran nothing, and found two faults, which are fixed:

- A package looked a key up in its own `key_namespace`, whatever its token's was. With the default setting and a token of another namespace, it missed the payment or found another backend's. Servers now refuse that.
- The submitter reported `pending` once every *connected* sequencer had claimed a full capacity, also for an envelope without keys. A liar that connected first could so end every payment. It now takes every sequencer of the epoch.
