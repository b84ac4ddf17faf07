# A second reading of epochs and the ledger

A model that wrote none of this code read the changes since 614968f for ways to lose data, pay twice, give a wrong answer, fork,
or let one party crash or stall the others. It ran only the tests named here, and measured nothing.

## Fixed

Each test failed before its fix.

| Severity | Where | Scenario | Fix and test |
| --- | --- | --- | --- |
| High | `EpochChain::check_anchor` | The exemption for the genesis header tested only `height == 0`. Retired keys of epoch 0 certify a header of height 0 with their own `entries_root`, or with a `skip_hash` to a forged header of any height and epoch. Clients and `verify` accept the receipt, **even with a checkpoint**. | 364d1a3 compares the whole header. `retired_keys_cannot_pass_a_header_off_as_the_genesis` |
| Medium | `FreshnessRounds::run_round` | The argument for a round needs two quorums of one committee, but the previous committee signs the boundary. Until an epoch's first block, a quorum of its verifiers can report less. A client that knows the epoch then reads a stale state, or reports that the log has become shorter. | f1c99a6 raises the bound to the boundary. `fresh_read_covers_the_boundary_that_the_new_verifiers_have_not_signed` |
| Medium | `Reader::read_observed_page` | It looked for the account in `debit` and `credit`. A capture or void has its accounts in the effect, so every honest page with one was refused, and that account's history of a pruned period could not be read. | 934021e uses `Entry::iter_accounts`, as the index does. `history_of_a_pruned_period_holds_captures_and_voids` |
| Medium | `PooledEnvelope::get_weight` | `activate_epoch` needs no permission and carries up to 512 KiB, but weighed 16 operations. Any signer could pool 8,192 of them, which is 4 GiB. With equal shares, 8 of them fill a block beside about 128 operations of each other client. | a994a9c counts 64 bytes of an attachment as one operation. `attachments_count_towards_the_capacity` |

All four lie where two features meet that were each tested alone: skip links and the genesis, fresh reads and a new committee,
observers' pages and holds, attachments and the pool. In the first, a field that the signer chooses stood in for an identity.

## Fixed afterwards

| Where | Scenario | Fix | Test |
| --- | --- | --- | --- |
| `Core::handle_final_blocks`, `adopt_certificate` | A peer with an ended epoch's keys made a node below the known boundary finalize a forged block. | Ranges are fetched from the boundary down and checked by hash. A boundary beyond the window of 4,096 blocks starts a state sync. | `retired_keys_cannot_finalize_a_block_below_a_known_boundary` failed before. `long_ended_epoch_is_replayed_only_within_the_window_below_its_boundary` covers both paths. |
| `AnchorSearch` | The same peer made a backfill store a forged block in a lost range. | An anchor is of the latest epoch, a boundary, or served by a blocking set of the latest committee. | `retired_keys_cannot_anchor_a_forged_block_in_a_lost_range` failed before. |
| `find_quorum_position` | The round over stopped nodes' disks had no lower bound at the boundary. | The bound is at least the boundary's end position. | `position_bound_covers_the_boundary_that_the_new_verifiers_have_not_signed` failed before. It uses no disks. |
| `check_readiness` | Any signer caused one signature check for each member with each `activate_epoch`. | Insufficient statements cost no check, valid ones are cached, and the first invalid one rejects the operation. | `rejected_activation_checks_at_most_one_signature_besides_new_valid_ones` counts the checks in the new cache, so it cannot run on the old code. |

Options that were rejected by reasoning, without a measurement:

- A state sync for every node below a known boundary. A node that trails by a few blocks can learn the proof first, and would download the state.
- Only boundaries as anchors. One lost block would keep all earlier blocks of its epoch from every new node.
- A limit on activations in a block. A hostile signer could use it up and delay the change.
- Stopping at the first invalid signature without a cache. Valid statements are public, so forging only the last one still costs every check.

A node that does not know yet that an epoch has ended still accepts its certificates, and keeps those that it accepted before the proof arrived.
No test covers a range of an ended epoch that the limit of 4 MiB truncates.

## Open

These come from reading, and none was reproduced.

| Severity | Where | Scenario | Why it is open |
| --- | --- | --- | --- |
| Medium | `Interpreter::apply_key`, `find_next_step` | With the capacity for keys or a signer's share full, a retry gets `capacity_exceeded` and binds no key. An earlier, pending attempt then commits. A backend that answers the rejection with a new key pays twice. | The result does not say which capacity is full. Retrying like an expired id would write up to 100 rejections a request while the ledger is at its limit. The right fix is a result code of its own that clients report as pending. `docs/payments.md` states the exception. |
| Low | `merge_pages` | One faulty observer can return `next_position = from_position + 1` for every page, so a pruned period is read one position at a time. It can also add entries that are not outcomes, which have no receipt. | No outcome is omitted or altered. |

## Read and found sound

| Area | What was checked |
| --- | --- |
| Boundary | Only the boundary's own `Commit` certificate opens an epoch. Each boundary's hash covers the one before. Views, digests and handover certificates are bound to their epoch. An ended epoch's certificate cannot raise a lock or stop a node that is past the boundary. A lock on a boundary ends no amnesia, and a handshake at one is repeated. The proof is synced before the first signature. |
| Epoch operations | Approvals cover the cluster id and `cancel_count`. Stake is counted by member, so a repeated signature adds none. A failed operation changes nothing, and a linked group reverts it. |
| Formats | Format 1 cannot follow format 2, or hold its kinds, fields, effects or header options. A lock certificate fails `check_finalizes`. |
| `expired` | A live client counts statements of its latest epoch only, and never adds the stakes of two epochs. |
| Keys | The key is checked before the ids, and stays bound when its group fails. Renewed ids keep a capture tied to its hold. The binary route recomputes the key in the token's namespace. |
| Import | A lease is a compare-and-set on the count of records, ids follow from the lease, and a row moves to a later lease only after a proven expiry or a requested retry. |
| Signatures | A table only confirms the exact equation with a canonical `s` and `R`, which ZIP-215 accepts too. Everything else goes to the cofactored library check. The limb bounds and the signed digits hold. |
| Decoders | Operations, runs, effects, headers, manifests and chunks bound their counts before they allocate. A chunk is checked against the manifest before it counts. The callers of `Committee::get_node` that were read check a peer's id first. |
| Gateway | The submission routes set the origin and the mask from the token, and check each kind's scope. The read routes have their extractors. |
| Scheduling, block tail | Permits and quotas are released on cancellation. The tail never removes its last block. |
| Bindings | The only `unsafe` is the export of JNI symbols, and handles are table keys. A child of `fork` starts its own runtime and leaves its parent's connections open. |

Not read: the storage migration from release 0.1.0, the key filter, the side tables' undo and pinned views, the peer mesh,
the `epoch` commands, the Java sources, and the simulator.
