# `renew --output -` wrote a file named `-`

**Found by:** an earlier independent check (K68).

**Cause:** Only the input treated `-` specially.

**Fix:** It is refused, because standard output has the report.

**Test:** `tests/cases/connectors/k68_renew_output_dash.py`.
It fails without the check.
