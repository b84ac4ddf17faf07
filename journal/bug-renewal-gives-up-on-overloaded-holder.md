# A renewal reports a block as pruned while its only holder is overloaded

**Found by** tracing a failure of `crates/cli/tests/renewal.rs` at 766eaa6f on a starved machine: 10 of the receipts were "unavailable: retention has pruned", although the observer held their blocks.

**Cause:** A read retries a transient failure only while no node has given a definite answer, and the verifiers' `Pruned` is one. So one `Overloaded` of the observer ended
the read of a header path. A mock gives the same error that way. The failed run kept no logs, so its observer may instead have missed the timeout, which still gives this error.

**Fix:** The query for a header path is repeated while its node is overloaded, within the read's timeout, as that for a signature already was.

**Test:** `renewal_waits_for_the_only_holder_of_a_header_while_it_is_overloaded` in `crates/client/tests/mock_cluster/epochs.rs`. It fails without the fix.
