# Recovery, backups and maintenance

## Recovery from any node's certificate

Back up, commit a payment, restore every node but the observer, and run `recover`: another payment took the position.
The docs said that a block survives if a reachable node holds its certificate, but nothing ever asked an observer. The
handshake goes to verifiers, sequencers push their certificates, and replay skipped observers.

| Option | Result |
| --- | --- |
| Only the protocol asks observers, at each start | Rejected. The handshake completes on a quorum of verifiers, so the observer's reply races with the first new block. |
| `recover` asks on the client port | Rejected. It needs a token, which `--last-view` was documented not to need, and queries that bypass `ready`. |
| `recover` joins the peer mesh with the stopped verifier's key | Chosen. Every role already answers `CertificatesRequest` and `BlockRequest` in any state. The view is now proven by a certificate too; before, a faulty node could report any. |
| Refuse while any node is unreachable | Rejected. Destroyed machines are the reason for the command. It names them, and reads the disks of local ones. |
| Observers push certificates on each connection | Rejected. After a recovery without it, a returning observer would stop the whole cluster with a fork. Only a recovered verifier asks, and only until its first new lock. |

Locks matter because a sequencer sends a receipt before the observer gets the finality certificate. They bring a hazard: an
observer holds a locked block in memory only, so its restart would leave a base that nobody has, and the log would stop
for good. `recover` therefore copies the unfinalized blocks into the verifier's journal. Storage used to drop blocks that do
not connect to its tip at start-up, and now drops only known rivals.

Fork detection compared hashes of the last 1,024 heights, so an observer far ahead of the recovered cluster noticed nothing.
Two finality certificates whose views and heights are ordered differently prove a fork at any distance.

## Pruning with a hole in the archive

Removing a segment raises the pruned height, which ends the backfill below it. So pruning waited for any hole, forever if
the peers had pruned it.

| Option | Result |
| --- | --- |
| Never wait | A node that is backfilling would leave holes that its peers could have filled. |
| Prune without raising the pruned height | The backfill would download the archived blocks again. |
| Wait until the backfill has failed twice, and a tenth of the retention has passed | Chosen. The disk grows by at most a tenth, and with 90 days an operator has 9 to react to the problem in the status. Heights that the archive holds already need no wait. |

A test with a full disk then showed two more stops. A failed sealing step returned before pruning ran, and pruning wrote the
manifest before it freed anything. Now every task runs whatever the others return, and a full disk reverses that order.

## Overlapping segments

`Catalog::contains` looked a segment up by its first height, which finds the overlapping predecessor. Callers took that as
"replaced meanwhile" and tried again, forever. Pruning and merging used the same check, and stopped on intact files.

## Backups

Checking the source for gaps is not enough, because its node can prune or repair during the copy. The check is repeated on
the copied files, and the copy starts again if the source's pruned height has moved.
