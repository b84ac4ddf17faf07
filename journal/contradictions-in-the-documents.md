# Documents that contradicted each other or the code

**Found by** the list of promises at cf09303. The ids are that list's.

| Id | Contradiction | Outcome |
| --- | --- | --- |
| L25 | One faulty sequencer costs under 1 s and 1.5 times p99, but real machines measured more. | **Open.** The bounds hold only in the simulator, and the README lists the miss. |
| L27 | Operations are sent in order, but reach the log in any. | An import waits for each envelope, so its promise holds. The clients' and the HTTP pages now say that unlinked operations can be reordered. |
| L31 | A gateway keeps nothing on disk. | It stores epoch proofs, and both pages say so. |
| L32 | A complete history needs an honest observer, or none. | Only a period that the verifiers have pruned needs one. The guide says so. |
| L33 | No token is sent to a node. | `--url` sends a read token. The packages send `node_token` as it is, which the page on security separates from the client port. |
| L34 | Reads no longer delay payments. | **Open.** Two loads exceed the limit, and are expected to fail at full scale. |

A script compared every option, identifier, test path and link in `docs/` with the code, and each changed constant with its page. The pages on operations, clients,
security, imports, reads, time, health, the network and testing were also read. That corrected the queue of statements, a cut-off's exactness for old ids,
and a link to the upgrade from 0.1.0. The pages on the protocol, storage, catch-up, the ledger and the formats had only the script's check.
