# `recover` replaced archived blocks above the archive's manifest

**Found by** the second independent test of the operator's tools, after a crash or a full disk between a segment and the manifest.

**Cause.** `restore` and a local `recover` took the manifest's height for the archive's, and `recover` overwrote a running node's higher answer with it.

**Fix.** Both use the segment files.

**Test.** The case `recover_ignores_archive_above_manifest`.
