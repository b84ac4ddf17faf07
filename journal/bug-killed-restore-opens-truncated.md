# A node started from a part of a killed restore

**Found by** the independent test of the operator's tools at cf09303.

**Symptom.** The cluster resumed at height 43 of the backup's 45, and replaced a payment.

**Cause.** The copy relied on its missing manifest, but a node rebuilds a missing manifest.

**Fix.** The manifest is written first, as `manifest.incomplete`, and renamed last. A node refuses such a directory, and a repeated `restore` or `backup` replaces it. A separate marker would have needed a rule for the state in which both files exist.

**Tests.** `tests/cases/operator/killed_restore_opens_truncated.py`, `node_never_starts_from_a_part_of_an_interrupted_restore_and_a_second_restore_completes_it`.
