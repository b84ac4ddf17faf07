//! The certificate authorities that the tools trust, for HTTPS and for PostgreSQL.

use std::path::Path;

use anyhow::{Result, ensure};
use attestlog_network::{describe_pem_error, read_certificates};
use rustls::pki_types::CertificateDer;
use rustls_native_certs::ErrorKind;

use crate::connection::get_variable;

pub fn has_custom_roots() -> bool {
    get_variable("SSL_CERT_FILE").or(get_variable("SSL_CERT_DIR")).is_some()
}

/// Returns every certificate in the PEM file `path`. Without a path, returns the system's authorities,
/// which `SSL_CERT_FILE` and `SSL_CERT_DIR` override.
pub fn load_certificates(path: Option<&Path>) -> Result<Vec<CertificateDer<'static>>> {
    let Some(path) = path else {
        let loaded = rustls_native_certs::load_native_certs();
        let describe_error = |error: &rustls_native_certs::Error| match &error.kind {
            ErrorKind::Pem(cause) => format!("; {}: {}", error.context, describe_pem_error(cause)),
            _ => format!("; {error}"),
        };
        let causes: String = loaded.errors.iter().map(describe_error).collect();
        ensure!(!loaded.certs.is_empty(), "the system's trust store holds no certificate{causes}");
        return Ok(loaded.certs);
    };
    read_certificates(path).map_err(anyhow::Error::msg)
}
