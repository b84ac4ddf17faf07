# A state sync joined two logs

**Found by** the independent tests of the core and of the operator's tools at cf09303. It includes K2 and K28, which had only been read from the code.

**Symptom.** A node kept blocks that a restore had replaced, or that retired keys had certified, and was far enough behind for a state sync. It became
`ready` and `history_safe`. The gateway then answered `committed` for a payment that the log lacks, and `expired` for one that it holds.

**Cause.** Storage, the id window, the backfill and the holdings identified blocks by height. Nothing compared the lowest fetched block's `parent_hash`
with the block below, and an import accepted any valid certificate.

**Fix.**

- During a state sync the node asks the verifiers for their hash at its final height. If a blocking set has another, it stops with `fork` before its
  checkpoint. A quorum makes that permanent. A fork that one peer causes stays in memory, or one stale observer could stop the cluster for good.
- Without an answer, `segments/unconfirmed` hides the blocks below the gap until a link, a blocking set or an accepted loss confirms them. The catalog
  does the hiding, so reads, holdings, archives and backups need no check of their own.
- Every import compares both of its ends with the stored blocks, and so does the sealer where a segment already has the height. Imported segments that
  mismatch are renamed and fetched again. An anchor below a lost range needs a blocking set, all holders or an accepted loss.
- A node that has seen a fork states no holdings and serves no catch-up request.

**Rejected.** Repairing such a node automatically would hide a real fork, and replay already stops it. Requiring a link to the head would hide
everything below a lost range. Polling with the existing `Blocks` request made a state sync download a whole block from every verifier.

**Cost.** One new peer message, which earlier releases drop, so a state sync among them takes up to 500 ms longer. Blocks that nobody can confirm stay
hidden until `accept-loss`. A liar that is the only holder below a lost range can still supply replaced blocks there;
refusing single holders left the last copy unreplicated. A node that has not yet noticed its fork still states its
holdings for that moment, and counts as one of the faulty third. Directories that an earlier release has joined are found only by `attestlog audit`.

**Tests.** `crates/catchup/tests/catch_up/replaced_log.rs`, and the cases `state_sync_hides_fork`, `restore_of_replaced_log_backup` and
`k28_retired_keys_blocks_kept`. The second restored its next verifier although the first had stopped, against its own description; it now ends there.
