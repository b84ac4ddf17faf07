//! `init`, `keygen`, `init-node` and `token`, and the options of `cluster up`. No process is started.

mod common;

use std::fs;

use attestlog_types::Role;
use common::Workspace;

const HOSTS: &str =
    "name,host,stake\nsequencer-0,localhost,\nverifier-0,localhost,5\nverifier-1,127.0.0.2,1\n";
const INIT: &str = "init --hosts hosts.csv --accounts 10 --dir";

fn create_workspace(hosts: &str) -> Workspace {
    let workspace = Workspace::new();
    workspace.write_private_file("hosts.csv", hosts);
    workspace
}

#[test]
fn init_writes_a_complete_directory_once() {
    let workspace = create_workspace(HOSTS);
    workspace.expect_success(&format!("{INIT} cluster"));
    let directory = workspace.open_directory("cluster");
    let genesis = directory.load_genesis().unwrap();
    let nodes: Vec<_> = genesis.nodes.iter().map(|node| (node.role, node.stake)).collect();
    assert_eq!(nodes, [(Role::Verifier, 5), (Role::Verifier, 1), (Role::Sequencer, 0)]);
    for node in &genesis.nodes {
        assert_eq!(directory.load_node_key(&node.name).unwrap().get_public_key(), node.public_key);
    }
    let keys = [directory.load_operator_key(), directory.load_gateway_key()];
    let signer_keys: Vec<_> = genesis.signers.iter().map(|signer| signer.public_key).collect();
    assert_eq!(signer_keys, keys.map(|key| key.unwrap().get_public_key()));
    assert!(!directory.get_submitter_seed_path().exists());
    let addresses = directory.load_addresses().unwrap();
    assert_eq!(addresses.get("verifier-0").unwrap().peer, "localhost:7403");
    assert_eq!(addresses.get("verifier-1").unwrap().http, "127.0.0.2:7402");

    workspace.expect_error(&format!("{INIT} cluster"), "a genesis is never replaced");
}

#[test]
fn init_adds_submitter_keys_on_request() {
    let workspace = create_workspace(HOSTS);
    workspace.expect_success(&format!("{INIT} cluster --submitters 3"));
    let directory = workspace.open_directory("cluster");
    let genesis = directory.load_genesis().unwrap();
    let find_submitter =
        |index| genesis.find_signer(&directory.load_submitter_key(index).unwrap().get_public_key());
    assert_eq!([2, 3].map(find_submitter), [Some(4), None]);
}

#[test]
fn init_with_a_seed_is_deterministic() {
    let workspace = create_workspace(HOSTS);
    let initialize = |name: &str, seed: &str, genesis_time: &str| {
        workspace.write_private_file("seed", &seed.repeat(32));
        workspace.expect_success(&format!("{INIT} {name} --seed-file seed --genesis-time {genesis_time}"));
        let directory = workspace.open_directory(name);
        (directory.load_genesis().unwrap().get_cluster_id(), directory.load_token().unwrap())
    };
    let first = initialize("first", "a", "1700000000");
    assert_eq!(initialize("second", "a", "2023-11-14T22:13:20Z"), first);
    let third = initialize("third", "b", "1700000000");
    assert!(third.0 != first.0 && third.1 != first.1);
    workspace.expect_error(&format!("{INIT} fourth --seed-file seed"), "--genesis-time");

    workspace
        .expect_success(&format!("{INIT} fifth --seed-file seed --genesis-time 1700000000 --replacement"));
    assert!(!workspace.get_path("fifth/data").exists());
}

#[test]
fn init_succeeds_after_the_accounts_file_is_corrected() {
    let workspace = create_workspace(HOSTS);
    let command = "init --hosts hosts.csv --accounts-file accounts.csv --dir cluster";
    workspace.write_private_file("accounts.csv", "id,currency,balance,kind\n7,KES,12.50,wallet\n");
    workspace.expect_error(command, "line 2, column balance: value \"12.50\"");
    workspace.write_private_file("accounts.csv", "id,currency,balance,kind\n7,KES,1250,wallet\n");
    workspace.expect_success(command);

    let directory = workspace.open_directory("cluster");
    let accounts = directory.read_genesis_accounts(&directory.load_genesis().unwrap()).unwrap();
    let balances: Vec<_> = accounts.map(|account| account.unwrap().account.balance).collect();
    assert_eq!(balances, [1250]);
}

#[test]
fn init_states_totals_and_tolerated_faults() {
    let create_hosts = |stakes: [u64; 4]| {
        let rows =
            stakes.iter().enumerate().map(|(index, stake)| format!("verifier-{index},localhost,{stake}\n"));
        format!(
            "name,host,stake\nsequencer-0,localhost,\nsequencer-1,localhost,\n{}",
            rows.collect::<String>()
        )
    };
    let workspace = create_workspace(&create_hosts([500, 3, 3, 3]));
    let command = "init --hosts hosts.csv --accounts-file accounts.csv --dir";
    let accounts = "id,currency,balance,kind,frozen\n1,KES,-70,issuer,false\n2,KES,100,wallet,true\n";
    workspace.write_private_file("accounts.csv", &format!("{accounts}3,KSH,0,wallet,false\n"));
    workspace.expect_error(&format!("{command} first"), "--allow-currency KSH");
    let output = workspace.expect_success(&format!("{command} first --allow-currency KSH"));
    for expected in [
        "KES: 2 accounts (1 frozen), wallets 100, issuers -70, sum 30",
        "the opening balances in KES sum to 30, not 0",
        "any 0 of 4 verifiers and any 1 of 2 sequencers",
        "verifier-0 holds 500 of the total stake 509, more than two thirds",
        "KSH is not an ISO 4217 code",
    ] {
        assert!(output.contains(expected), "{output}");
    }

    workspace.write_private_file("hosts.csv", &create_hosts([3, 3, 3, 3]));
    workspace.write_private_file("accounts.csv", &accounts.replace("-70", "-100"));
    let output = workspace.expect_success(&format!("{command} second --json"));
    let report: serde_json::Value = serde_json::from_str(&output).unwrap();
    assert_eq!(report["totals"]["KES"]["wallet_balance"], "100");
    assert_eq!(report["tolerated_verifier_faults"], 1);
    assert_eq!(report["warnings"], serde_json::json!([]));
}

#[test]
fn init_refuses_invalid_hosts() {
    for (hosts, expected) in [
        ("name,host\nverifier-0,localhost\nverifier-0,localhost", "repeats the name on line 2"),
        ("name,host\nverifier/0,localhost", "line 2, column name"),
        ("name,host\nnairobi,localhost", "needs a role"),
        ("name,host\nverifier-0,localhost:80", "line 2, column host"),
        ("name,host\nverifier-0,hôte", "line 2, column host"),
        ("name,host,stake\nverifier-0,localhost,500\nverifier-1,localhost,\n", "line 3, column stake"),
        ("name,host,stake\nverifier-0,localhost,50", "may be truncated"),
        ("name,host,weight,pubkey\nverifier-0,localhost,5,\n", "unknown columns \"weight,pubkey\""),
        ("name,host,port\nverifier-0,localhost,65535", "line 2, column port"),
        ("name,host,port\nverifier-0,localhost,9000\nsequencer-0,localhost,9002", "both use localhost:9002"),
        ("name,host,public_key\nverifier-0,localhost,abc", "line 2, column public_key"),
        ("name,host\nverifier-0,localhost", "one sequencer"),
    ] {
        create_workspace(hosts).expect_error(&format!("{INIT} cluster"), expected);
    }
}

#[test]
fn separate_operator_writes_the_first_disk_exactly_once() {
    let workspace = Workspace::new();
    let public_key = workspace.expect_success("keygen --dir operator --name verifier-0");
    assert_eq!(workspace.expect_success("keygen --dir operator --name verifier-0"), public_key);
    let hosts = format!("name,host,public_key\nverifier-0,localhost,{public_key}\nsequencer-0,localhost,\n");
    workspace.write_private_file("hosts.csv", &hosts);
    workspace.expect_success(&format!("{INIT} shared"));
    assert!(!workspace.get_path("shared/nodes/verifier-0").exists());
    for name in ["genesis.json", "addresses.toml", "tokens.toml"] {
        fs::copy(workspace.get_path("shared").join(name), workspace.get_path("operator").join(name)).unwrap();
    }

    workspace.expect_error("node --dir operator --name verifier-0", "is not initialized");
    workspace.write_private_file("operator/data", "not a directory");
    workspace.expect_error("init-node --dir operator --name verifier-0", "cannot initialize");
    fs::remove_file(workspace.get_path("operator/data")).unwrap();
    workspace.expect_success("init-node --dir operator --name verifier-0");
    assert_ne!(fs::read_dir(workspace.get_path("operator/data/verifier-0")).unwrap().count(), 0);
    fs::remove_dir_all(workspace.get_path("operator/data/verifier-0")).unwrap();
    workspace.expect_error("init-node --dir operator --name verifier-0", "was initialized before");
    assert!(!workspace.get_path("operator/data/verifier-0").exists());

    workspace.expect_success("keygen --dir operator --name sequencer-0");
    workspace.expect_error("init-node --dir operator --name sequencer-0", "but the cluster lists");
}

#[test]
fn token_commands_change_an_open_store() {
    let workspace = create_workspace(HOSTS);
    workspace.expect_success(&format!("{INIT} cluster"));
    let store = workspace.open_directory("cluster").open_token_store().unwrap();

    let token = workspace.expect_success("token create audit --scopes read --dir cluster");
    assert!(
        store
            .authorize(&token)
            .is_some_and(|grant| grant.get_node_scopes().read && !grant.get_node_scopes().submit)
    );
    workspace.expect_error("token create audit --scopes submit --dir cluster", "exists");
    let listing = workspace.expect_success("token list --dir cluster --json");
    assert!(
        listing.contains(r#"{"name":"audit","scopes":["read"],"origin":""#) && !listing.contains(&token),
        "{listing}"
    );

    workspace.expect_success("token revoke audit --dir cluster");
    assert_eq!(store.authorize(&token), None);
    workspace.expect_error("token revoke audit --dir cluster", "no token named");
}

#[test]
fn cluster_commands_refuse_invalid_options() {
    let workspace = Workspace::new();
    workspace.expect_error("cluster up --dir cluster --verifiers 4 --stakes 1,2", "--stakes lists 2 stakes");
    workspace.expect_error("cluster up --dir cluster --base-port 65500", "ports run from 1 to 65535");
    workspace
        .expect_error("cluster up --dir cluster --block-interval 1500us", "whole number of milliseconds");
    for (option, expected) in [
        (
            "--id-window-after 20ms --max-clock-skew 5ms",
            "--id-window-after is 20ms, but must be from 1s to 1day",
        ),
        ("--id-window-after 30days", "--id-window-after is 30days"),
        ("--id-window-after 6h", "add up to 6h 5s, but may add up to 6h"),
        ("--id-window-after 4h --id-window-before 3h", "a quarter of the key period"),
        ("--block-interval 201ms", "--block-interval is 201ms, but must be from 1ms to 200ms"),
        ("--accounts 2000000000", "1..=1073741824"),
        ("--timeout 500000000000years", "must be from 1ms to 1year"),
    ] {
        workspace.expect_error(&format!("cluster up --dir cluster {option}"), expected);
    }
    workspace.expect_error("cluster status --dir cluster", "is not a cluster directory");
}

#[test]
fn url_in_place_of_a_path_is_refused_before_anything_is_written() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, name) in [
        ("backup verifier-0 --dir cluster --output gs://bucket/monday", "--output"),
        ("generate accounts --count 1 --output gs://bucket/accounts.csv", "--output"),
        ("keygen --dir s3://bucket --name verifier-0", "--dir"),
        ("import transfers --dir cluster https://example.test/transfers.csv", "<FILE>"),
    ] {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_attestlog"));
        let output = command.args(arguments.split(' ')).current_dir(&directory).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.starts_with(&format!("error: {name} is a URL")), "{arguments}: {message}");
        assert_eq!((output.status.code(), directory.path().read_dir().unwrap().count()), (Some(1), 0));
    }
}
