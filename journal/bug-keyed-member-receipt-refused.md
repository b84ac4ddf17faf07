# `verify_receipt` refused the receipt of a keyed call's member

**Found by** the third independent test of the clients.

**How it showed.** Every member but the last gave `VerificationError` when compared with the caller's operation.

**Cause.** The comparison allowed the key that the call adds, but not its links.

**Fix.** It allows an added link. A middle member's receipt does not show the key, so that holds for any group.

**Test.** `test_receipt_may_have_the_link_that_a_keyed_call_adds` in `clients/tests/test_python_proofs.py`.
