# Keeping a payment token from creating money

## Problem

The gateway signed for every `submit` token with all permissions of its key, which include debiting an issuer. With release 0.1.0, a transfer from an
issuer under a token with only `submit` commits. The log named the gateway's key, and not the token.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| The gateway reads the debit account's kind first | A read before every payment, and a race with an issuer that is being opened. A capture does not even name its account. |
| One gateway key for each set of scopes | Splits the gateway's envelopes, and an upgraded cluster has only one key. |
| Each operation carries a mask, which the ledger applies with the signer's permissions | Chosen. One envelope still serves all tokens. It costs 10 bytes in an envelope wherever the token changes. |

The gateway refuses a kind outside the token's scopes with 403, because that needs no state. Only the issuer check is left to the ledger, which
logs it as `unauthorized`. The ledger's `transfer` bit also opens wallets, so the gateway alone separates `accounts` from `submit`.

`issue` includes `submit`. The mask that debits an issuer needs the `transfer` bit, so a separate scope would have separated nothing.

## The origin

It is the first 8 bytes of the token's hash, not a hash of its name: a leaked token and its replacement of the same name must be told apart.
`token revoke` keeps the name under the origin, or the entries that matter most could no longer be attributed.

The origin and the mask are not content, so a retry through another token is no conflict. I changed the submitter's two comparisons and missed
the one in `import`. An existing test, whose ids had first gone through a gateway, found it.

## One struct for all kinds

A tagged enum would have described the request for free. But serde buffers its fields, so errors lose the field's name, and it refuses
`"hold_id": null` on a transfer, which a backend with one class for all kinds sends. One struct and one table of fields for each kind drive both the parser
and the OpenAPI schemas.
