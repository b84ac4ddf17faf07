//! Opens connections: TLS, and proxies as in curl, except that none ever sees a token.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use attestlog_network::{
    ConnectError, connect_socket, create_https_config, create_tls_provider, read_certificates,
};
use hyper::Uri;
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, ServiceExt, service_fn};

use super::ClientError;

/// A request's own timeout usually ends an attempt first.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
const DEFAULT_PROXY_PORT: u16 = 1080;
const LOOPBACK_HOSTS: &str = "localhost,127.0.0.0/8,::1";

pub type TcpConnector = BoxCloneSyncService<Uri, TokioIo<TcpStream>, ConnectError>;
pub(super) type Connector =
    HttpsConnector<BoxCloneSyncService<Uri, MaybeHttpsStream<TokioIo<TcpStream>>, BoxError>>;

/// What happens to a URL that the proxy variables cover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ProxyRule {
    /// A loopback or `http` URL is reached directly.
    #[default]
    Lenient,
    /// Only a loopback `http` URL is. Any other `http` URL is an error.
    Strict,
}

/// The certificate authorities that `https` servers are checked against.
#[derive(Clone, Debug, Default)]
pub enum Authorities {
    /// Those of the system, which `SSL_CERT_FILE` and `SSL_CERT_DIR` override.
    #[default]
    System,
    PemFile(PathBuf),
    /// Each is in DER.
    Certificates(Vec<Vec<u8>>),
}

impl Authorities {
    fn load_certificates(&self) -> Result<Vec<CertificateDer<'static>>, String> {
        match self {
            Self::System => Ok(rustls_native_certs::load_native_certs().certs),
            Self::PemFile(path) => read_certificates(path),
            Self::Certificates(list) => Ok(list.iter().cloned().map(CertificateDer::from).collect()),
        }
    }
}

/// Loads `authorities` only if one of `urls` needs them.
pub(super) fn create_tls_config<'a>(
    authorities: &Authorities,
    mut urls: impl Iterator<Item = &'a String>,
) -> Result<Arc<ClientConfig>, ClientError> {
    let roots = RootCertStore::empty();
    if !urls.any(|url| url.trim().to_ascii_lowercase().starts_with("https")) {
        let builder = ClientConfig::builder_with_provider(create_tls_provider())
            .with_safe_default_protocol_versions()
            .expect("the provider supports TLS 1.3");
        return Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()));
    }
    let config = create_https_config(roots, authorities.load_certificates().map_err(ClientError::Invalid)?);
    config.map(Arc::new).ok_or_else(|| {
        ClientError::Invalid("an https URL needs a certificate authority, and none was found".into())
    })
}

/// hyper's `HttpConnector` tries a name's addresses of one family in sequence, so a silent one would use up a request's time.
pub fn create_tcp_connector() -> TcpConnector {
    BoxCloneSyncService::new(service_fn(|uri: Uri| async move {
        let default_port = if uri.scheme_str() == Some("https") { 443 } else { 80 };
        let address =
            format!("{}:{}", uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(default_port));
        let stream = connect_socket(&address, CONNECT_TIMEOUT).await?;
        stream.set_nodelay(true)?;
        Ok(TokioIo::new(stream))
    }))
}

pub(super) fn create_connector(
    uri: &Uri,
    tls_config: &Arc<ClientConfig>,
    rule: ProxyRule,
) -> Result<Connector, ClientError> {
    let tcp = create_tcp_connector();
    let transport = match select_proxy(uri, rule, |name| std::env::var(name).ok())? {
        None => BoxCloneSyncService::new(tcp.map_response(MaybeHttpsStream::Http).map_err(BoxError::from)),
        Some((proxy_uri, intercept)) => {
            let mut tunnel = Tunnel::new(proxy_uri, HttpsConnector::from((tcp, tls_config.clone())));
            if let Some(credentials) = intercept.basic_auth() {
                tunnel = tunnel.with_auth(credentials.clone());
            }
            BoxCloneSyncService::new(tunnel.map_err(BoxError::from))
        }
    };
    Ok((transport, tls_config.clone()).into())
}

/// Only an `https` URL uses a proxy, through a CONNECT tunnel. The errors quote no setting, which may hold a password.
fn select_proxy(
    uri: &Uri,
    rule: ProxyRule,
    get_variable: impl Fn(&str) -> Option<String>,
) -> Result<Option<(Uri, Intercept)>, ClientError> {
    let find_variable = |names: &[&'static str]| {
        names.iter().find_map(|name| Some((*name, get_variable(name).filter(|value| !value.is_empty())?)))
    };
    let is_encrypted = uri.scheme_str() == Some("https");
    // curl ignores HTTP_PROXY in upper case, which a request header can set in a CGI program.
    let names: &[_] = match (is_encrypted, rule) {
        (true, _) => &["https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"],
        (false, ProxyRule::Strict) => &["http_proxy", "all_proxy", "ALL_PROXY"],
        (false, ProxyRule::Lenient) => &[],
    };
    let Some((name, setting)) = find_variable(names) else { return Ok(None) };
    let mut exclusions = find_variable(&["no_proxy", "NO_PROXY"]).unwrap_or_default().1.replace(' ', ",");
    if !is_encrypted || rule == ProxyRule::Lenient {
        exclusions = format!("{LOOPBACK_HOSTS},{exclusions}");
    }
    let intercept_with =
        |proxy: String| Matcher::builder().all(proxy).no(&exclusions).build_lossy().intercept(uri);
    let host = uri.host().unwrap_or_default();
    // An invalid setting matters only for a URL that would use it.
    if intercept_with("http://proxy".into()).is_none() {
        return Ok(None);
    } else if !is_encrypted {
        return Err(ClientError::Invalid(format!(
            "the proxy in {name} would see the API token in clear; use an https URL, or add {host} to no_proxy"
        )));
    }
    let intercept =
        intercept_with(if setting.contains("://") { setting } else { format!("http://{setting}") });
    let proxy = intercept.and_then(|intercept| {
        let scheme = intercept.uri().scheme_str().filter(|scheme| ["http", "https"].contains(scheme))?;
        let port =
            intercept.uri().port_u16().unwrap_or(if scheme == "https" { 443 } else { DEFAULT_PROXY_PORT });
        Some((format!("{scheme}://{}:{port}", intercept.uri().host()?).parse().ok()?, intercept))
    });
    proxy.map(Some).ok_or_else(|| {
        ClientError::Invalid(format!("{name} must be http[s]://HOST:PORT, or no_proxy must list {host}"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `variables` are `NAME=VALUE` pairs, separated by semicolons.
    fn select_authority(url: &str, rule: ProxyRule, variables: &str) -> Result<Option<String>, String> {
        let get_variable = |name: &str| {
            variables.split(';').find_map(|pair| Some(pair.strip_prefix(name)?.strip_prefix('=')?.into()))
        };
        let proxy =
            select_proxy(&url.parse().unwrap(), rule, get_variable).map_err(|error| error.to_string())?;
        Ok(proxy.map(|(uri, _)| uri.authority().unwrap().to_string()))
    }

    #[test]
    fn both_rules_select_the_proxy_as_curl_does() {
        for (url, variables, expected) in [
            ("https://a.test", "HTTPS_PROXY=http://upper;https_proxy=lower:3128", Some("lower:3128")),
            ("https://a.test", "https_proxy=;ALL_PROXY=https://all", Some("all:443")),
            ("https://gateway.test", "all_proxy=user:secret@all;no_proxy=way.test", Some("all:1080")),
            ("https://gateway.test", "https_proxy=proxy;NO_PROXY=example.test, .test", None),
            ("https://192.0.2.7", "https_proxy=proxy;no_proxy=192.0.2.0/24", None),
            ("https://a.test", "https_proxy=socks5://proxy;no_proxy=*", None),
            ("https://a.test", "http_proxy=proxy", None),
            ("http://a.test", "HTTPS_PROXY=proxy;HTTP_PROXY=proxy", None),
            ("http://[::1]:80", "ALL_PROXY=proxy", None),
        ] {
            for rule in [ProxyRule::Lenient, ProxyRule::Strict] {
                assert_eq!(
                    select_authority(url, rule, variables),
                    Ok(expected.map(String::from)),
                    "{url} {variables}"
                );
            }
        }
    }

    #[test]
    fn only_the_strict_rule_covers_loopback_and_http() {
        let variables = "all_proxy=user:secret@proxy";
        for url in ["https://127.0.0.1", "http://a.test"] {
            assert_eq!(select_authority(url, ProxyRule::Lenient, variables), Ok(None));
        }
        assert_eq!(
            select_authority("https://127.0.0.1", ProxyRule::Strict, variables),
            Ok(Some("proxy:1080".into()))
        );
        for (url, variables, expected) in [
            ("http://a.test", variables, "in clear"),
            ("https://a.test", "ALL_PROXY=socks5://user:secret@all", "ALL_PROXY must be"),
        ] {
            let message = select_authority(url, ProxyRule::Strict, variables).unwrap_err();
            assert!(message.contains(expected) && !message.contains("secret"), "{message}");
        }
    }
}
