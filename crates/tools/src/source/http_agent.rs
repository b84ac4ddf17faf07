//! The HTTP client for `--url`. It follows curl's conventions, except that no proxy ever sees the token.

mod tls_connector;

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use attestlog_network::create_https_config;
use hyper_util::client::proxy::matcher::Matcher;
use rustls::RootCertStore;
use rustls::pki_types::CertificateDer;
use ureq::http::Uri;
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{ConnectProxyConnector, Connector, TcpConnector};
use ureq::{Agent, Proxy, ProxyProtocol};

use crate::connection::get_variable;
use crate::trust_store::{has_custom_roots, load_certificates};
use tls_connector::TlsConnector;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// `ureq` divides it among a name's addresses. Without it, a silent first one takes two thirds of `REQUEST_TIMEOUT`.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// `ca_path` names PEM certificates to trust instead of the system's authorities.
pub fn create_agent(url: &str, ca_path: Option<&Path>) -> Result<Agent> {
    let uri = parse_url(url)?;
    let config = Agent::config_builder()
        .proxy(select_proxy(&uri, |name| std::env::var(name).ok())?)
        .max_redirects(0)
        .timeout_connect(Some(CONNECT_TIMEOUT))
        .timeout_global(Some(REQUEST_TIMEOUT))
        .http_status_as_error(false)
        .build();
    if uri.scheme_str() != Some("https") {
        return Ok(config.into());
    }
    let tls_config = create_https_config(RootCertStore::empty(), load_authorities(ca_path)?)
        .context("none of the trusted certificates is valid")?;
    let connector =
        ().chain(ConnectProxyConnector::default())
            .chain(TcpConnector::default())
            .chain(TlsConnector(tls_config.into()));
    Ok(Agent::with_parts(config, connector, DefaultResolver::default()))
}

/// `SSL_CERT_FILE` applies to every tool, so `CURL_CA_BUNDLE` replaces the system's authorities but not those.
fn load_authorities(ca_path: Option<&Path>) -> Result<Vec<CertificateDer<'static>>> {
    let bundle_path = get_variable("CURL_CA_BUNDLE").map(PathBuf::from).filter(|_| ca_path.is_none());
    let mut certificates = load_certificates(ca_path.or(bundle_path.as_deref()))?;
    if bundle_path.is_some() && has_custom_roots() {
        certificates.extend(load_certificates(None)?);
    }
    Ok(certificates)
}

/// The errors do not quote `url`, which may hold a password.
fn parse_url(url: &str) -> Result<Uri> {
    ensure!(!url.contains('@'), "--url must not hold a user or password; pass the token with --token-file");
    let is_supported =
        |uri: &Uri| matches!(uri.scheme_str(), Some("http" | "https")) && uri.query().is_none();
    (url.parse().ok().filter(is_supported)).context("--url must have the form http[s]://HOST[:PORT][/PATH]")
}

fn select_proxy(uri: &Uri, get_variable: impl Fn(&str) -> Option<String>) -> Result<Option<Proxy>> {
    let find_variable = |names: &[&'static str]| {
        names.iter().find_map(|name| Some((*name, get_variable(name).filter(|value| !value.is_empty())?)))
    };
    let is_encrypted = uri.scheme_str() == Some("https");
    // curl ignores HTTP_PROXY in upper case, which a request header can set in a CGI program.
    let names: &[_] = if is_encrypted { &["https_proxy", "HTTPS_PROXY"] } else { &["http_proxy"] };
    let Some((name, address)) = find_variable(names).or_else(|| find_variable(&["all_proxy", "ALL_PROXY"]))
    else {
        return Ok(None);
    };
    let exclusions = find_variable(&["no_proxy", "NO_PROXY"]).map(|(_, value)| value).unwrap_or_default();
    // The matcher only evaluates the exclusions, so any proxy address serves.
    let is_excluded =
        Matcher::builder().all("http://proxy").no(exclusions).build_lossy().intercept(uri).is_none();
    let host = uri.host().unwrap_or_default();
    if is_excluded || (!is_encrypted && is_loopback(host)) {
        return Ok(None);
    }
    ensure!(
        is_encrypted,
        "the proxy in {name} would see the API token in clear; use an https URL, or add {host} to NO_PROXY"
    );
    let is_supported = |proxy: &Proxy| matches!(proxy.protocol(), ProxyProtocol::Http | ProxyProtocol::Https);
    let proxy = Proxy::new(&address).ok().filter(is_supported);
    proxy.map(Some).with_context(|| format!("{name} is not the URL of an HTTP or HTTPS proxy"))
}

fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host.eq_ignore_ascii_case("localhost") || address.is_ok_and(|address| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `environment` is `NAME=VALUE` pairs, separated by spaces.
    fn select_proxy_host(url: &str, environment: &str) -> Result<Option<String>> {
        let get_variable = |name: &str| {
            environment.split(' ').find_map(|pair| Some(pair.strip_prefix(name)?.strip_prefix('=')?.into()))
        };
        Ok(select_proxy(&parse_url(url)?, get_variable)?.map(|proxy| proxy.host().to_owned()))
    }

    #[test]
    fn selects_the_proxy_as_curl_does() {
        for (url, environment, expected) in [
            ("https://a.test", "HTTPS_PROXY=http://upper https_proxy=lower:3128", Some("lower")),
            ("https://a.test", "https_proxy= ALL_PROXY=http://all", Some("all")),
            ("https://a.test", "http_proxy=http://plain", None),
            ("http://a.test", "HTTPS_PROXY=http://upper HTTP_PROXY=http://upper", None),
            ("https://node.a.test", "HTTPS_PROXY=http://upper NO_PROXY=b.test,a.test", None),
            ("https://nota.test", "HTTPS_PROXY=http://upper NO_PROXY=a.test", Some("upper")),
            ("http://192.0.2.7:80", "http_proxy=http://plain no_proxy=192.0.2.0/24", None),
            ("https://192.0.2.7", "ALL_PROXY=http://all NO_PROXY=*", None),
            ("http://[::1]:80", "ALL_PROXY=http://all", None),
        ] {
            assert_eq!(
                select_proxy_host(url, environment).unwrap().as_deref(),
                expected,
                "{url} {environment}"
            );
        }
    }

    #[test]
    fn refuses_what_would_expose_a_secret() {
        for (url, environment, expected) in [
            ("http://a.test", "http_proxy=http://user:secret@plain", "in clear"),
            ("https://a.test", "ALL_PROXY=socks5://user:secret@all", "ALL_PROXY is not"),
            ("https://user:secret@a.test", "", "user or password"),
            ("a.test:80", "", "must have the form"),
        ] {
            let message = format!("{:#}", select_proxy_host(url, environment).unwrap_err());
            assert!(message.contains(expected) && !message.contains("secret"), "{message}");
        }
    }
}
