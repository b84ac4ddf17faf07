# A backup held blocks above its printed height

- **Found by** the seeded test of operator sequences in CI, at ba072926. It passed on most runs.
- **How it showed:** `backup` printed height 1640, and the cluster that was restored from it continued from 1642.
- **Cause:** the copy took whole segments. One that the running node sealed or merged after the source was opened reached above
  the backup's height. `restore` includes segments above the manifest, which an archive needs. The extra blocks were final, but
  `audit` had not checked them, and an epoch boundary among them would have had no proof in the backup.
- **Fix:** the copy rewrites such a segment, so that it ends at the backup's height.
- **Cost:** in that race, one segment is written twice.
- **Wrong guesses:** an archive that was copied later than the backup, and a process that survived the kill.
- **Test:** `backup_restores_its_printed_height_when_the_node_seals_at_any_point_of_it` in `crates/storage/tests/storage/backup.rs`.
