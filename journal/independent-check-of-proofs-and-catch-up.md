# Independent check of stored proofs and of catch-up under liars

A second reading of `36bc876`, `2f49c04`, `711a0af` and `1ab0189`, and a trial of `docs/stored-proofs.md` on a local cluster.

## Stored proofs

| Question | Result |
| --- | --- |
| Is a forged receipt accepted or renewed? | Not by a caller that has the checkpoint or the epoch proofs. A renewal takes the log's header and requires that it equals the receipt's. The second fault below was the one exception. |
| Can the signature be confused with another? | No other message has its key `attestlog/2/renewal`, and the digest covers the cluster and the epoch. A proof without its renewal has no certificate, which is valid only for the genesis. |
| Is a block signed that is not final? | No. A verifier signs a header at or below its published head, or one that hashes link to a boundary or to a current renewal. It must be ready. |
| Is the work bounded? | A query reads or hashes about 1,024 headers at most and checks one quorum, in one of a node's two slots of low priority. |
| Do the clients and the tools agree? | They share `StoredProof`. They differed on a proof of an unknown epoch: see the second fault. |

Three faults were found and fixed. Each has a test in `test_renewal.py` that fails on `2f49c04`.

1. `verify` told the holder of a stored submission reply to run `renew`, which called that reply invalid. It now renews every receipt of a reply.
2. `renew` ignored a document's own epoch proofs. With a backup from before the change as its source, it counted unconfirmed receipts as still valid, exited with 0 and removed
   their later epoch proofs. A valid linked receipt was then unconfirmed. A true receipt of a later epoch was called invalid. All are now unavailable, and unchanged.
3. A request for a renewal held one of the 256 slots for lookups while it waited for a quorum. With two of four verifiers paused and 306 such requests, a lookup got 429 after 4 s.
   Those requests now have their own slots.

Not changed, and from reading only:

- A client without a checkpoint gets its receipt back unchanged from a gateway that withholds epoch proofs.
- A node reads a `BoundaryLink` in the slots for recent reads, so a bulk renewal from a node's URL competes with lookups.
- The digest names the epoch by its number, as that of a vote does. A wiped verifier without a checkpoint that follows a second history counts as faulty here too.

`renew --output -` writes a file with that name.

### The six changed checks

| Check | As strict? |
| --- | --- |
| `test_stored_activations.py` | No: it dropped the audit's checkpoint. Restored, and `unconfirmed` must also exit with 1. |
| `complete_change` | No: it compared two outputs of one command. The checkpoint must now name the new epoch after a change of the verifiers, and otherwise be unchanged. |
| `test_membership.py` | No: `is unconfirmed` has three causes. It names the cause again. |
| `keys_sign_statements_only_within_their_epoch` | For the bounds, but it no longer had retired keys. It now runs with both successors, and compares the exact error. |
| `test_suite_epochs.py` | Stricter. The acceptance that it dropped is the behavior that was removed. |
| `test_security.py` | Yes. The gateway must answer 401, and a node has no such route. |

## Catch-up under liars

No path to a stale vote or answer was found. The chosen head has a verified certificate and is at or above `min_height` and the node's own head. A lower head only lengthens the replay,
because readiness still depends on the handshake's height. The node gives up its ledger before the delay of a repair begins. `711a0af` changes only counts in a table, which were not rerun.

One stall was fixed. A peer that never replied kept the turn from 1 s after its request, while each honest reply moved its sender's turn later. After a download of over a second, all silent peers
therefore came first for the id window, at 500 ms each if that is a single range. The scenarios have one chunk and cannot show this. In a unit test of `Requests` with 300 chunks, the first 10 of 31
peers were the 10 silent ones. The end of a download now charges each unanswered request like a slow reply, and they are the last 10. A failed download charges nothing, since a partition silences honest peers too.
The delay was not measured end to end: the scenario with 32 chunks did not finish within 250 s of real time.

Liars that serve chunks faster than the honest peers and are silent only afterwards can still get consecutive turns, because the secret order only breaks ties. This is from reading.

## The exemption of a wiped node's first copy

This concerns the commit "Do not count a wiped node's first copy of the log as excessive traffic". Both rules were metered in the same runs.

The old check was wrong for seed 26073350. Its peak is 8,054,134 bytes in a second, and 1,135,867 under the new rule. The only holder of the log must send it to three wiped nodes, within its serving limit.

The new rule is less strict, and repeated data does not always count. It exempts a block once for each sender, and again for each range of an id window. It exempts a chunk once for each sender and height,
and so every state sync of a node that never becomes ready. These are the most copies to one node that only the new rule exempts, in seeds 0 to 399:

| Data | Copies | Seed |
| --- | --- | --- |
| One block, from all senders | 5 | 326 |
| One block, from one sender | 3 | 153 |
| One chunk index, from all senders | 4 | 137 |

None of those seeds comes near the limit under either rule (1.9 MB). But hedged replay before readiness and loops of repairs are the amplification that the check should detect. A rule as strict as the old one would keep the
old condition for chunks, and exempt each height once for each recipient, in one set for replay and the id window.
