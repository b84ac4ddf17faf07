# Liars use up the attempts of a block stream or a read by time

**Found by** tracing an intermittent failure of `block_stream_has_no_gaps_whatever_nodes_serve`, 9 in 643 runs at 766eaa6f.

**Symptom:** `BlockStream::read_batch` returned a liar's `InvalidReply` although honest nodes held the blocks. `read_finality` by time could too. No false data was returned.

**Cause:** Both reads learn that a reply is false only after they have accepted it. They demote its node and try again, once for each node. If the honest nodes
are demoted too, as after a lost connection, the choice among the demoted nodes ignores who has just lied, and can fall on a liar in every attempt.

**Fix:** After an invalid reply, the stream checks the bodies of its next batch before it accepts it, so that one attempt goes on to every node. The read by time
refuses the nodes that it has disproved.

**Cost:** That one batch is decoded twice, once on the runtime's thread.

**Tests:** The two `*_reaches_demoted_honest_nodes_*` in `crates/client/tests/mock_cluster/reads.rs`. Both fail without the fix.
