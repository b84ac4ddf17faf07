//! The HTTP server's certificate, which SIGHUP reloads.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use attestlog_config::HttpConfig;
use attestlog_config::files::read_secret;
use attestlog_types::health::{PROCESS_PROBLEMS, ProblemKind};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{self, ServerConfig};

use super::BindError;

#[derive(Clone)]
struct TlsFiles {
    certificate: PathBuf,
    private_key: PathBuf,
}

/// Returns the current acceptor, or `None` if `config` has no certificate.
pub(super) fn watch_certificate(
    config: &HttpConfig,
) -> Result<Option<watch::Receiver<TlsAcceptor>>, BindError> {
    let files = match (config.tls_certificate.clone(), config.tls_private_key.clone()) {
        (Some(certificate), Some(private_key)) => TlsFiles { certificate, private_key },
        (None, None) => return Ok(None),
        _ => return Err(BindError::IncompleteTlsConfig),
    };
    // Every later error quotes the path.
    if [&files.certificate, &files.private_key]
        .iter()
        .any(|path| path.to_string_lossy().contains("-----BEGIN"))
    {
        return Err(BindError::InlinePem);
    }
    // Subscribed first, so that no renewal after the first load is missed.
    let hangups = signal(SignalKind::hangup()).map_err(BindError::Signal)?;
    let (sender, receiver) = watch::channel(files.load_acceptor()?);
    tokio::spawn(files.reload_on_signal(hangups, sender));
    Ok(Some(receiver))
}

impl TlsFiles {
    async fn reload_on_signal(self, mut hangups: Signal, acceptors: watch::Sender<TlsAcceptor>) {
        while hangups.recv().await.is_some() {
            let files = self.clone();
            let Ok(result) = tokio::task::spawn_blocking(move || files.load_acceptor()).await else { return };
            let error = result.map(|acceptor| acceptors.send_replace(acceptor)).err();
            let problem = error.map(|error| format!("keeping the previous TLS certificate: {error}"));
            PROCESS_PROBLEMS.set_problem(ProblemKind::TlsCertificate, problem.clone());
            match problem {
                Some(problem) => tracing::error!("{problem}"),
                None => tracing::info!(path = %self.certificate.display(), "reloaded the TLS certificate"),
            }
        }
    }

    /// Fails unless the key belongs to the certificate.
    fn load_acceptor(&self) -> Result<TlsAcceptor, BindError> {
        let certificates = CertificateDer::pem_file_iter(&self.certificate)
            .and_then(Iterator::collect)
            .map_err(|error| convert_pem_error(&self.certificate, error))?;
        let key_text =
            read_secret(&self.private_key).map_err(|error| BindError::PrivateKey(format!("{error:#}")))?;
        let private_key = PrivateKeyDer::from_pem_slice(key_text.as_bytes())
            .map_err(|error| convert_pem_error(&self.private_key, error))?;
        let config = ServerConfig::builder_with_provider(attestlog_network::create_tls_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(certificates, private_key))
            .map_err(BindError::Tls)?;
        Ok(TlsAcceptor::from(Arc::new(config)))
    }
}

fn convert_pem_error(path: &Path, error: pem::Error) -> BindError {
    BindError::Pem { path: path.to_owned(), cause: attestlog_network::describe_pem_error(&error) }
}
