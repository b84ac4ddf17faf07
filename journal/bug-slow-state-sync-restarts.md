# A state sync on a slow link restarted repeatedly

**Found by** runs of the fix for [announced replies](bug-several-peers-send-one-block.md): at 4 Mbit/s, two of five had not finished after 50 s.

**Symptom.** One of three runs at fa96976b received 45 MB for about 6 MB of data, and had not finished after 90 s.

**Cause.** An announcement counted for 10 s, and any closed connection cancelled it, but a reply of 2 MB that shares such a link takes longer. Its request was then repeated every
second, and timed out while the reply was arriving. The next attempt's heads queued behind all those copies. A peer with less than a third of the stake, or of release 0.2.0, always timed out after 10 s.

**Fix.** The network reports that a part of a large frame has arrived. For 2 s after that, the peer's announcements last, and its requests are not repeated and time out only after 60 s.
Hedges to other peers still depend on a blocking set, so a liar that trickles bytes delays none.

**Cost.** Such a liar holds its own requests for 60 s, which delays the conclusion that no peer has a block. A request that is lost while its peer sends other replies is repeated 1 s later.

**What remains.** Hedges still fetch the same blocks from several peers, and a state that few peers offer is still replaced after 1.5 s, then 3 s, and so on. The simulator has no partial frames.

**Tests.** `request_is_not_repeated_and_does_not_time_out_while_its_peer_is_sending` and the next test in `crates/catchup/src/requests.rs`, and
`parts_of_a_large_frame_are_reported_once_for_its_peer_and_lane` in `crates/network/tests/peer_mesh.rs`.
