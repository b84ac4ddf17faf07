//! `attestlog cluster` and `attestlog demo` with real processes.

mod common;

use std::fs;

use common::Workspace;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// Stops the processes even if an assertion fails.
struct RunningCluster(Workspace);

impl RunningCluster {
    fn start() -> Self {
        let cluster = Self(Workspace::new());
        cluster.0.expect_success("cluster up --dir cluster --sequencers 2 --stakes 2,2,2,1 --accounts 100");
        cluster
    }

    fn read_status(&self) -> Value {
        serde_json::from_str(&self.0.expect_success("cluster status --dir cluster --json")).unwrap()
    }

    fn read_pid(&self, name: &str) -> Option<Pid> {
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

#[test]
fn commands_start_and_stop_only_what_they_name() {
    let cluster = RunningCluster::start();
    let (workspace, untouched_pid) = (&cluster.0, cluster.read_pid("verifier-0").unwrap());
    let cluster_id = workspace.open_directory("cluster").load_genesis().unwrap().get_cluster_id();

    let killed_pid = cluster.read_pid("verifier-3").unwrap();
    kill_process(killed_pid, Signal::KILL).unwrap();
    workspace.expect_success("cluster start verifier-3 --dir cluster");
    let restarted_pid = cluster.read_pid("verifier-3").unwrap();
    assert_ne!(restarted_pid, killed_pid);

    kill_process(restarted_pid, Signal::STOP).unwrap();
    workspace.expect_success("cluster stop verifier-3 --dir cluster");
    workspace.expect_success("cluster stop gateway --dir cluster");
    assert_eq!(cluster.read_pid("verifier-3"), None);
    assert!(cluster.read_status()["gateway_pid"].is_null());

    workspace.expect_success("cluster up --dir cluster --verifiers 7");
    assert_eq!(workspace.open_directory("cluster").load_genesis().unwrap().get_cluster_id(), cluster_id);
    assert_eq!(cluster.read_pid("verifier-0"), Some(untouched_pid));
    assert!(cluster.read_pid("verifier-3").is_some() && cluster.read_status()["gateway_pid"].is_i64());

    // Without a quorum the node cannot become ready, but `start` still returns.
    workspace.expect_success("cluster down --dir cluster");
    assert_eq!(cluster.read_pid("verifier-0"), None);
    fs::remove_dir_all(workspace.get_path("cluster/data/verifier-0")).unwrap();
    workspace.expect_success("cluster start verifier-0 --dir cluster");
    assert!(cluster.read_pid("verifier-0").is_some());

    workspace.write_private_file("cluster/nodes/verifier-1/node.key", "truncated");
    workspace.expect_error("cluster start verifier-1 --dir cluster", "64 hexadecimal digits");
}

#[test]
fn demo_survives_the_loss_of_a_sequencer() {
    let output = Workspace::new().expect_success("demo --rate 200 --duration 4s");
    assert!(output.contains("Killed the active sequencer") && output.contains("passed"), "{output}");
}
