# `--url --ca-file` refused a self-signed certificate

**Found by** the independent test of the guards at cf09303.

**How it showed.** The certificate of a plain `openssl req -x509` failed with `CaUsedAsEndEntity`.

**Cause.** The commands and `bench` used stock verifiers, and only the packages had the one that accepts such a certificate.

**Fix.** All three share that verifier.

**Cost.** `ureq` takes no verifier, so the commands have their own TLS connector for it.

**Tests.** `guards/url_refuses_self_signed_ca_file`.
