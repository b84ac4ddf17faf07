//! PEM certificates, and the TLS settings of every HTTPS client.

use std::path::Path;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};

use crate::create_tls_provider;

/// Use it instead of the parser's own messages. Those quote lines of the file, which can hold a private key.
pub fn describe_pem_error(error: &pem::Error) -> String {
    match error {
        pem::Error::Io(error) => error.to_string(),
        pem::Error::NoItemsFound => "it has no section of the expected type".to_owned(),
        _ => "a section is malformed; its BEGIN and END markers each need their own line".to_owned(),
    }
}

/// Returns every certificate in the PEM file `path`, and at least one.
pub fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, String> {
    let certificates: Vec<_> =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(|error| {
            format!("cannot read the certificates in {}: {}", path.display(), describe_pem_error(&error))
        })?;
    if certificates.is_empty() {
        return Err(format!("{} holds no PEM certificate", path.display()));
    }
    Ok(certificates)
}

/// Trusts `roots` and `certificates`. Returns `None` if they hold no valid authority.
pub fn create_https_config(
    mut roots: RootCertStore,
    certificates: Vec<CertificateDer<'static>>,
) -> Option<ClientConfig> {
    roots.add_parsable_certificates(certificates.iter().cloned());
    let chain_verifier =
        WebPkiServerVerifier::builder_with_provider(roots.into(), create_tls_provider()).build().ok()?;
    let builder = ClientConfig::builder_with_provider(create_tls_provider())
        .with_safe_default_protocol_versions()
        .expect("the provider supports TLS 1.3");
    let verifier = Arc::new(SelfSignedVerifier { chain_verifier, certificates });
    Some(builder.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth())
}

/// Like OpenSSL, also accepts a server whose own certificate is trusted and is marked as an authority, as those of
/// `openssl req -x509` are.
#[derive(Debug)]
struct SelfSignedVerifier {
    chain_verifier: Arc<WebPkiServerVerifier>,
    certificates: Vec<CertificateDer<'static>>,
}

impl ServerCertVerifier for SelfSignedVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        match self.chain_verifier.verify_server_cert(certificate, intermediates, name, ocsp_response, now) {
            // That mark is reported as `Other`, after the validity period has been checked.
            Err(rustls::Error::InvalidCertificate(CertificateError::Other(_)))
                if self.certificates.iter().any(|trusted| trusted == certificate) =>
            {
                verify_server_name(&certificate.try_into()?, name).map(|()| ServerCertVerified::assertion())
            }
            result => result,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.chain_verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.chain_verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chain_verifier.supported_verify_schemes()
    }
}
