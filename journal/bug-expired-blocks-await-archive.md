# Expired blocks that awaited archiving counted as safe

**Found by** the second independent test of the operator's tools.

**Symptom.** The only archive lagged behind the verifiers' pruning. Every node was `history_safe`, and a wipe of the archiving node lost the blocks between.

**Cause.** A keeper counted only for its unexpired heights, so nobody looked for a second copy of the expired ones.

**Fix.** A node with an archive counts as a keeper of every block in its log.

**Cost.** With one archive and equal retentions, `history_at_risk` shows while the archive trails the verifiers' pruning.

**Tests.** The case `expired_unarchived_blocks_count_as_safe`, and `crates/catchup/tests/catch_up/history_gate.rs`.
