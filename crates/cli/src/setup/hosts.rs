//! The hosts file of `attestlog init`: `name,host[,role][,port][,stake][,public_key]`.

use std::collections::BTreeMap;
use std::net::Ipv6Addr;
use std::path::Path;

use anyhow::{Context, Result};
use attestlog_config::csv_input::{Column, ColumnArguments, CsvReader, Row};
use attestlog_config::{GATEWAY_NAME, is_host_name};
use attestlog_types::epoch::{NODE_NAME_RULE, is_valid_node_name};
use attestlog_types::{PublicKey, Role};

use super::plan::{GatewayPlan, NodePlan, PORTS_PER_NODE, get_role_name};

const DEFAULT_GATEWAY_HOST: &str = "127.0.0.1";

/// Rows without a port get consecutive ports from `base_port` on their host.
pub fn read_hosts_file(
    path: &Path,
    base_port: u16,
    columns: &ColumnArguments,
) -> Result<(Vec<NodePlan>, GatewayPlan)> {
    let mut reader = CsvReader::open(path, &["name", "host"])?;
    let [name_column, host_column, role_column, port_column, stake_column, key_column] =
        reader.find_columns(["name", "host", "role", "port", "stake", "public_key"], columns)?;
    let mut ports = PortAllocator { base_port, next_ports: BTreeMap::new() };
    let (mut nodes, mut gateway, mut lines_by_name) = (Vec::new(), None, BTreeMap::new());
    while let Some(row) = reader.read_row()? {
        let (name, host) = (row.get_text(name_column)?, parse_host(&row, host_column)?);
        if let Some(line) = lines_by_name.insert(name.to_ascii_lowercase(), row.get_line()) {
            return Err(row.make_error(name_column, format!("repeats the name on line {line}")));
        }
        let port = parse_port(&row, port_column)?.map_or_else(|| ports.allocate_ports(&host), Ok)?;
        let public_key = parse_public_key(&row, key_column)?;
        if name.eq_ignore_ascii_case(GATEWAY_NAME) {
            gateway = Some(GatewayPlan { public_key, ..GatewayPlan::new(&host, port) });
            continue;
        }
        if !is_valid_node_name(name) {
            return Err(row.make_error(name_column, NODE_NAME_RULE));
        }
        let role = parse_role(&row, name_column, role_column)?;
        let stake = parse_stake(&row, stake_column, role)?;
        nodes.push(NodePlan { public_key, ..NodePlan::new(name, role, stake, &host, port) });
    }
    let gateway = match gateway {
        Some(gateway) => gateway,
        None => GatewayPlan::new(DEFAULT_GATEWAY_HOST, ports.allocate_ports(DEFAULT_GATEWAY_HOST)?),
    };
    Ok((nodes, gateway))
}

struct PortAllocator {
    base_port: u16,
    next_ports: BTreeMap<String, u16>,
}

impl PortAllocator {
    /// Returns the first of `PORTS_PER_NODE` ports.
    fn allocate_ports(&mut self, host: &str) -> Result<u16> {
        let next_port = self.next_ports.entry(host.to_owned()).or_insert(self.base_port);
        let following_port = next_port.checked_add(PORTS_PER_NODE);
        let following_port = following_port
            .with_context(|| format!("--base-port {} leaves too few ports on {host}", self.base_port))?;
        Ok(std::mem::replace(next_port, following_port))
    }
}

fn parse_host(row: &Row, column: Column) -> Result<String> {
    let host = row.get_text(column)?.to_ascii_lowercase();
    if let Ok(address) = host.trim_matches(['[', ']']).parse::<Ipv6Addr>() {
        return Ok(format!("[{address}]"));
    }
    if !is_host_name(&host) {
        return Err(
            row.make_error(column, "is not a host name or IP address; a port goes in the port column")
        );
    }
    Ok(host)
}

fn parse_port(row: &Row, column: Column) -> Result<Option<u16>> {
    let max_port = u16::MAX - (PORTS_PER_NODE - 1);
    let Some(port) = row.parse_optional_u64(column)? else { return Ok(None) };
    let port = u16::try_from(port).ok().filter(|port| (1..=max_port).contains(port));
    port.map(Some).ok_or_else(|| row.make_error(column, format!("is not a port from 1 to {max_port}")))
}

/// A stake decides who can sign, so a verifier's empty value is an error and not the default.
fn parse_stake(row: &Row, column: Column, role: Role) -> Result<u64> {
    if role == Role::Verifier {
        row.check_terminated(&[column])?;
    }
    match row.parse_optional_u64(column)? {
        Some(stake) => Ok(stake),
        None if role != Role::Verifier => Ok(0),
        None if !column.is_present() => Ok(1),
        None => Err(row.make_error(
            column,
            "is empty; give every verifier a stake, or remove the column to give each a stake of 1",
        )),
    }
}

fn parse_public_key(row: &Row, column: Column) -> Result<Option<PublicKey>> {
    let text = row.get_text(column)?;
    let public_key = (!text.is_empty()).then(|| text.to_ascii_lowercase().parse()).transpose();
    public_key.map_err(|_| {
        row.make_error(column, "is not the 64 hexadecimal digits that `attestlog keygen` prints")
    })
}

/// Without a role, the name must start with one, as in verifier-0.
fn parse_role(row: &Row, name_column: Column, role_column: Column) -> Result<Role> {
    let mut roles = [Role::Verifier, Role::Sequencer, Role::Observer].into_iter();
    let (name, role_name) = (row.get_text(name_column)?.to_ascii_lowercase(), row.get_text(role_column)?);
    if role_name.is_empty() {
        let cause = "does not start with verifier, sequencer or observer, so the row needs a role";
        return roles
            .find(|&role| name.starts_with(get_role_name(role)))
            .ok_or_else(|| row.make_error(name_column, cause));
    }
    super::parse_role(role_name)
        .map_err(|_| row.make_error(role_column, "is not verifier, sequencer or observer"))
}
