# A package never noticed a restore that dropped an epoch change

**Found by** the third independent test of the clients.

**How it showed.** After a restore from before a sequencer's rekey, a running package's reads were `Unavailable` for ever, and its new payments stayed `pending` although they paid.

**Cause.** The restored log's certificates contradict the known epoch proofs, so each looked like a server's lie and was never compared with a verified header.

**Fix.** After such a failure the client fetches the server's certificate from the last epoch that both share. If it is later than the known boundary, and signers with current keys
are a third of the stake, the restore is proven: reads fail with `LogDiverged`, and the client forgets the lost epochs, so submissions continue.

**Cost.** If the lost change replaced the verifiers' keys, retired keys could have forged that certificate. The client then changes no state, and reports `LogDiverged` at the timeout of a read
that no server answers. Its payments stay `pending`, with that diagnosis. That stays open: a server with retired keys sends the same messages,
so accepting their receipts would let it forge `committed`.

**Test.** `tests/cases/connectors/package_misses_restore_of_earlier_epoch.py`. `package_pays_pending_after_restore_of_old_keys.py` is expected to fail.
