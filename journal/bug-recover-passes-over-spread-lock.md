# `recover` passed over a lock that then stopped the log

**Found by** the independent test of the operator's tools at fa96976b.

**Symptom.** The only surviving verifier had been behind, and held a lock without its block. `recover` succeeded on every other verifier, and no block followed.

**Cause.** `recover` adopted a lower certificate, but the holders sent their lock to the recovered verifiers, so every view had a base without a block.

**Fix.** It refuses if another node holds that lock, and names the holders and the steps that discard it, as it does for a finality certificate.
It first asks for the final heights again, because a log that has resumed finalizes the lock's block and then no longer serves it.

**Cost.** The operator must back up and restore each holder. A stopped holder counts too, because it may start before the log resumes.

**Test.** `lock_without_its_block_is_refused_if_another_node_would_spread_it` in `crates/cli/tests/recover.rs`. On real processes, the log resumed after the advised steps.
