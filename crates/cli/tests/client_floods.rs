//! Invalid submissions on the client port of a real cluster.

#[expect(dead_code, reason = "each test binary uses a part of the module")]
mod common;
#[expect(dead_code, reason = "each test binary uses a part of the module")]
#[path = "common/running_cluster.rs"]
mod running_cluster;

use std::time::{Duration, Instant, SystemTime};

use attestlog_network::{ClientConnection, connect_client};
use attestlog_types::wire::{ClientRequest, Refusal, ServerMessage, encode_frame};
use attestlog_types::{Envelope, Operation, SigningKey, TransferId};
use bytes::Bytes;
use running_cluster::RunningCluster;

async fn connect(cluster: &RunningCluster, token: &str) -> ClientConnection {
    let directory = cluster.0.open_directory("cluster");
    let (genesis, addresses) = (directory.load_genesis().unwrap(), directory.load_addresses().unwrap());
    let key = genesis
        .get_first_committee()
        .get_node(genesis.get_first_committee().get_view_sequencer(0))
        .public_key;
    let address = &addresses.get("sequencer-0").unwrap().client;
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        // A node takes a moment to load a new token.
        match connect_client(address, key, genesis.get_cluster_id(), token).await {
            Ok(connection) => return connection,
            Err(error) => assert!(Instant::now() < deadline, "{error}"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

async fn request_refusal(connection: &mut ClientConnection, frame: Bytes) -> Refusal {
    connection.sender.send_when_ready(frame).await.unwrap();
    loop {
        let frame = connection.reader.read_frame().await.unwrap();
        if let ServerMessage::Refused { refusal, .. } = borsh::from_slice(&frame).unwrap() {
            return refusal;
        }
    }
}

#[tokio::test]
async fn scope_precedes_decoding_and_forgeries_are_refused_on_arrival_and_throttled() {
    let cluster = RunningCluster::start();
    let genesis = cluster.0.open_directory("cluster").load_genesis().unwrap();
    let forge_request = |request_id: u64| {
        let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let operations =
            vec![Operation::new_transfer(TransferId::new(time_ms, request_id.into()), 1, 2, 1); 8192];
        let envelope = Envelope::sign(&genesis, 0, &SigningKey::from_seed([7; 32]), operations).unwrap();
        encode_frame(&ClientRequest::Submit { request_id, backlog: 0.into(), envelope })
    };
    let [read_token, relay_token] = ["read", "relay"].map(|scope| {
        cluster.0.expect_success(&format!("token create {scope}er --scopes {scope} --dir cluster"))
    });

    // Decoding the truncated envelope would close the connection.
    let mut connection = connect(&cluster, &read_token).await;
    assert_eq!(request_refusal(&mut connection, forge_request(0).slice(..100)).await, Refusal::Forbidden);

    // Each counts for more than 6 ms, of a budget of 2 s and 0.4 s a second. A new connection inherits the debt.
    let start = Instant::now();
    for _ in 0..5 {
        let (mut connection, frame) = (connect(&cluster, &relay_token).await, forge_request(1));
        for _ in 0..100 {
            assert_eq!(request_refusal(&mut connection, frame.clone()).await, Refusal::InvalidSignature);
        }
    }
    assert!(start.elapsed() > Duration::from_secs(2), "{:?}", start.elapsed());
}
