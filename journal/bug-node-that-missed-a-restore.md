# New clients read from a node that had missed a restore

**Found by** the third independent test of the clients, with an honest observer that kept running on the replaced log and reached no peer.

**How it showed.** A new feed, `cutoff`, `/v1/log` and a package's lookup returned the dropped payment, `audit` called the log invalid, and a keyed retry was a `conflict`.
If the replaced log was longer, every new gateway stopped with `log_changed`.

**Cause.** A replaced block's certificate stays valid, and an old block conflicts with no known header. Any conflict counted as a restore of the reader's own log.

**Fix.** Before a node's first old proof counts, its head is checked. If that is stale and a third of the stake contradicts it, the node is refused until it restarts. A package asks its
other servers for a newer certified block instead. A conflicting header that is the older one fails only its reply, and the verifiers then decide whether the known one was replaced.

**Cost.** One query for each connection, or for each node URL of a package every 5 s while it reads old blocks. Up to 1 s more while the log is stopped and most verifiers are silent.

**What remained.** A node that lies about its head, and a log without a new block: [bug-liar-serves-replaced-blocks.md](bug-liar-serves-replaced-blocks.md).

**Failed attempt.** A package first checked gateways too. Their status is slow while the log is stopped, so calls with a short timeout got no answer (`cli/tests/faulty_replies`).

**Test.** `crates/client/tests/mock_cluster/restored_log.rs`, and the cases that use `tests/cases/connectors/isolated_observer_support.py`.
