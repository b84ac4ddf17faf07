# A relay token stopped the payments of other tokens

**Found by** the independent test of the guards at cf09303.

**How it showed.** Keyed `add_signer` operations with stale ids left 262 to 276 of 300 other payments pending.

**Cause.** Their copies shared envelopes with payments, and sequencers refused those envelopes.

**Fix.** A key lookup consists of `void` operations with an empty mask, under the origin of the calling token.

**Test.** `tests/cases/guards/key_lookup_blocks_shared_envelope.py`.
