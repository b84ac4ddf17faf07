# A node on a full disk could not start to prune

**Found by** the independent test of storage at cf09303. Setting `retention` is the documented remedy, and every start then failed.

**Cause.** A start needs a spare journal file before the pruner runs.

**Fix.** After that error, the store is opened again and prunes before it writes the journal. A reserve file would not have helped the disks that are full already.

**Cost.** Such a start archives without waiting for [the log to grow](bug-replaced-disk-fills-archive.md).

**Tests.** The case `full_disk_prevents_start_with_retention`, and `start_on_a_full_disk_prunes_first`.

**Open.** The start still fails if pruning frees less than one journal file, 16 MiB. `start_on_a_full_disk_needs_no_whole_journal_file` is expected to fail.
Starting with a shorter file was rejected after reading the code: the writer extends that file, and the node stops again once the spare file's zeros or a new segment have taken the rest.
