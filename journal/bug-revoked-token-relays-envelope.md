# The gateway relayed an envelope 8 s after its token was revoked

**Found by** the test of the fix for [unsigned payments](bug-revoked-token-future-id.md).

**How it showed.** An envelope with an id 12 s ahead committed long after `token revoke`.

**Cause.** The backlog did not know which token had relayed an envelope.

**Fix.** It records that token, and drops its envelopes too. One that a sequencer has received is still delivered.

**Tests.** `guards/revoked_token_future_envelope_pays`.
