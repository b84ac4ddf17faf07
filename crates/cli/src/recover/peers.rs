//! Asks running nodes over the peer protocol, with the key of the stopped verifier.
//!
//! Every role answers there whether or not it is ready, and no token is needed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use attestlog_catchup::{SyncMessage, SyncReply, SyncRequest};
use attestlog_config::{ClusterDirectory, NodeAddresses};
use attestlog_consensus::Message;
use attestlog_driver::PeerFrame;
use attestlog_network::{Lane, PeerHandler, PeerNetwork, Runtimes, connect_socket};
use attestlog_types::{Membership, NodeIndex};
use bytes::Bytes;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

const RESEND_INTERVAL: Duration = Duration::from_millis(250);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_QUEUED_FRAMES: usize = 64;

pub struct PeerClient {
    network: PeerNetwork,
    frames: mpsc::Receiver<(NodeIndex, Bytes)>,
    addresses: BTreeMap<NodeIndex, NodeAddresses>,
    runtime: Runtime,
}

struct FrameSender(mpsc::SyncSender<(NodeIndex, Bytes)>);

impl PeerHandler for FrameSender {
    fn handle_frame(&self, from: NodeIndex, _: Lane, frame: Bytes) {
        // The request of a dropped reply is sent again.
        let _ = self.0.try_send((from, frame));
    }
    fn handle_connected(&self, _: NodeIndex) {}
    fn handle_disconnected(&self, _: NodeIndex) {}
}

impl PeerClient {
    pub fn start(directory: &ClusterDirectory, membership: &Membership) -> Result<Self> {
        let config = directory.load_peer_config(membership)?;
        let addresses = directory.load_roster_addresses(&membership.roster)?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let runtimes = Runtimes { control: runtime.handle().clone(), background: runtime.handle().clone() };
        let (sender, frames) = mpsc::sync_channel(MAX_QUEUED_FRAMES + 2 * addresses.len());
        let network = PeerNetwork::start(config, runtimes, Arc::new(FrameSender(sender)))?;
        Ok(Self { network, frames, addresses, runtime })
    }

    /// Returns those of `nodes` with an open port. While a node loads its state, only its client port is open.
    pub fn filter_started_nodes(&self, nodes: impl Iterator<Item = NodeIndex>) -> BTreeSet<NodeIndex> {
        let probe_port = |(node, address): (NodeIndex, String)| async move {
            connect_socket(&address, CONNECT_TIMEOUT).await.is_ok().then_some(node)
        };
        let ports = nodes.flat_map(|node| {
            let NodeAddresses { peer, client, .. } = &self.addresses[&node];
            [(node, peer.clone()), (node, client.clone())]
        });
        let results =
            self.runtime.block_on(async { ports.map(probe_port).collect::<JoinSet<_>>().join_all().await });
        results.into_iter().flatten().collect()
    }

    /// Sends `request` to each of `nodes` until `parse_reply` has accepted a message of each, `timeout` has
    /// passed, or `max_reply_count` have replied.
    pub fn collect_replies<T>(
        &self,
        nodes: &BTreeSet<NodeIndex>,
        request: &Message,
        timeout: Duration,
        max_reply_count: usize,
        parse_reply: impl Fn(Message) -> Option<T>,
    ) -> BTreeMap<NodeIndex, T> {
        let parse_frame =
            |frame| if let PeerFrame::Consensus(message) = frame { parse_reply(message) } else { None };
        self.collect_frames(
            nodes,
            &PeerFrame::Consensus(request.clone()),
            timeout,
            max_reply_count,
            parse_frame,
        )
    }

    /// Returns the last height in the archive of each of `nodes` that replies, or `None` if it cannot read that.
    pub fn collect_archive_heights(
        &self,
        nodes: &BTreeSet<NodeIndex>,
        timeout: Duration,
    ) -> BTreeMap<NodeIndex, Option<u64>> {
        let replies = self.collect_sync_replies(nodes, SyncRequest::ArchiveHeight, timeout).into_iter();
        let parse_height =
            |reply| if let SyncReply::ArchiveHeight(height) = reply { Some(height) } else { None };
        replies.map(|(node, reply)| (node, parse_height(reply))).collect()
    }

    pub fn collect_sync_replies(
        &self,
        nodes: &BTreeSet<NodeIndex>,
        request: SyncRequest,
        timeout: Duration,
    ) -> BTreeMap<NodeIndex, SyncReply> {
        let parse_frame = |frame| match frame {
            PeerFrame::Sync(SyncMessage::Reply(answered, reply)) if answered == request => Some(reply),
            _ => None,
        };
        let frame = PeerFrame::Sync(SyncMessage::Request(request));
        self.collect_frames(nodes, &frame, timeout, usize::MAX, parse_frame)
    }

    fn collect_frames<T>(
        &self,
        nodes: &BTreeSet<NodeIndex>,
        request: &PeerFrame,
        timeout: Duration,
        max_reply_count: usize,
        parse_frame: impl Fn(PeerFrame) -> Option<T>,
    ) -> BTreeMap<NodeIndex, T> {
        let (mut replies, start) = (BTreeMap::new(), Instant::now());
        let (frame, mut resend_time) = (request.encode(), start);
        while replies.len() < nodes.len().min(max_reply_count) && start.elapsed() < timeout {
            if Instant::now() >= resend_time {
                resend_time = Instant::now() + RESEND_INTERVAL;
                for node in nodes.iter().filter(|node| !replies.contains_key(*node)) {
                    self.network.send(*node, request.select_lane(), frame.clone());
                }
            }
            if let Ok((from, frame)) = self.frames.recv_timeout(RESEND_INTERVAL)
                && nodes.contains(&from)
                && let Some(reply) = PeerFrame::decode(&frame).ok().and_then(&parse_frame)
            {
                replies.insert(from, reply);
            }
        }
        replies
    }
}
