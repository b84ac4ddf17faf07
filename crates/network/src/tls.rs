//! TLS 1.3 with raw Ed25519 public keys (RFC 7250): no certificates, no expiry, no resumption.
//!
//! The TLS layer proves that the remote end holds the private half of the key that it presented.
//! `handshake` then compares that key with the pinned one before it sends any application data.

use std::sync::Arc;

use attestlog_types::{PublicKey, SigningKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The DER bytes before the 32-byte key in an Ed25519 `SubjectPublicKeyInfo` (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER bytes before the 32-byte seed in an Ed25519 PKCS #8 key (RFC 8410, section 7).
const PRIVATE_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) fn create_acceptor(key: &SigningKey) -> Result<TlsAcceptor, Error> {
    let provider = create_node_provider();
    let resolver = AlwaysResolvesServerRawPublicKeys::new(convert_key(key, &provider)?);
    let verifier = Arc::new(RawKeyVerifier(provider.signature_verification_algorithms));
    let builder = ServerConfig::builder_with_provider(provider).with_protocol_versions(&[&TLS13])?;
    let mut config = builder.with_client_cert_verifier(verifier).with_cert_resolver(Arc::new(resolver));
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}

/// `key` is a node's key, or that of a client's token.
pub(crate) fn create_connector(key: &SigningKey) -> Result<TlsConnector, Error> {
    let provider = create_node_provider();
    let resolver = AlwaysResolvesClientRawPublicKeys::new(convert_key(key, &provider)?);
    let verifier = Arc::new(RawKeyVerifier(provider.signature_verification_algorithms));
    let builder = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier);
    let mut config = builder.with_client_cert_resolver(Arc::new(resolver));
    config.enable_sni = false;
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// Returns the key that the remote end proved to hold, if it presented one.
pub(crate) fn get_remote_key(connection: &CommonState) -> Option<PublicKey> {
    parse_public_key(connection.peer_certificates()?.first()?).ok()
}

/// Returns the provider for TLS with other programs, such as HTTPS. The binary links no other.
#[expect(deprecated, reason = "ring has no post-quantum key exchange, but it builds without CMake")]
pub fn create_tls_provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

fn create_node_provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let kx_groups = vec![ring::kx_group::X25519];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..Arc::unwrap_or_clone(create_tls_provider()) })
}

fn convert_key(key: &SigningKey, provider: &CryptoProvider) -> Result<Arc<CertifiedKey>, Error> {
    let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &key.get_seed()].concat());
    let public_key = [PUBLIC_KEY_PREFIX, &key.get_public_key().0].concat();
    let signer = provider.key_provider.load_private_key(private_key.into())?;
    Ok(Arc::new(CertifiedKey::new(vec![public_key.into()], signer)))
}

fn parse_public_key(encoded: &[u8]) -> Result<PublicKey, Error> {
    let bytes = encoded.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|bytes| bytes.try_into().ok());
    Ok(PublicKey(bytes.ok_or(CertificateError::BadEncoding)?))
}

/// Accepts any well-formed Ed25519 key whose handshake signature is valid.
#[derive(Debug)]
struct RawKeyVerifier(WebPkiSupportedAlgorithms);

/// The methods that `ServerCertVerifier` and `ClientCertVerifier` have in common.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message,
                &key.as_ref().into(),
                signature,
                &self.0,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _intermediates: &[CertificateDer],
        _server_name: &ServerName,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_public_key(key).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for RawKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _intermediates: &[CertificateDer],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_checks!();
}
