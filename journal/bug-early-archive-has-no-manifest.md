# An archive had no manifest until its node first pruned

- **Found by** the case `operator/archive_keeps_replaced_epoch_proof`, which failed once at a839dba3. It is a regression of e92d1ac6.
- **How it showed:** `recover` refused, because an archive "has segments but no manifest". That lasted for a tenth of `retention`.
- **Cause:** early archiving returned before the step that writes the manifest.
- **Fix:** it writes the manifest too, unless the archive has a gap. The cost is one more manifest write for each segment.
- **Test:** `archive_can_be_opened_before_the_first_segment_is_pruned` in `crates/storage/tests/storage/retention/last_copies.rs`.
