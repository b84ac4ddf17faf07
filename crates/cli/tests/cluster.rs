//! `attestlog cluster` and `attestlog demo` with real processes.

mod common;
#[path = "common/running_cluster.rs"]
mod running_cluster;

use std::fs;
use std::time::{Duration, Instant};

use common::Workspace;
use running_cluster::RunningCluster;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// `kill` returns before SIGSTOP takes effect: the other threads run until the one that takes it is scheduled.
fn pause_process(pid: Pid) {
    kill_process(pid, Signal::STOP).unwrap();
    let is_stopped = |task: fs::DirEntry| {
        fs::read_to_string(task.path().join("status")).is_ok_and(|status| status.contains("State:\tT"))
    };
    let deadline = Instant::now() + Duration::from_secs(60);
    while !fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero())).unwrap().flatten().all(is_stopped) {
        assert!(Instant::now() < deadline, "{pid:?} still runs 60 s after SIGSTOP");
        std::thread::sleep(Duration::from_millis(1));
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
fn restarted_gateway_answers_reads_as_soon_as_start_returns() {
    let cluster = RunningCluster::start();
    cluster.0.expect_success("cluster stop gateway --dir cluster");
    cluster.0.expect_success("cluster start gateway --dir cluster");
    let status = cluster.read_status();
    let request = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build())
        .get(format!("{}/v1/accounts/1", status["gateway_url"].as_str().unwrap()));
    let response =
        request.header("Authorization", format!("Bearer {}", status["token"].as_str().unwrap())).call();
    assert_eq!(response.unwrap().status(), 200);
}

#[test]
fn demo_survives_the_loss_of_a_sequencer() {
    let output = Workspace::new().expect_success("demo --rate 200 --duration 4s");
    assert!(output.contains("Killed the active sequencer") && output.contains("passed"), "{output}");
}

#[test]
fn bench_signs_with_the_operator_key_without_submitter_keys() {
    let cluster = RunningCluster::start();
    let (workspace, bench) =
        (&cluster.0, "bench --dir cluster --rate 50 --duration 200ms --clients 3 --json");
    fs::remove_file(workspace.get_path("cluster/client/submitters.seed")).unwrap();
    let report: Value = serde_json::from_str(&workspace.expect_success(bench)).unwrap();
    assert!(report["unresolved_count"] == 0 && report["committed_count"] != 0, "{report}");

    fs::remove_file(workspace.get_path("cluster/client/operator.key")).unwrap();
    workspace.expect_error(bench, "init --submitters");
}

#[test]
fn bench_records_the_outcome_of_each_trace_row_directly_and_through_the_gateway() {
    let cluster = RunningCluster::start();
    let workspace = &cluster.0;
    let trace = "at_us,client,debit,credit,amount,linked,retry_of\n\
                 0,0,1,2,5,0,\n0,1,3,4,5,1,\n0,1,3,999,5,0,\n1000,0,1,2,5,0,0\n2000,0,1,2,6,0,0\n";
    fs::write(workspace.get_path("trace.csv"), trace).unwrap();
    fs::write(workspace.get_path("reads.csv"), "at_us,client,account\n0,0,1\n500,1,999\n").unwrap();
    // One connection keeps the gateway's requests in order.
    for route in ["--linger 0s", "--gateway --gateway-connections 1"] {
        let files = "--trace trace.csv --reads reads.csv --history history.csv";
        let output = workspace.expect_success(&format!("bench --dir cluster {files} {route} --json"));
        let report: Value = serde_json::from_str(&output).unwrap();
        let counts = [
            &report["unresolved_count"],
            &report["reads"]["offered_count"],
            &report["reads"]["failed_count"],
        ];
        assert_eq!(counts, [0, 2, 0], "{report}");

        let history = fs::read_to_string(workspace.get_path("history.csv")).unwrap();
        let rows: Vec<Vec<_>> = history.lines().skip(1).map(|line| line.split(',').collect()).collect();
        assert_eq!(rows[1][4..6], ["rejected", "linked_failed"]);
        assert_eq!(rows[2][4..6], ["rejected", "unknown_account"]);
        // Rows 0, 3 and 4 share an id. Whichever content is logged first, the other conflicts with it.
        let mut statuses = [rows[3][4], rows[4][4]];
        statuses.sort_unstable();
        assert_eq!((statuses, rows[0][4]), (["committed", "conflict"], rows[3][4]));
        assert!(
            [3, 4].iter().all(|&row| rows[row][1] == rows[0][1] && rows[row][6..] == rows[0][6..]),
            "{history}"
        );
    }
}

#[test]
fn bench_counts_every_transfer_as_unresolved_while_the_log_is_stalled() {
    let cluster = RunningCluster::start();
    let workspace = &cluster.0;
    for name in ["verifier-0", "verifier-1"] {
        pause_process(cluster.read_pid(name).unwrap());
    }
    let load = "--rate 1000 --duration 100ms --unlinked --max-in-flight 10 --drain-timeout 100ms";
    let output = workspace
        .expect_success(&format!("bench --dir cluster {load} --gateway --histogram run.json --json"));
    let report: Value = serde_json::from_str(&output).unwrap();
    assert_eq!(
        (&report["unresolved_count"], &report["final_per_second"]),
        (&report["offered_count"], &0.0.into())
    );
    assert!(report["unsent_count"].as_u64().unwrap() >= 89, "{report}");
    assert_eq!(workspace.expect_success("bench merge run.json --json"), output);
}

#[test]
fn backup_of_a_running_node_restores_another_node() {
    let cluster = RunningCluster::start();
    let workspace = &cluster.0;
    let run_json = |command: &str| serde_json::from_str::<Value>(&workspace.expect_success(command)).unwrap();
    workspace.expect_success("bench --dir cluster --rate 200 --duration 1s");
    let summary = run_json("backup verifier-0 --dir cluster --output backup --json");
    assert!(summary["height"].as_u64().unwrap() > 0);
    workspace.expect_success("audit --dir cluster --archive backup --replay");

    let restore_command = "restore verifier-3 --dir cluster --input backup --json";
    assert!(!workspace.run_command(restore_command).status.success(), "the node is running");
    workspace.expect_success("cluster stop verifier-3 --dir cluster");
    fs::remove_dir_all(workspace.open_directory("cluster").get_data_directory("verifier-3").unwrap())
        .unwrap();
    assert_eq!(run_json(restore_command), summary);
    workspace.expect_success("cluster start verifier-3 --dir cluster");
    workspace.expect_success("audit --dir cluster --node verifier-3 --replay");
}
