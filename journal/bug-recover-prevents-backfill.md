# `recover` after `restore` prevented the backfill (K6)

**Found by** a reading of the code; the independent test of the operator's tools at cf09303 reproduced it.

**Symptom.** A verifier with a retention of 90 days never fetched what its backup's source had pruned.

**Cause.** `recover` opened the store without the node's retention, and ended the condition `Restored` that the comparison needs.

**Fix.** It opens the store with the node's own settings.

**Tests.** `tests/cases/operator/k6_recover_prevents_backfill.py`.
