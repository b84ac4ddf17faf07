# `RUST_LOG=trace` prints the API token

**Found by** the independent test of the guards at cf09303.

**How it showed.** `audit --url` printed a dump of each request, with its bearer token.

**Cause.** The HTTP library traces raw bytes.

**Fix.** A filter drops that library's trace records. A default directive would not do, because a more specific `RUST_LOG` overrides it.

**Cost.** Those dumps are not available.

**Test.** `tests/cases/guards/token_in_trace_log.py`.
