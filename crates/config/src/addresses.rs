//! `addresses.toml`: where each process is reached. Addresses are outside the genesis so that a
//! node can move; its pinned key identifies it.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result, ensure};
use attestlog_network::ClientAddresses;
pub use attestlog_types::epoch::MemberAddresses as NodeAddresses;
use serde::{Deserialize, Serialize};

use crate::HttpConfig;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addresses {
    /// The gateway's HTTP address, as `host:port`.
    pub gateway: String,
    pub nodes: BTreeMap<String, NodeAddresses>,
}

/// The socket addresses that a node binds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ListenAddresses {
    pub peer: SocketAddr,
    pub client: SocketAddr,
    pub http: SocketAddr,
}

impl ClientAddresses for Addresses {
    fn list_client_addresses(&self) -> BTreeMap<String, String> {
        self.nodes.iter().map(|(name, node)| (name.clone(), node.client.clone())).collect()
    }
}

impl Addresses {
    pub fn get(&self, name: &str) -> Result<&NodeAddresses> {
        self.nodes.get(name).with_context(|| format!("addresses.toml has no node named {name:?}"))
    }

    /// Checks that every address is well formed and is used once.
    pub fn validate(&self) -> Result<()> {
        let node_addresses = self
            .nodes
            .iter()
            .flat_map(|(name, node)| node.list_addresses().map(|address| (name.as_str(), address)));
        let mut owners = BTreeMap::new();
        for (name, address) in node_addresses.chain([("gateway", &self.gateway)]) {
            split_address(address).with_context(|| format!("{name} has an invalid address"))?;
            let previous_owner = owners.insert(address, name);
            ensure!(
                previous_owner.is_none(),
                "{} and {name} both use {address}",
                previous_owner.unwrap_or_default()
            );
        }
        Ok(())
    }
}

/// Binds loopback for a loopback address and every interface otherwise, because a public name
/// or address is often not assigned to a local interface.
pub(crate) fn derive_listen_address(address: &str) -> Result<SocketAddr> {
    let (host, port) = split_address(address)?;
    let ip_address = match address.parse::<SocketAddr>().map(|address| address.ip()) {
        Ok(ip_address) if ip_address.is_loopback() => ip_address,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        Err(_) if host.eq_ignore_ascii_case("localhost") => Ipv4Addr::LOCALHOST.into(),
        // A name may have addresses of either family, now or later, and this socket accepts both.
        Err(_) if is_ipv6_enabled() => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    Ok(SocketAddr::new(ip_address, port))
}

/// Like [`derive_listen_address`], but plain HTTP stays on loopback unless `http` permits more.
pub(crate) fn derive_http_listen_address(address: &str, http: &HttpConfig) -> Result<SocketAddr> {
    let mut listen_address = derive_listen_address(address)?;
    if !(listen_address.ip().is_loopback() || http.has_tls() || http.allow_plain_http) {
        let is_ipv6_loopback = |resolved: SocketAddr| resolved.ip() == Ipv6Addr::LOCALHOST;
        let names_ipv6_loopback =
            address.to_socket_addrs().is_ok_and(|mut resolved| resolved.all(is_ipv6_loopback));
        listen_address.set_ip(if names_ipv6_loopback {
            Ipv6Addr::LOCALHOST.into()
        } else {
            Ipv4Addr::LOCALHOST.into()
        });
    }
    Ok(listen_address)
}

fn is_ipv6_enabled() -> bool {
    UdpSocket::bind((Ipv6Addr::LOCALHOST, 0)).is_ok()
}

/// True if `host` has only the characters of a DNS name or an IPv4 address.
pub fn is_host_name(host: &str) -> bool {
    !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
}

fn split_address(address: &str) -> Result<(&str, u16)> {
    let is_host = |host| is_host_name(host) || address.parse::<SocketAddr>().is_ok();
    address
        .rsplit_once(':')
        .and_then(|(host, port)| Some((host, port.parse().ok()?)))
        .filter(|&(host, port)| is_host(host) && port != 0)
        .with_context(|| format!("{address:?} is not host:port with a port from 1 to 65535"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_listens_on_loopback_by_default() {
        let derive = |address, http| derive_http_listen_address(address, &http).unwrap().to_string();
        let with_tls =
            || HttpConfig { tls_certificate: Some("certificate.pem".into()), ..HttpConfig::default() };
        assert_eq!(derive("192.0.2.1:80", HttpConfig::default()), "127.0.0.1:80");
        assert_eq!(derive("192.0.2.1:80", with_tls()), "0.0.0.0:80");
        assert_eq!(
            derive("node.example:80", with_tls()),
            if is_ipv6_enabled() { "[::]:80" } else { "0.0.0.0:80" }
        );
        assert_eq!(derive("[2001:db8::1]:80", with_tls()), "[::]:80");
        assert_eq!(derive("127.0.0.2:80", with_tls()), "127.0.0.2:80");
    }

    #[test]
    fn refuses_malformed_addresses() {
        for address in ["host", ":80", "host:0", "host:65536", "http://host:80", "2001:db8::1:80"] {
            assert!(split_address(address).is_err(), "{address}");
        }
    }
}
