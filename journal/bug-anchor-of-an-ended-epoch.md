# Blocks below an accepted loss were not backfilled after an epoch change

**Found by** reading the backfill, after an observer had twice not fetched such blocks within 75 s on real processes. Those runs were not kept, so it is not known that this was their cause.

**Symptom.** If less than a third of the stake held the blocks below a lost range, no node fetched them once any epoch change had followed, such as adding an observer.

**Cause.** Below a lost block only a certificate can anchor the download, and it had to be of the latest epoch.

**Fix.** It counts while no verifier's key or stake has changed, as a stored proof does. No cost.

**What remains.** After a change of the verifiers, retired keys could have forged the certificate, so the blocks stay with their holder. Nor can anything prove
the blocks between a holder's last certificate and the lost range.

**Test.** `blocks_of_an_ended_epoch_are_backfilled_below_an_accepted_loss_unless_the_verifiers_have_changed` in `crates/catchup/tests/catch_up/backfill.rs`.
