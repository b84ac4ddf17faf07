# A missing newest journal file leaves the disk intact

**Found by** the independent test of storage at cf09303.

**How it showed.** The newest file was deleted before the next sealing. The verifier started as `Intact` without its votes for 86 to 202 blocks.

**Cause.** Only the manifest names the newest durable file, and it was not written when nothing else had changed.

**Fix.** The [watermark](bug-old-disk-forks-the-log.md) is synced before any vote of a new file leaves. It also exposes the truncation of a file that was not pre-zeroed.
Maintenance now writes the manifest after each change of file, for `audit` and `backup`, which read only the data directory.
The manifest alone would leave a window, because another thread writes it.

**Cost.** One manifest write for each journal file.

**Tests.** `tests/cases/storage/missing_newest_journal_file_is_intact.py` and `loss_of_any_journal_file_with_the_last_vote_is_damage`.
