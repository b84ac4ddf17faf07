# One relayed envelope aborted the gateway

**Found by** the independent test of the guards at cf09303, and that of the clients.

**How it showed.** A keyed epoch operation with a stale id, even from a revoked signer, ended the process.

**Cause.** The key lookup copied the operation into a linked pair, which cannot be signed.

**Fix.** A key lookup consists of `void` operations with an empty mask, under the origin of the calling token. A submitter also refuses unsigned
operations that need an attachment.

**Test.** `tests/cases/guards/gateway_abort_keyed_attachment.py`, `tests/cases/clients/keyed_epoch_envelope_aborts_gateway.py`.
