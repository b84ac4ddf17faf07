# Relayed envelopes were checked against old permissions

**Found by** the independent test of the guards at cf09303.

**How it showed.** A signer that had gained `administer` still got 422 for five `add_signer` operations.

**Cause.** The check used a cached entry of any age.

**Fix.** An envelope is refused only from a signer table that was requested after it arrived.

**Test.** `tests/cases/guards/stale_signer_permissions.py`.
