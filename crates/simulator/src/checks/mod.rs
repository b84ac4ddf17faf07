//! Checks the promises from outside the replicas, using only what nodes send, publish and answer.

mod answers;
mod block_time;
mod chain;
mod epochs;
mod incarnations;
// The ledger's tests compare the ledger with this model, which shares no code with it.
#[path = "../../../ledger/tests/ledger/model.rs"]
mod model;
mod signatures;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use attestlog_consensus::TimeoutSignature;
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::epoch::{EpochChain, EpochConfig};
use attestlog_types::testing::TestCluster;
use attestlog_types::{Hash, NodeIndex, TransferId, Vote};

pub(crate) use self::chain::ReferenceChain;

pub(crate) use self::epochs::is_blocking;
use crate::world::ProcessIndex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ViolationKind {
    /// Finality certificates for conflicting blocks could be assembled.
    Fork,
    /// An honest verifier attested, or a quorum certified, a block that the reference execution rejects.
    InvalidBlock,
    /// An honest node signed conflicting statements.
    Equivocation,
    /// A published block, a receipt, a balance or an absence statement contradicts the final chain.
    WrongAnswer,
    /// A node became readable at a lower height than before.
    StaleRead,
    /// No honest node holds a final block that is within the retention.
    LostHistory,
    NoProgress,
    /// An honest process used more memory or did more work than `Setup::max_usage`.
    ExcessiveUsage,
    /// Production code panicked, or failed without an injected fault.
    UnexpectedFailure,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{kind:?} at {time_us} us: {detail}")]
pub struct Violation {
    pub kind: ViolationKind,
    pub time_us: u64,
    pub detail: String,
}

/// A verifier that lost synced data, and therefore counts as faulty stake.
#[derive(Clone, Copy)]
struct LostRecord {
    /// The verifier has rejoined once it commits above this view.
    last_signed_view: u64,
    /// Nothing on the disk shows the loss, so the verifier may equivocate up to `last_signed_view`.
    is_hidden: bool,
}

pub(crate) struct Checker {
    cluster: Rc<TestCluster>,
    now_us: u64,
    /// The first violation.
    pub violation: Option<Violation>,
    pub chain: ReferenceChain,
    pub epochs: EpochChain,
    /// The change that the operators are making.
    pub planned_config: Option<Arc<EpochConfig>>,
    /// The latest epoch of which a node has proposed a boundary.
    pub last_boundary_epoch: Option<u64>,
    pub keys: TestKeys,
    /// Byzantine verifiers are assumed to sign every vote and timeout, whether or not they send it.
    byzantine_nodes: BTreeSet<NodeIndex>,
    /// Verifiers with an injected execution fault, which may attest an invalid block.
    pub diverging_nodes: BTreeSet<NodeIndex>,
    lost_records: BTreeMap<NodeIndex, LostRecord>,
    /// The highest view of a signature that a verifier may have lost with a disk. It stays after the verifier rejoins.
    last_lost_views: BTreeMap<NodeIndex, u64>,
    last_signed_views: BTreeMap<NodeIndex, u64>,
    committed_heights: BTreeMap<NodeIndex, u64>,
    /// The honest signers of each vote.
    voters: BTreeMap<Vote, BTreeSet<NodeIndex>>,
    /// The votes for which a certificate could be assembled.
    certified_votes: BTreeSet<Vote>,
    /// By view, the timeouts of honest verifiers.
    timeouts: BTreeMap<u64, Vec<TimeoutSignature>>,
    /// By view and height, the proposals of honest sequencers.
    proposals: BTreeMap<(u64, u64), Hash>,
    readable_heights: BTreeMap<ProcessIndex, u64>,
    /// The ids in absence statements.
    absent_ids: BTreeSet<TransferId>,
    /// The most that each wall clock has been ahead of the true time, among the leads that the cluster may follow.
    wall_clock_leads_us: BTreeMap<NodeIndex, u64>,
}

impl Checker {
    pub fn new(cluster: Rc<TestCluster>, byzantine_nodes: BTreeSet<NodeIndex>) -> Self {
        Self {
            now_us: 0,
            violation: None,
            chain: ReferenceChain::new(cluster.genesis.clone()),
            epochs: EpochChain::new(cluster.genesis.clone()),
            planned_config: None,
            last_boundary_epoch: None,
            keys: TestKeys::new(&cluster),
            byzantine_nodes,
            diverging_nodes: BTreeSet::new(),
            lost_records: BTreeMap::new(),
            last_lost_views: BTreeMap::new(),
            last_signed_views: BTreeMap::new(),
            committed_heights: BTreeMap::new(),
            voters: BTreeMap::new(),
            certified_votes: BTreeSet::new(),
            timeouts: BTreeMap::new(),
            proposals: BTreeMap::new(),
            readable_heights: BTreeMap::new(),
            absent_ids: BTreeSet::new(),
            wall_clock_leads_us: BTreeMap::new(),
            cluster,
        }
    }

    pub fn set_time(&mut self, now_us: u64) {
        self.now_us = now_us;
    }

    pub fn report_violation(&mut self, kind: ViolationKind, detail: String) {
        self.violation.get_or_insert(Violation { kind, time_us: self.now_us, detail });
    }

    pub fn get_max_clock_skew_us(&self) -> u64 {
        u64::from(self.get_committee().max_clock_skew_ms) * 1000
    }

    pub fn is_byzantine(&self, node: NodeIndex) -> bool {
        self.byzantine_nodes.contains(&node)
    }

    /// Returns whether less than a third of the stake is faulty even if `node` becomes faulty too.
    pub fn can_become_faulty(&self, node: NodeIndex) -> bool {
        self.can_all_become_faulty(&[node], |_| false)
    }

    /// A verifier whose loss of data is visible does not count if `has_rejoined`.
    pub fn can_all_become_faulty(
        &self,
        nodes: &[NodeIndex],
        has_rejoined: impl Fn(NodeIndex) -> bool,
    ) -> bool {
        let lost_records =
            self.lost_records.iter().filter(|(node, lost)| lost.is_hidden || !has_rejoined(**node));
        let faulty_nodes = self.byzantine_nodes.iter().chain(&self.diverging_nodes).chain(nodes);
        let faulty_nodes: BTreeSet<_> =
            faulty_nodes.chain(lost_records.map(|(node, _)| node)).copied().collect();
        !self.iter_active_configs().any(|config| is_blocking(config, |node| faulty_nodes.contains(&node)))
    }

    pub fn record_lost_disk(&mut self, node: NodeIndex, is_hidden: bool) {
        let last_signed_view = self.last_signed_views.get(&node).copied().unwrap_or(0);
        let is_hidden = is_hidden || self.lost_records.get(&node).is_some_and(|lost| lost.is_hidden);
        self.lost_records.insert(node, LostRecord { last_signed_view, is_hidden });
        self.last_lost_views.insert(node, last_signed_view);
    }

    /// A false amnesia is safe, but it uses up the fault budget: after a power cut it could stop the log.
    pub fn observe_amnesia(&mut self, node: NodeIndex, reason: &str) {
        // A verifier that has rejoined with one kind of vote can still meet a lost signature of another kind.
        let is_signature_lost = parse_signature_view(reason)
            .zip(self.last_lost_views.get(&node))
            .is_some_and(|(view, last_lost_view)| view <= *last_lost_view);
        if !self.is_byzantine(node) && !self.lost_records.contains_key(&node) && !is_signature_lost {
            let detail = format!("verifier {node} lost no synced data, but reports that {reason}");
            self.report_violation(ViolationKind::UnexpectedFailure, detail);
        }
    }
}

/// Returns the view of the signature that the reason of an amnesia names, if any.
fn parse_signature_view(reason: &str) -> Option<u64> {
    reason.split_once("view: ")?.1.split([',', ' ']).next()?.parse().ok()
}
