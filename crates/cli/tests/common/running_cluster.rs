//! A small local cluster on reserved ports.

use std::net::{Ipv4Addr, TcpListener};

use rand::seq::SliceRandom;
use rustix::process::Pid;
use serde_json::Value;
use tokio::net::TcpSocket;

use crate::common::Workspace;

const PORT_BLOCK_SIZE: u16 = 128;

/// Consecutive free ports, reserved as in `tests/environment.py`.
pub struct PortBlock {
    pub base_port: u16,
    /// Keeps concurrent tests out of the block, also while its nodes are down.
    _listener: TcpListener,
}

impl PortBlock {
    pub fn reserve() -> Self {
        let try_reserve = |start| {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, start)).ok()?;
            let block = Self { base_port: start + 1, _listener: listener };
            (start + 1..start + PORT_BLOCK_SIZE).all(is_port_free).then_some(block)
        };
        let mut starts: Vec<u16> = (20_000..32_000).step_by(PORT_BLOCK_SIZE.into()).collect();
        starts.shuffle(&mut rand::rng());
        starts.into_iter().find_map(try_reserve).expect("no block of ports is free")
    }
}

/// Binds without listening. A child that another thread starts holds a copy of the socket until its `exec`, and a copy
/// of a listener would keep the port from the cluster.
fn is_port_free(port: u16) -> bool {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind((Ipv4Addr::LOCALHOST, port).into()).is_ok()
}

/// Stops the processes even if an assertion fails.
pub struct RunningCluster(pub Workspace, PortBlock);

impl RunningCluster {
    pub fn start() -> Self {
        let cluster = Self(Workspace::new(), PortBlock::reserve());
        let options =
            format!("--sequencers 2 --stakes 2,2,2,1 --accounts 100 --base-port {}", cluster.1.base_port);
        cluster.0.expect_success(&format!("cluster up --dir cluster {options}"));
        cluster
    }

    /// Writes the directory `cluster` for the nodes `names`, and starts nothing.
    #[allow(dead_code, reason = "only some test binaries use it")]
    pub fn initialize(names: &[String], options: &str) -> Self {
        let cluster = Self(Workspace::new(), PortBlock::reserve());
        let rows: String = names.iter().map(|name| format!("{name},127.0.0.1\n")).collect();
        cluster.0.write_private_file("hosts.csv", &format!("name,host\n{rows}"));
        let base_port = cluster.1.base_port;
        cluster.0.expect_success(&format!(
            "init --dir cluster --hosts hosts.csv --base-port {base_port} {options}"
        ));
        cluster
    }

    pub fn read_status(&self) -> Value {
        serde_json::from_str(&self.0.expect_success("cluster status --dir cluster --json")).unwrap()
    }

    pub fn read_pid(&self, name: &str) -> Option<Pid> {
        let status = self.read_status();
        let node = status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap();
        node["pid"].as_i64().and_then(|pid| Pid::from_raw(pid as i32))
    }
}

impl Drop for RunningCluster {
    fn drop(&mut self) {
        self.0.run_command("cluster down --dir cluster --grace-period 0s");
    }
}
