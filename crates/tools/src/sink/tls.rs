//! libpq's `sslmode`, `sslrootcert`, `sslcert` and `sslkey`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use attestlog_config::files::read_secret;
use attestlog_network::create_tls_provider;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::connection_string::Parameters;
use super::settings::find_home_file;
use crate::connection::get_variable;
use crate::trust_store::{has_custom_roots, load_certificates};

/// As in libpq, a Unix socket uses no TLS, and naming authorities turns verification on in every mode.
/// `must_verify` turns it on without them.
pub fn configure_tls(
    parameters: &Parameters,
    is_socket: bool,
    must_verify: bool,
) -> Result<(SslMode, MakeRustlsConnect)> {
    let find_file =
        |name, default| parameters.get_value(name).map(PathBuf::from).or_else(|| find_home_file(default));
    let uses_system_roots = parameters.get_value("sslrootcert") == Some("system");
    let mode =
        parameters.get_value("sslmode").unwrap_or(if uses_system_roots { "verify-full" } else { "prefer" });
    ensure!(!uses_system_roots || mode == "verify-full", "sslrootcert=system needs sslmode=verify-full");
    let ssl_mode = match mode {
        "disable" => SslMode::Disable,
        "allow" | "prefer" => SslMode::Prefer,
        "require" | "verify-ca" | "verify-full" => SslMode::Require,
        _ => bail!("sslmode must be disable, allow, prefer, require, verify-ca or verify-full"),
    };
    let is_disabled = is_socket || ssl_mode == SslMode::Disable;
    let root_path = find_file("sslrootcert", ".postgresql/root.crt").filter(|_| !uses_system_roots);
    let is_verified = must_verify
        || root_path.is_some()
        || (has_custom_roots() && mode == "require")
        || mode.starts_with("verify-");
    if let Some(path) = find_home_file(".postgresql/root.crl").filter(|_| root_path.is_some() && !is_disabled)
    {
        bail!("{} exists, and the sink does not support revocation lists", path.display());
    }
    let versions = match get_variable("PGSSLMINPROTOCOLVERSION") {
        Some(version) if version.eq_ignore_ascii_case("TLSv1.3") => &[&rustls::version::TLS13],
        _ => rustls::DEFAULT_VERSIONS,
    };
    let provider = create_tls_provider();
    let verifier = Verifier {
        roots: (is_verified && !is_disabled).then(|| load_certificates(root_path.as_deref())).transpose()?,
        // A public authority certifies anyone, so without the name its signature would prove nothing.
        checks_name: mode == "verify-full" || root_path.is_none(),
        algorithms: provider.signature_verification_algorithms,
    };
    let builder = (ClientConfig::builder_with_provider(provider).with_protocol_versions(versions)?)
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier));
    let mut config = match find_file("sslcert", ".postgresql/postgresql.crt").filter(|_| !is_disabled) {
        Some(certificate_path) => {
            let key_path =
                find_file("sslkey", ".postgresql/postgresql.key").context("sslcert needs sslkey")?;
            let key = PrivateKeyDer::from_pem_slice(read_secret(&key_path)?.as_bytes()).ok();
            let key = key.with_context(|| format!("{} holds no unencrypted PEM key", key_path.display()))?;
            builder.with_client_auth_cert(load_certificates(Some(&certificate_path))?, key)?
        }
        None => builder.with_no_client_auth(),
    };
    config.alpn_protocols = vec![b"postgresql".into()];
    Ok((if is_disabled { SslMode::Disable } else { ssl_mode }, MakeRustlsConnect::new(config)))
}

#[derive(Debug)]
struct Verifier {
    /// `None` accepts any certificate.
    roots: Option<Vec<CertificateDer<'static>>>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(roots) = &self.roots else { return Ok(ServerCertVerified::assertion()) };
        let (parsed, mut store) = (ParsedCertificate::try_from(certificate)?, RootCertStore::empty());
        store.add_parsable_certificates(roots.iter().cloned());
        match verify_server_cert_signed_by_trust_anchor(
            &parsed,
            &store,
            intermediates,
            now,
            self.algorithms.all,
        ) {
            // `openssl req -x509` marks a self-signed server certificate as an authority, which rustls refuses
            // after it has checked the dates. Here the user trusts exactly these bytes.
            Err(Error::InvalidCertificate(CertificateError::Other(_))) if roots.contains(certificate) => {}
            Err(Error::InvalidCertificate(
                cause @ (CertificateError::UnknownIssuer | CertificateError::Other(_)),
            )) => {
                return Err(Error::General(format!(
                    "the server's certificate is not trusted ({cause}); pass its authority as sslrootcert"
                )));
            }
            result => result?,
        }
        if self.checks_name {
            verify_server_name(&parsed, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
