# The gateway signed the operations of a revoked signer

**Found by** the independent test of the guards at cf09303, and that of the clients.

**How it showed.** Copies entered the log and account histories under the key of the gateway, with an origin that the sender chose.

**Cause.** The key lookup copied the caller's operations, and only sequencers checked revocations.

**Fix.** A key lookup consists of `void` operations with an empty mask, under the origin of the calling token. For a relayed envelope it follows a
fresh read of the signer table.

**Cost.** Such a lookup waits up to 200 ms for that read.

**Test.** `tests/cases/guards/revoked_signer_key_lookup.py`, `tests/cases/clients/revoked_signer_operations_enter_log.py`.
