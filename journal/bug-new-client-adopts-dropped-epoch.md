# A new client adopted an epoch that a restore had dropped

**Found by** the independent test of [the fix for running gateways](bug-dropped-epoch-proof-stops-gateway.md).

**Symptom.** Beside an observer on its earlier disk, a starting gateway or tool stored the dropped epoch's proof and then refused everything. A new package called a dropped payment `committed`.

**Cause.** The proof is valid, and a new client has no head that contradicts it. Once adopted, it made the restored log's certificates look like lies.

**Fix.** Before a boundary older than 2 s is adopted, a `Reader` asks the verifiers, with the check that it already ran after failures. It refuses the proof if a third of the stake with keys
that the proof keeps contradicts it, or if a quorum's commit heights are below it. A package that gets the proof from a node asks its other servers for a contradicting certificate by such keys. A required checkpoint needs no check.

**Cost.** One connection to each verifier when a process learns an old epoch, and up to 2 s if over two thirds of the stake are silent. While the log is stopped, a package waits up to 1 s, once, for a silent server.

**Failed attempt.** A package first waited for every other server. Beside a silent one, a new client with a timeout of 2 s got no answer (`cli/tests/faulty_replies`). Now a recent certified head of the new
epoch ends the wait, and a server that has timed out in the last 2 s is not asked. That mark first lasted until the server's next success, so one timeout disabled the checks for good.

**What remains.** Without a verdict the proof is adopted, because a read with a minimum height must work while the verifiers are down. If the dropped change replaced most keys, the restore looks
like a second history by retired keys. A `Reader` then stops with `LogChanged` and stores nothing, and a package relies on its check of the node's head.

**Test.** `crates/client/tests/mock_cluster/restored_log.rs`, and `tests/cases/connectors/replaced_epoch_stops_new_clients.py`. The case depended on which node answered first.
It now runs `compare`, which asks every node for its epochs, and hides the observer's head from the package.
