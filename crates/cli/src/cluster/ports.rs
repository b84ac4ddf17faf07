//! Chooses the loopback ports of a local cluster.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result, bail, ensure};

const FIRST_AUTOMATIC_PORT: u16 = 10_000;
/// Higher ports are left to clusters with an explicit `--base-port`.
const AUTOMATIC_PORT_LIMIT: u16 = 20_000;
const MAX_ATTEMPTS: usize = 200;

/// Returns the first of `port_count` consecutive free ports, which is `base_port` if that is given.
pub fn choose_base_port(base_port: Option<u16>, port_count: usize) -> Result<u16> {
    if let Some(base_port) = base_port {
        return check_ports_are_free(base_port, port_count).map(|()| base_port);
    }
    // An outgoing connection could take an ephemeral port while its node is down.
    let limit = read_first_ephemeral_port().unwrap_or(u16::MAX).min(AUTOMATIC_PORT_LIMIT);
    let base_limit = limit.saturating_sub(port_count.try_into().unwrap_or(u16::MAX));
    let candidates = FIRST_AUTOMATIC_PORT..base_limit;
    let attempt_count = if candidates.is_empty() { 0 } else { MAX_ATTEMPTS };
    // Random candidates keep clusters that start at the same time apart.
    (0..attempt_count)
        .map(|_| rand::random_range(candidates.clone()))
        .find(|&candidate| check_ports_are_free(candidate, port_count).is_ok())
        .with_context(|| {
            format!("found no {port_count} consecutive free ports from {FIRST_AUTOMATIC_PORT} to {limit}; pass --base-port")
        })
}

/// Returns the first of `port_count` consecutive free ports outside `used_ports`, if possible right after them.
/// A stopped node's ports are free, and still used.
pub fn choose_further_ports(used_ports: &BTreeSet<u16>, port_count: usize) -> Result<u16> {
    let next_port = used_ports.last().and_then(|port| port.checked_add(1));
    if let Some(base_port) = next_port.filter(|port| check_ports_are_free(*port, port_count).is_ok()) {
        return Ok(base_port);
    }
    for _ in 0..MAX_ATTEMPTS {
        let base_port = choose_base_port(None, port_count)?;
        if !(base_port..).take(port_count).any(|port| used_ports.contains(&port)) {
            return Ok(base_port);
        }
    }
    bail!("found no {port_count} consecutive ports that the cluster does not use")
}

fn check_ports_are_free(base_port: u16, port_count: usize) -> Result<()> {
    let last_port = usize::from(base_port) + port_count - 1;
    let requirement = format!("--base-port {base_port} needs ports {base_port} to {last_port}");
    ensure!(base_port > 0 && last_port <= u16::MAX.into(), "{requirement}, but ports run from 1 to 65535");
    for port in base_port..=last_port as u16 {
        TcpListener::bind((Ipv4Addr::LOCALHOST, port))
            .with_context(|| format!("{requirement}, but port {port} is unavailable"))?;
    }
    Ok(())
}

fn read_first_ephemeral_port() -> Option<u16> {
    std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range")
        .ok()?
        .split_whitespace()
        .next()?
        .parse()
        .ok()
}
