# The replaced times came from one clock and from any peer

**Found by** the test of the fix for hidden history, by reading that fix, and by the independent test of the core at ba072926 (the fast clock).

**Symptom.** After a repeated `recover`, or one on a machine with a fast clock, an observer hid its intact log for good, and its status advised emptying it. An intact
archive was refused. After a `recover` with a slow clock or by 0.2.0, replaced blocks could be confirmed. One lying member could make every node store false times,
which hid blocks and suspended pruning. A returning node's copies counted until it learned of its fork.

**Cause.** `recover` guessed the range from its machine's clock, and every node stored whatever one peer stated. Nothing compared it with the log.

**Fix.** The range is now always a pause between two consecutive blocks of the log, so it cannot hold a kept block. `recover` records two instants: just after its
base, and now. A node that holds the blocks around an instant stores that pause. A node stores a peer's range only if its own log shows it, or a blocking set states it.
Before pruning blocks of protocol version 2, a node records their pauses of over 1 s, which covers 0.2.0. Any block of a hidden or archived range counts, not only
the last, because the new log's clocks may be behind that one. A statement whose final block lies in a pause claims no copies.

**Rejected.** A proof with each stated range would add a certificate to each, and expire with the epoch's keys. Ignoring a lone statement would confirm replaced blocks
when only one observer has kept its disk since the recovery.

**Cost.** Pruning reads the headers of version 2 once. Beyond 256 pauses the shortest are dropped.

**A regression, and its fix.** If only nodes with less than a third of the stake knew of a recovery, and those stopped, a quorum's silence about it confirmed a returning disk.
A quorum lacks a recovery's times in two cases: release 0.2.0 ran it, or they lost their disks afterwards, which takes a later recovery. So a block of protocol version 2, or one
that any known recovery follows, is now confirmed without a hash only while every member answers. Such blocks stay hidden while a member is down, until it returns or is removed.
Always requiring every member would hide an observer's history after each long outage in a cluster that was never recovered. Storing a lone statement would let a liar hide it for good.

**Still open.** Each has a test that is expected to fail.

- A lone statement keeps blocks below a gap hidden while its node runs. The status names that node.
- If every node that knew of a recovery has lost its disk or left, a returning disk can be confirmed. While the last such node is stopped, an archive of the replaced log
  that no hash links is stated again. A proof of two consecutive headers with each range would let the others store it, but needs a new message.
- Release 0.2.0 has also pruned the blocks around its recovery. `accept-loss` of the gap then confirms that log's blocks, and its archive below a hole counts.
- The recovered cluster's time is behind even the first replaced block, or the returning node has pruned its blocks in the pause.
  Storing the hash of the first new block with each pause is left to try.

**Tests.** `crates/storage/tests/storage/retention/replaced_times.rs`, `crates/catchup/tests/catch_up/replaced_log.rs`. The testers' scripts for a repeated `recover` and a fast clock pass too.
