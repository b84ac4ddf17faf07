//! What one node knows about the members: the epochs, the nodes that join or leave, and its own part.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::epoch::{EpochChain, EpochConfig, Member};
use crate::{Committee, Genesis, Header, NodeIndex, Roster, SigningKey};

/// The previous epoch's nodes and keys stay connected for at least this long after a boundary (E6).
pub const TRANSITION_US: u64 = 5_000_000;

/// Immutable. A node replaces it at a boundary, when a change is scheduled or cancelled, and after a transition.
#[derive(Debug)]
pub struct Membership {
    pub epochs: EpochChain,
    /// The successor of the latest epoch, if the log has scheduled one.
    pub scheduled: Option<Arc<EpochConfig>>,
    pub is_in_transition: bool,
    /// This node as of the latest epoch that holds it, or else as scheduled. Its role never changes.
    pub own: Member,
    /// The private key of `own`.
    pub key: SigningKey,
    /// The latest committee, with the other nodes of `roster` as observers.
    pub committee: Arc<Committee>,
    pub roster: Arc<Roster>,
}

impl Membership {
    pub fn new(
        epochs: EpochChain,
        scheduled: Option<Arc<EpochConfig>>,
        is_in_transition: bool,
        own: Member,
        key: SigningKey,
    ) -> Self {
        let latest = epochs.get_latest();
        let previous = latest.epoch.checked_sub(1).filter(|_| is_in_transition);
        let previous = previous.and_then(|epoch| epochs.get_committee(epoch)).map(|it| it.get_config());
        let mut nodes: BTreeMap<_, _> =
            latest.iter_members().map(|(id, member)| (id, member.clone())).collect();
        let mut other_keys = Vec::new();
        let neighbors = previous.into_iter().chain(&scheduled).flat_map(|config| &config.nodes);
        for member in [&own].into_iter().chain(neighbors) {
            if nodes.entry(member.id).or_insert_with(|| member.clone()).public_key != member.public_key {
                other_keys.push((member.id, member.public_key));
            }
        }
        let is_retired = |member: &&Member| {
            latest.find_member(member.id).is_some_and(|it| it.public_key != member.public_key)
        };
        let retired_keys =
            previous.iter().flat_map(|it| &it.nodes).filter(is_retired).map(|it| it.public_key).collect();
        let committee = latest.with_observers(nodes.values().filter(|it| !latest.is_member(it.id)).cloned());
        let nodes = nodes.into_values().map(|member| Member { stake: 0, ..member }).collect();
        let config = EpochConfig { epoch: 0, nodes, ..EpochConfig::clone(latest.get_config()) };
        let nodes = Arc::new(
            Committee::new(config.into(), *epochs.get_genesis().get_header())
                .with_lineage(epochs.get_lineage().clone()),
        );
        let (committee, roster) = (Arc::new(committee), Arc::new(Roster { nodes, other_keys, retired_keys }));
        Self { epochs, scheduled, is_in_transition, own, key, committee, roster }
    }

    /// Panics unless `node` is a node of `genesis`.
    pub fn from_genesis(genesis: Arc<Genesis>, node: NodeIndex, key: SigningKey) -> Arc<Self> {
        let own = genesis.get_first_committee().get_node(node).clone();
        Arc::new(Self::new(EpochChain::new(genesis), None, false, own, key))
    }

    pub fn is_member(&self) -> bool {
        self.epochs.get_latest().is_member(self.own.id)
    }

    /// Returns the first epoch without this node, if it has been removed.
    pub fn find_removal(&self) -> Option<&Committee> {
        if self.is_member() {
            return None;
        }
        let committees = self.epochs.get_committees();
        let last_index = committees.iter().rposition(|committee| committee.is_member(self.own.id))?;
        Some(&committees[last_index + 1])
    }
}

/// Returns whether a node whose final block is `head` still needs the previous epoch's nodes at `time_us`. They
/// may hold the only copies of its last blocks until the latest epoch has a final block.
pub fn is_in_transition(epochs: &EpochChain, head: &Header, time_us: u64) -> bool {
    let latest = epochs.get_latest();
    let end_us = latest.get_base_header().timestamp_us.saturating_add(TRANSITION_US);
    latest.epoch > 0 && (head.epoch < latest.epoch || time_us < end_us)
}
