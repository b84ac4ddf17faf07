# Damaged memory in the remembered ids, the key filter or an index

**Found by** reading (K20, K44). At first not changed: each effect is that of one faulty node, which the protocol tolerates. The code was read for this.
The ids and the keys have had checksums since; see [key-filter.md](key-filter.md#checksums).

| Damage | Effect on that node | Why it goes no further |
| --- | --- | --- |
| An id or a key is missed in execution | Its results differ from the header's, or it builds a block that pays again. | `entries_root` covers every result, and a lock needs a quorum that reproduced it. Finality makes the node sync its state. |
| An id is missed in a lookup | It signs an absence. | A gateway or client answers `expired` only for the absences of a blocking set (`reader/lookup.rs`). A node's own API never answers `expired`, and its reply is documented as its claim. |
| An id is missed in the admission of an envelope | It proposes or relays an envelope without a new id. | Verifiers refuse the block, which costs a term. |
| An index cell makes execution panic | The process aborts before it signs (`abort_on_panic`). | Indexes are never stored, so the restart rebuilds them from verified records. |

A false `expired` needs damaged and lying verifiers with a third of the stake together, and a second payment needs a quorum of them. Each node hashes ids with a secret key of its own, so one bad address hits different ids.
A checksum on these tables would cost every transfer, and would still leave every other byte of the process unchecked.
