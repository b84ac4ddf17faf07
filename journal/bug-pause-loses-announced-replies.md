# A verifier that was paused during a replay waited for lost replies

**Found by** the independent test of [announced replies](bug-several-peers-send-one-block.md): after a pause of 6 s, payments resumed in up to 5.4 s.

**Symptom.** In one of three further rounds at fa96976b, the verifier's link was idle after the pause, and the first payment took 11.1 s.

**Cause.** A paused process stops reading, so its senders close their lanes after 3 s and lose the queued replies. The Control connections survive, so nothing cancelled the
announcements, and those that had waited in the socket even counted as new.

**Fix.** A gap of over 3 s between two steps cancels the announcements, and those of the next 400 ms are ignored.

**Cost.** A reply that has survived the pause may be requested twice.

**Tests.** `pause_that_closes_connections_ends_the_wait_for_announced_replies` in `crates/types/src/transfers.rs`, and `IS_PAUSED=1` in `stress/lost_announced_reply_blocks_replay`.
