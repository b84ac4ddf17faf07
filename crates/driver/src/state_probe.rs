//! Finds out at start-up whether the state on disk is so old that loading it would be wasted time.

use attestlog_catchup::SyncReply;
use attestlog_consensus::StateSyncThreshold;
use attestlog_replica::Replica;
use attestlog_types::NodeIndex;

use crate::NodeSettings;

const MAX_ASKED_PEERS: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct ProbeSettings {
    /// A node that stopped more recently loads its state at once.
    pub min_log_age_us: u64,
    /// A smaller state loads in about the time that the probe can take.
    pub min_account_count: u64,
    pub timeout_us: u64,
}

impl Default for ProbeSettings {
    fn default() -> Self {
        Self { min_log_age_us: 20_000_000, min_account_count: 2_000_000, timeout_us: 500_000 }
    }
}

/// Without a proof from a peer the state is loaded, so a cluster that was down as a whole restarts from its disks.
pub struct StateProbe {
    threshold: StateSyncThreshold,
    unanswered_peers: Vec<NodeIndex>,
}

impl StateProbe {
    /// Returns `None` if the node should load its state at once.
    pub fn new(replica: &Replica, settings: &NodeSettings, wall_us: u64) -> Option<Self> {
        let genesis = &replica.genesis;
        let should_probe = genesis.account_count >= settings.probe.min_account_count
            && wall_us >= replica.chain.get_head().timestamp_us + settings.probe.min_log_age_us;
        let verifiers = replica.get_committee().get_verifiers();
        let peers = verifiers.clone().cycle().skip(usize::from(replica.node) + 1).take(verifiers.len());
        let unanswered_peers: Vec<_> =
            peers.filter(|peer| *peer != replica.node).take(MAX_ASKED_PEERS).collect();
        let threshold = settings.core.state_sync_threshold?;
        (should_probe && !unanswered_peers.is_empty()).then_some(Self { threshold, unanswered_peers })
    }

    /// Returns the peers to send `SyncRequest::Head` to.
    pub fn list_peers(&self) -> Vec<NodeIndex> {
        self.unanswered_peers.clone()
    }

    /// Returns whether to load the state, once that is known. After `ProbeSettings::timeout_us`, load it.
    pub fn handle_reply(&mut self, replica: &Replica, from: NodeIndex, reply: &SyncReply) -> Option<bool> {
        let index = self.unanswered_peers.iter().position(|peer| *peer == from)?;
        self.unanswered_peers.swap_remove(index);
        let own_head = replica.chain.get_head();
        let is_state_sync_due = matches!(reply, SyncReply::Head { header, certificate }
            if self.threshold.is_exceeded(&own_head, header)
                && certificate.check_finalizes(header).is_ok()
                && replica.get_membership().epochs.verify_certificate(certificate).is_ok());
        (is_state_sync_due || self.unanswered_peers.is_empty()).then_some(!is_state_sync_due)
    }
}
