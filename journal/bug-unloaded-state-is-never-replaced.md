# A verifier that left its state unloaded never got another

**Found by** the simulator (seed 50025918 with `--latest-protocol`).

**Symptom.** After a restart, a verifier that the quorum needed voted for nothing, and the log stopped for good. The divergence in that seed was incidental.

**Cause.** At its start the verifier asked its peers for their heads. A liar showed a true finality certificate that no honest node had, far enough ahead for a state sync, so the state was not loaded.
Only the next certificate would have started that sync, and it needed this verifier's vote. Meanwhile every block failed for lack of a parent.

**Fix.** A core that starts without a state executes nothing, and starts a state sync when its handshake completes, unless the replay has started one. Any state from its own final height on will do.

**Rejected.** Passing the probe's certificate to the core: after a recovery the driver drops a doubtful peer's certificates, which a liar can provoke.
A state sync before the handshake: a verifier with a [replaced lock](bug-replaced-lock-passes-the-recovery.md) would reach the new log before that lock is exposed.

**Cost.** A liar can still cause one needless state sync for each restart.

**Tests.** `needed_verifier_gets_a_state_although_only_a_liar_has_the_certificate_of_the_probed_head` in `crates/simulator/tests/simulator/restart.rs`, and the seed.
