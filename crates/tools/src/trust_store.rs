//! The certificate authorities that the tools trust, for HTTPS and for PostgreSQL.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::connection::get_variable;

pub fn has_custom_roots() -> bool {
    get_variable("SSL_CERT_FILE").or(get_variable("SSL_CERT_DIR")).is_some()
}

/// Returns every certificate in the PEM file `path`. Without a path, returns the system's authorities,
/// which `SSL_CERT_FILE` and `SSL_CERT_DIR` override.
pub fn load_certificates(path: Option<&Path>) -> Result<Vec<CertificateDer<'static>>> {
    let Some(path) = path else {
        let loaded = rustls_native_certs::load_native_certs();
        let causes: String = loaded.errors.iter().map(|error| format!("; {error}")).collect();
        ensure!(!loaded.certs.is_empty(), "the system's trust store holds no certificate{causes}");
        return Ok(loaded.certs);
    };
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read the certificates in {}", path.display()))?;
    ensure!(!certificates.is_empty(), "{} holds no PEM certificate", path.display());
    Ok(certificates)
}
