# A new signer was refused as unknown

**Found by** the independent test of the clients at cf09303.

**How it showed.** 23 of 30 signers got 403 just after their `add_signer` had committed.

**Cause.** A table without the signer was believed for 200 ms.

**Fix.** An envelope is refused only from a signer table that was requested after it arrived.

**Cost.** A refusal takes up to 200 ms more, because the reads stay that far apart.

**Test.** `tests/cases/clients/added_signer_refused_as_unknown.py`.
