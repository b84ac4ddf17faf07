//! The peer mesh over loopback.

mod common;

use std::sync::Arc;

use attestlog_network::{
    DisseminationConfig, DisseminationMethod, Lane, PeerConfig, PeerHandler, PeerNetwork, PeerQuery,
    Runtimes, StartError, query_peer,
};
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::epoch::{EpochChain, EpochConfig};
use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::{Committee, Membership, NodeIndex, PublicKey, Role, Roster};
use bytes::Bytes;
use common::{wait_until, with_timeout};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

/// Nothing can listen on port 0, so a dial fails at once.
const UNREACHABLE_ADDRESS: &str = "127.0.0.1:0";

#[derive(Default)]
struct Recorder {
    frames: Mutex<Vec<(NodeIndex, Lane, Bytes)>>,
    connected: Mutex<Vec<NodeIndex>>,
    disconnected: Mutex<Vec<NodeIndex>>,
}

impl PeerHandler for Recorder {
    fn handle_frame(&self, from: NodeIndex, lane: Lane, frame: Bytes) {
        self.frames.lock().push((from, lane, frame));
    }

    fn answer_query(&self, key: &PublicKey, query: PeerQuery) -> Option<Vec<u8>> {
        let PeerQuery::EpochProofs { from_epoch } = query else { return None };
        (*key == derive_test_key("retired").get_public_key()).then(|| vec![from_epoch as u8; 100_000])
    }

    fn handle_connected(&self, peer: NodeIndex) {
        self.connected.lock().push(peer);
    }

    fn handle_disconnected(&self, peer: NodeIndex) {
        self.disconnected.lock().push(peer);
    }
}

struct Node {
    index: NodeIndex,
    network: PeerNetwork,
    recorder: Arc<Recorder>,
}

impl Node {
    fn start(config: PeerConfig) -> Result<Self, StartError> {
        let runtimes = Runtimes { control: Handle::current(), background: Handle::current() };
        Self::start_on(config, runtimes)
    }

    fn start_on(config: PeerConfig, runtimes: Runtimes) -> Result<Self, StartError> {
        let (index, recorder) = (config.node, Arc::new(Recorder::default()));
        Ok(Self { index, network: PeerNetwork::start(config, runtimes, recorder.clone())?, recorder })
    }

    fn learn_address(&self, other: &Node) {
        self.network.set_peer_address(other.index, other.network.get_local_address().to_string());
    }

    async fn take_frames(&self, count: usize) -> Vec<(NodeIndex, Lane, Bytes)> {
        wait_until(async || self.recorder.frames.lock().len() >= count).await;
        std::mem::take(&mut self.recorder.frames.lock())
    }

    async fn wait_until_connected(&self, peer: NodeIndex) {
        let is_connected = |lane| self.network.is_connected(peer, lane);
        wait_until(async || is_connected(Lane::Control) && is_connected(Lane::Bulk)).await;
    }
}

fn create_cluster(verifier_count: usize) -> TestCluster {
    TestCluster::new(&vec![1; verifier_count], 1, 2)
}

fn create_config(cluster: &TestCluster, node: NodeIndex) -> PeerConfig {
    PeerConfig {
        roster: Roster::from_genesis(&cluster.genesis).into(),
        node,
        key: cluster.node_keys[usize::from(node)].clone(),
        listen_address: "127.0.0.1:0".into(),
        peer_addresses: cluster
            .committee
            .get_nodes()
            .map(|peer| (peer, UNREACHABLE_ADDRESS.into()))
            .collect(),
        dissemination: DisseminationConfig::default(),
    }
}

/// Returns the verifiers, then the sequencer, once its links are up.
async fn start_nodes(cluster: &TestCluster, dissemination: DisseminationConfig) -> Vec<Node> {
    let start = |node| Node::start(PeerConfig { dissemination, ..create_config(cluster, node) }).unwrap();
    let nodes: Vec<Node> = cluster.committee.get_nodes().map(start).collect();
    for node in &nodes {
        nodes.iter().for_each(|other| node.learn_address(other));
    }
    let (sequencer, verifiers) = nodes.split_last().unwrap();
    for verifier in verifiers {
        sequencer.wait_until_connected(verifier.index).await;
        verifier.wait_until_connected(sequencer.index).await;
    }
    nodes
}

#[tokio::test]
async fn parts_of_a_large_frame_are_reported_once_for_its_peer_and_lane() {
    let nodes = start_nodes(&create_cluster(2), DisseminationConfig::default()).await;
    assert!(nodes[0].network.send(1, Lane::Sync, vec![7; 1 << 20].into()));
    nodes[1].take_frames(1).await;
    let links = [(0, Lane::Bulk), (2, Lane::Sync), (0, Lane::Sync), (0, Lane::Sync)];
    let flags = links.map(|(peer, lane)| nodes[1].network.take_frame_progress(peer, lane));
    assert_eq!(flags, [false, false, true, false]);
}

#[tokio::test]
async fn links_between_verifiers_open_on_demand_and_keep_order() {
    let nodes = start_nodes(&create_cluster(2), DisseminationConfig::default()).await;
    for lane in Lane::ALL {
        assert!(!nodes[0].network.is_connected(1, lane));
        let expected: Vec<_> = (0..200)
            .map(|index| {
                (
                    0,
                    lane,
                    Bytes::from(vec![index as u8; index * if lane == Lane::Control { 40 } else { 200 }]),
                )
            })
            .collect();
        assert!(expected.iter().all(|(_, _, frame)| nodes[0].network.send(1, lane, frame.clone())));
        assert_eq!(nodes[1].take_frames(expected.len()).await, expected);
        assert_eq!(nodes[1].network.get_statistics(lane).received_frames, 200);
    }
    assert!(!nodes[0].network.send(0, Lane::Control, Bytes::new()));
    assert!(!nodes[0].network.send(99, Lane::Control, Bytes::new()));
}

#[tokio::test]
async fn control_frame_above_the_limit_of_a_verifier_closes_the_connection() {
    let nodes = start_nodes(&create_cluster(2), DisseminationConfig::default()).await;
    assert!(nodes[0].network.send(1, Lane::Control, vec![0; 64 << 10].into()));
    wait_until(async || nodes[1].recorder.disconnected.lock().contains(&0)).await;
    assert_eq!(nodes[1].network.get_statistics(Lane::Control).received_frames, 0);
}

#[tokio::test]
async fn frames_beyond_the_budget_are_delayed_and_not_lost() {
    let nodes = start_nodes(&create_cluster(2), DisseminationConfig::default()).await;
    // The Sync lane takes 1 MB/s, after 5 MB.
    assert!((0..2).all(|_| nodes[0].network.send(1, Lane::Sync, vec![0; 5_500_000].into())));
    let start = std::time::Instant::now();
    assert_eq!(nodes[1].take_frames(2).await.len(), 2);
    assert!(start.elapsed().as_millis() >= 490, "{:?}", start.elapsed());
}

#[tokio::test]
async fn simultaneous_dials_lose_no_frame_and_report_no_disconnection() {
    let nodes = start_nodes(&create_cluster(6), DisseminationConfig::default()).await;
    let verifiers = &nodes[..6];
    for _ in 0..250 {
        for node in verifiers {
            for peer in (0..6).filter(|&peer| peer != node.index) {
                assert!(node.network.send(peer, Lane::Control, vec![0; 8_000].into()));
            }
        }
        tokio::task::yield_now().await;
    }
    for node in verifiers {
        assert_eq!(node.take_frames(1250).await.len(), 1250);
        assert!(node.recorder.disconnected.lock().is_empty());
    }
}

#[tokio::test]
async fn stopped_node_is_reported_and_reconnects_from_a_new_address() {
    let cluster = create_cluster(1);
    let nodes = start_nodes(&cluster, DisseminationConfig::default()).await;
    let sequencer = &nodes[1];
    sequencer.network.set_peer_address(0, UNREACHABLE_ADDRESS.into());
    nodes[0].network.shut_down().await;
    wait_until(async || sequencer.recorder.disconnected.lock().contains(&0)).await;

    let moved = Node::start(create_config(&cluster, 0)).unwrap();
    moved.learn_address(sequencer);
    sequencer.wait_until_connected(0).await;
    sequencer.network.send(0, Lane::Control, "proposal".into());
    assert_eq!(moved.take_frames(1).await, [(1, Lane::Control, "proposal".into())]);
}

#[tokio::test]
async fn new_connection_replaces_one_that_is_still_open() {
    let cluster = create_cluster(1);
    let sequencer = Node::start(create_config(&cluster, 1)).unwrap();
    let mut incarnations = Vec::new();
    for connection_count in 1..=3 {
        let verifier = Node::start(create_config(&cluster, 0)).unwrap();
        verifier.learn_address(&sequencer);
        verifier.wait_until_connected(1).await;
        verifier.network.set_peer_address(1, UNREACHABLE_ADDRESS.into());
        wait_until(async || sequencer.recorder.connected.lock().len() == connection_count).await;
        sequencer.network.send(0, Lane::Control, "proposal".into());
        assert_eq!(verifier.take_frames(1).await.len(), 1);
        incarnations.push(verifier);
    }
    assert!(sequencer.recorder.disconnected.lock().is_empty());
}

#[tokio::test]
async fn unresponsive_peer_fills_only_its_own_queue() {
    let cluster = create_cluster(2);
    let [verifier, sequencer] = [0, 2].map(|node| Node::start(create_config(&cluster, node)).unwrap());
    let unresponsive = TcpListener::bind("127.0.0.1:0").await.unwrap();
    sequencer.network.set_peer_address(1, unresponsive.local_addr().unwrap().to_string());
    verifier.learn_address(&sequencer);
    sequencer.wait_until_connected(0).await;

    let frame = Bytes::from(vec![0; 1 << 20]);
    let queued_count = (0..100).filter(|_| sequencer.network.send(1, Lane::Bulk, frame.clone())).count();
    assert!(sequencer.network.get_queued_bytes(1, Lane::Bulk) <= Lane::Bulk.get_max_queued_bytes());
    assert_eq!(sequencer.network.get_statistics(Lane::Bulk).dropped_frames, 100 - queued_count as u64);
    assert!(sequencer.network.send(0, Lane::Bulk, frame.clone()));
    assert_eq!(verifier.take_frames(1).await, [(2, Lane::Bulk, frame)]);
}

#[tokio::test]
async fn plain_text_and_other_clusters_are_rejected() {
    let cluster = create_cluster(1);
    let sequencer = Node::start(create_config(&cluster, 1)).unwrap();
    let mut plain = TcpStream::connect(sequencer.network.get_local_address()).await.unwrap();
    plain.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let _closed_or_reset = with_timeout(plain.read_to_end(&mut Vec::new())).await;

    // The same node keys in another genesis.
    let other = Node::start(create_config(&TestCluster::new(&[2], 1, 2), 0)).unwrap();
    other.learn_address(&sequencer);
    other.network.send(1, Lane::Sync, "request".into());
    wait_until(async || other.network.get_statistics(Lane::Sync).dropped_frames == 1).await;
    assert!(sequencer.recorder.connected.lock().is_empty() && sequencer.recorder.frames.lock().is_empty());
}

#[tokio::test]
async fn only_nodes_of_one_incarnation_connect() {
    let cluster = create_cluster(2);
    let mut epochs = EpochChain::new(cluster.genesis.clone());
    let proof =
        TestKeys::new(&cluster).prove_recovery(&epochs, *cluster.genesis.get_header(), Vec::new(), u64::MAX);
    epochs.append_link(proof).unwrap();
    let [recovered, sequencer] = [0, 2].map(|node| {
        let (config, own) = (create_config(&cluster, node), cluster.committee.get_node(node).clone());
        let roster = Membership::new(epochs.clone(), None, false, own, config.key.clone()).roster;
        Node::start(PeerConfig { roster, ..config }).unwrap()
    });
    let replaced = Node::start(create_config(&cluster, 1)).unwrap();
    for (dialer, listener) in [(&replaced, &sequencer), (&sequencer, &replaced)] {
        dialer.learn_address(listener);
        dialer.network.send(listener.index, Lane::Sync, "request".into());
        wait_until(async || dialer.network.get_statistics(Lane::Sync).dropped_frames == 1).await;
    }
    recovered.learn_address(&sequencer);
    recovered.wait_until_connected(2).await;
    assert!(
        !sequencer.recorder.connected.lock().contains(&1) && replaced.recorder.connected.lock().is_empty()
    );
}

#[tokio::test]
async fn key_that_differs_from_the_genesis_is_a_start_error() {
    let config = PeerConfig { key: derive_test_key("other"), ..create_config(&create_cluster(1), 0) };
    assert!(Node::start(config).is_err_and(|error| error.to_string().contains("expected one of")));
}

#[tokio::test]
async fn control_lane_does_not_depend_on_the_background_runtime() {
    let cluster = create_cluster(1);
    let background =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let runtimes = Runtimes { control: Handle::current(), background: background.handle().clone() };
    let [verifier, sequencer] =
        [0, 1].map(|node| Node::start_on(create_config(&cluster, node), runtimes.clone()).unwrap());
    verifier.learn_address(&sequencer);
    verifier.wait_until_connected(1).await;
    sequencer.wait_until_connected(0).await;
    tokio::task::spawn_blocking(|| drop(background)).await.unwrap();
    verifier.network.send(1, Lane::Control, "vote".into());
    assert_eq!(sequencer.take_frames(1).await, [(0, Lane::Control, "vote".into())]);
}

#[tokio::test]
async fn every_method_delivers_from_the_origin() {
    use DisseminationMethod::{Automatic, Direct, Stripes};
    for (method, is_relayed) in [(Automatic, false), (Direct, false), (Stripes, true)] {
        let dissemination = DisseminationConfig { method, ..DisseminationConfig::default() };
        let nodes = start_nodes(&create_cluster(7), dissemination).await;
        let large: Bytes = (0..1_000_003u32).map(|index| (index % 251) as u8).collect();
        for (payload, lane) in [(Bytes::from("small"), Lane::Control), (large, Lane::Bulk)] {
            nodes[7].network.disseminate(payload.clone());
            for node in &nodes[..7] {
                assert!(node.take_frames(1).await == [(7, lane, payload.clone())], "{method:?}");
            }
        }
        let has_relayed = |node: &Node| node.network.get_statistics(Lane::Bulk).sent_bytes > 100_000;
        wait_until(async || nodes[..7].iter().any(has_relayed) == is_relayed).await;
    }
}

#[tokio::test]
async fn payload_is_repaired_when_relays_cannot_reach_each_other() {
    let dissemination = DisseminationConfig {
        method: DisseminationMethod::Stripes,
        max_direct_egress_bytes: 0,
        ..DisseminationConfig::default()
    };
    let nodes = start_nodes(&create_cluster(7), dissemination).await;
    for node in &nodes[..7] {
        (0..7).for_each(|peer| node.network.set_peer_address(peer, UNREACHABLE_ADDRESS.into()));
    }
    nodes[7].network.disseminate("block".into());
    for node in &nodes[..7] {
        assert_eq!(node.take_frames(1).await, [(7, Lane::Bulk, "block".into())]);
    }
}

fn create_roster(cluster: &TestCluster, change: impl FnOnce(&mut EpochConfig)) -> Roster {
    let mut config = EpochConfig::clone(cluster.committee.get_config());
    change(&mut config);
    Roster {
        nodes: Arc::new(Committee::new(config.into(), *cluster.genesis.get_header())),
        other_keys: Vec::new(),
        retired_keys: Vec::new(),
    }
}

#[tokio::test]
async fn node_connects_while_it_is_in_the_roster_and_not_before_or_after() {
    let (cluster, key) = (create_cluster(1), derive_test_key("guest"));
    let sequencer = Node::start(create_config(&cluster, 1)).unwrap();
    let add_guest = |config: &mut EpochConfig| {
        config.add_member("guest", Role::Observer, 0, key.get_public_key());
    };
    let roster = Arc::new(create_roster(&cluster, add_guest));
    let guest =
        Node::start(PeerConfig { roster: roster.clone(), node: 2, key, ..create_config(&cluster, 0) })
            .unwrap();
    guest.learn_address(&sequencer);
    let wait_for_refusal = async || {
        let dropped_count = guest.network.get_statistics(Lane::Control).dropped_frames;
        guest.network.send(1, Lane::Control, "refused".into());
        wait_until(async || guest.network.get_statistics(Lane::Control).dropped_frames > dropped_count).await;
    };
    wait_for_refusal().await;

    sequencer.network.set_roster(roster, &cluster.node_keys[1]).unwrap();
    guest.wait_until_connected(1).await;
    guest.network.send(1, Lane::Control, "admitted".into());
    assert_eq!(sequencer.take_frames(1).await, [(2, Lane::Control, "admitted".into())]);

    sequencer.network.set_roster(create_roster(&cluster, |_| {}).into(), &cluster.node_keys[1]).unwrap();
    wait_until(async || !guest.network.is_connected(1, Lane::Control)).await;
    wait_for_refusal().await;
    assert!(!sequencer.network.send(2, Lane::Control, "removed".into()));
    assert!(sequencer.recorder.frames.lock().is_empty());
}

#[tokio::test]
async fn node_replaces_its_connections_when_its_key_changes_and_the_old_key_is_refused() {
    let (cluster, next_key) = (create_cluster(1), derive_test_key("next"));
    let [verifier, sequencer] = [0, 1].map(|node| Node::start(create_config(&cluster, node)).unwrap());
    verifier.learn_address(&sequencer);
    verifier.wait_until_connected(1).await;
    let next_roster =
        create_roster(&cluster, |config| config.nodes[0].public_key = next_key.get_public_key());
    let other_keys = vec![(0, cluster.node_keys[0].get_public_key())];
    let transition_roster = Arc::new(Roster { other_keys, ..next_roster.clone() });
    sequencer.network.set_roster(transition_roster.clone(), &cluster.node_keys[1]).unwrap();
    verifier.network.set_roster(transition_roster, &next_key).unwrap();
    wait_until(async || sequencer.recorder.connected.lock().len() == 2).await;

    sequencer.network.set_roster(next_roster.into(), &cluster.node_keys[1]).unwrap();
    let old_process = Node::start(create_config(&cluster, 0)).unwrap();
    old_process.learn_address(&sequencer);
    old_process.network.send(1, Lane::Control, "old key".into());
    wait_until(async || old_process.network.get_statistics(Lane::Control).dropped_frames == 1).await;
    sequencer.network.send(0, Lane::Control, "new key".into());
    assert_eq!(verifier.take_frames(1).await, [(1, Lane::Control, "new key".into())]);
    assert!(sequencer.recorder.disconnected.lock().is_empty() && sequencer.recorder.frames.lock().is_empty());
}

#[tokio::test]
async fn epoch_proofs_go_to_the_keys_that_the_handler_knows() {
    let cluster = create_cluster(1);
    let node = Node::start(create_config(&cluster, 0)).unwrap();
    let (address, cluster_id) =
        (node.network.get_local_address().to_string(), cluster.genesis.get_cluster_id());
    let fetch = async |label| {
        query_peer(&address, cluster_id, &derive_test_key(label), PeerQuery::EpochProofs { from_epoch: 7 })
            .await
    };
    assert_eq!(fetch("retired").await.unwrap(), vec![7; 100_000]);
    assert!(fetch("unknown").await.is_err_and(|error| error.to_string().contains("no other member")));
}

#[tokio::test]
async fn previous_key_neither_speaks_for_its_node_nor_takes_over_its_link() {
    let cluster = create_cluster(1);
    let (mut keys, mut epochs) = (TestKeys::new(&cluster), EpochChain::new(cluster.genesis.clone()));
    let mut config = cluster.committee.get_config().create_successor();
    config.nodes[0].public_key = keys.add_key("next");
    epochs.append_proof(keys.prove_boundary(&epochs, cluster.genesis.get_header(), config.clone())).unwrap();
    let roster =
        Membership::new(epochs, None, true, config.nodes[1].clone(), cluster.node_keys[1].clone()).roster;
    let [old_process, verifier, sequencer] =
        [0, 0, 1].map(|node| Node::start(create_config(&cluster, node)).unwrap());
    sequencer.network.set_roster(roster.clone(), &cluster.node_keys[1]).unwrap();
    verifier.network.set_roster(roster, &derive_test_key("next")).unwrap();

    old_process.learn_address(&sequencer);
    old_process.wait_until_connected(1).await;
    old_process.network.send(1, Lane::Control, "old key".into());
    wait_until(async || sequencer.network.get_statistics(Lane::Control).received_frames == 1).await;
    verifier.learn_address(&sequencer);
    verifier.wait_until_connected(1).await;
    verifier.network.send(1, Lane::Control, "new key".into());
    assert_eq!(sequencer.take_frames(1).await, [(0, Lane::Control, "new key".into())]);

    let second_process = Node::start(create_config(&cluster, 0)).unwrap();
    second_process.learn_address(&sequencer);
    wait_until(async || !second_process.recorder.disconnected.lock().is_empty()).await;
    sequencer.network.send(0, Lane::Control, "reply".into());
    assert_eq!(verifier.take_frames(1).await, [(1, Lane::Control, "reply".into())]);
}
