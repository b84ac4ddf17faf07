# One slow server stalled a follower

**Found by** the independent test of the clients at cf09303.

**How it showed.** A server that sent one valid block every 2 s kept a package's follower from entries that seven other servers held.

**Cause.** Any reply with a block counted as a success, so the follower kept its server. The Rust block stream likewise kept a node that answered just before each hedge.

**Fix.** If a reply's last block is over 2 s from the cluster's time, and its blocks span less than twice the time that it took, the next request goes to another server. A first rule by bytes a second still admitted a server below the peak rate. The block stream leaves a node after an old, small batch. A wrong clock only makes it rotate.

**Test.** `tests/cases/clients/slow_server_stalls_follower.py`.
