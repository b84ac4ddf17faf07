# `cluster up` gave a narrowed token every scope

**Found by** the independent test of the operator's tools at cf09303.

**Symptom.** A new token with four scopes gained the others.

**Cause.** The upgrade from 0.1.0 recognized that release's token by its scopes alone.

**Fix.** It also requires that release's record, which has no public key.

**Tests.** `tests/cases/operator/cluster_up_widens_token.py`.
