//! Asks a process on this machine for its status over HTTP.

use std::time::Duration;

use anyhow::{Result, ensure};
use attestlog_network::create_tls_provider;
use serde::Deserialize;
use ureq::Agent;
use ureq::tls::TlsConfig;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The fields of `GET /v1/status` that the cluster commands use.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct ProcessStatus {
    pub ready: bool,
    pub voting: bool,
    pub sequencer: Option<String>,
}

pub struct StatusProbe {
    agent: Agent,
    authorization: String,
}

impl StatusProbe {
    pub fn new(token: &str) -> Self {
        // Requests go to this machine's own listen addresses, which a certificate does not name.
        let tls_config = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(create_tls_provider())
            .disable_verification(true)
            .build();
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .max_idle_connections(0)
            .http_status_as_error(false)
            .timeout_global(Some(REQUEST_TIMEOUT))
            .tls_config(tls_config);
        Self { agent: config.build().into(), authorization: format!("Bearer {token}") }
    }

    /// Returns whether an HTTP server answers at `url`. Unlike a TCP connection, which the kernel
    /// accepts for a process that is paused or being killed, a reply shows that the process runs.
    pub fn is_listening(&self, url: &str) -> bool {
        self.agent.get(format!("{url}/v1/status")).call().is_ok()
    }

    /// Returns `None` if `url` gives no status yet.
    pub fn fetch_status(&self, url: &str) -> Result<Option<ProcessStatus>> {
        let request = self.agent.get(format!("{url}/v1/status")).header("Authorization", &self.authorization);
        let Ok(mut response) = request.call() else { return Ok(None) };
        let status_code = response.status().as_u16();
        ensure!(
            !matches!(status_code, 401 | 403),
            "{url} refuses the token in client/token with status {status_code}"
        );
        Ok(response.body_mut().read_json().ok().filter(|_| status_code == 200))
    }
}
