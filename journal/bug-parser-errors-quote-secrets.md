# Errors about a CA file or a TOML file quoted secrets

**Found by** reading the code for CA files, and by the new test for TOML files.

**How it showed.** A combined key and certificate file without line breaks put the key into the errors of `--ca-file`, `SSL_CERT_FILE`, `sslrootcert`, `bench`
and the packages. A token pasted into `tokens.toml` reached the servers' logs.

**Cause.** The PEM and TOML parsers quote the invalid line.

**Fix.** One function describes PEM errors without file contents. TOML errors mask runs of 12 or more hexadecimal digits that are not a number.

The test of this fix found a PEM key that was pasted into `gateway.toml`, and a token given to `token revoke` as its name. Runs of base64 are now masked too.

**Tests.** `guards/inline_tls_key_is_logged`, `tests/test_secrets.py`.
