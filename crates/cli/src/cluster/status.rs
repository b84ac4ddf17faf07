//! `attestlog cluster status`.

use std::path::PathBuf;

use anyhow::Result;
use attestlog_config::GATEWAY_NAME;
use attestlog_types::Role;
use serde::Serialize;

use super::local::{LocalCluster, Member};
use crate::output::{print_json, print_line};

#[derive(Serialize)]
struct ClusterReport {
    gateway_url: String,
    gateway_pid: Option<i32>,
    token: String,
    nodes: Vec<NodeReport>,
}

#[derive(Serialize)]
struct NodeReport {
    name: String,
    role: Role,
    stake: u64,
    url: String,
    pid: Option<i32>,
    data_directory: PathBuf,
}

pub fn print_status(cluster: &LocalCluster, as_json: bool) -> Result<()> {
    let report = build_report(cluster)?;
    if as_json {
        return print_json(&report);
    }
    let format_pid = |pid: Option<i32>| pid.map_or("stopped".to_owned(), |pid| pid.to_string());
    print_line(format!("{:<16} {:>8} {:>8}  URL", "NAME", "STAKE", "PID"))?;
    for node in &report.nodes {
        print_line(format!("{:<16} {:>8} {:>8}  {}", node.name, node.stake, format_pid(node.pid), node.url))?;
    }
    print_line(format!(
        "{GATEWAY_NAME:<16} {:>8} {:>8}  {}",
        "",
        format_pid(report.gateway_pid),
        report.gateway_url
    ))?;
    print_line(format!("\nThe API token is in {}", cluster.directory.get_token_path().display()))
}

fn build_report(cluster: &LocalCluster) -> Result<ClusterReport> {
    let read_pid =
        |member: &Member| anyhow::Ok(member.process.read_pid()?.map(|pid| pid.as_raw_nonzero().get()));
    let mut nodes = Vec::new();
    for member in &cluster.members {
        let Some(role) = member.role else { continue };
        nodes.push(NodeReport {
            name: member.name.clone(),
            role,
            stake: member.stake,
            url: cluster.load_url(member)?,
            pid: read_pid(member)?,
            data_directory: cluster.directory.get_data_directory(&member.name)?,
        });
    }
    let gateway = cluster.get_member(GATEWAY_NAME)?;
    let token = cluster.directory.load_token()?;
    Ok(ClusterReport {
        gateway_url: cluster.load_url(gateway)?,
        gateway_pid: read_pid(gateway)?,
        token,
        nodes,
    })
}
