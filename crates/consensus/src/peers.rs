//! The failure detector.

use attestlog_types::NodeIndex;

#[derive(Clone, Copy, Debug, Default)]
struct Peer {
    last_heard_us: Option<u64>,
    is_disconnected: bool,
}

#[derive(Debug)]
pub(crate) struct Peers {
    peers: Vec<Peer>,
    silence_timeout_us: u64,
}

impl Peers {
    pub fn new(node_count: usize, silence_timeout_us: u64) -> Self {
        Self { peers: vec![Peer::default(); node_count], silence_timeout_us }
    }

    pub fn reserve_ids(&mut self, id_limit: usize) {
        self.peers.resize(self.peers.len().max(id_limit), Peer::default());
    }

    pub fn record_message(&mut self, node: NodeIndex, now_us: u64) {
        self.peers[usize::from(node)].last_heard_us = Some(now_us);
    }

    pub fn record_connection(&mut self, node: NodeIndex, now_us: u64) {
        self.peers[usize::from(node)] = Peer { last_heard_us: Some(now_us), is_disconnected: false };
    }

    pub fn record_disconnection(&mut self, node: NodeIndex) {
        self.peers[usize::from(node)].is_disconnected = true;
    }

    pub fn get_last_heard_us(&self, node: NodeIndex) -> Option<u64> {
        self.peers[usize::from(node)].last_heard_us
    }

    pub fn is_connected(&self, node: NodeIndex) -> bool {
        self.peers
            .get(usize::from(node))
            .is_some_and(|peer| peer.last_heard_us.is_some() && !peer.is_disconnected)
    }

    /// Meaningful for sequencers, which send heartbeats.
    pub fn is_live(&self, node: NodeIndex, now_us: u64) -> bool {
        let peer = &self.peers[usize::from(node)];
        !peer.is_disconnected
            && peer.last_heard_us.is_some_and(|time| now_us < time + self.silence_timeout_us)
    }
}
