//! What differs between reads over the nodes' client ports and reads over HTTP.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::holdings::LogStart;
use attestlog_types::wire::{Query, QueryReply};
use attestlog_types::{Committee, NodeIndex, Role, TransferId};

use super::Reader;
use super::hedging::HedgeSchedule;
use crate::verifier::Evidence;
use crate::{NodeError, ReadError};

/// The peers that a read asks, unless its reader is pinned.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Candidates {
    All,
    /// All, beginning with this one.
    StartingAt(NodeIndex),
    /// All, by the delays that freshness rounds have measured. The read hedges as soon as its reply is late by those.
    Nearest,
    /// All, beginning with the nearest of the verifiers and observers of this partition of the recent ids.
    Partition(usize),
    WithRole(Role),
    /// Either the gateways or the nodes among the URLs.
    Servers {
        are_gateways: bool,
    },
}

impl From<Option<NodeIndex>> for Candidates {
    fn from(first_choice: Option<NodeIndex>) -> Self {
        first_choice.map_or(Self::All, Self::StartingAt)
    }
}

/// One query, as far as it decides whom to ask.
pub(crate) struct ReadRequest<'a> {
    pub committee: &'a Committee,
    pub query: &'a Query,
    pub min_height: u64,
    pub candidates: Candidates,
    pub timeout: Duration,
}

pub(crate) struct ReadPlan {
    /// Best first.
    pub peers: VecDeque<NodeIndex>,
    /// Asked only late, because they are on the write path.
    pub reserved_peers: VecDeque<NodeIndex>,
    pub hedges: HedgeSchedule,
}

/// A peer is a node's id, or the index of a URL.
pub(crate) trait Transport: Send + Sync + Sized + 'static {
    /// Whether the connection proves which node has answered. Otherwise only signatures carry stake, and the caller
    /// repeats a failed read, since its servers back off.
    const IS_AUTHENTICATED: bool;
    type Round: Send + Sync;

    fn get_peer_name(&self, peer: NodeIndex) -> String;

    /// Returns what the word of `peer` counts for.
    fn get_weight(&self, committee: &Committee, peer: NodeIndex) -> u64;

    /// Returns whether peers with `weight` make an error believable, such as that data is pruned.
    fn is_confirmed(&self, committee: &Committee, weight: u64) -> bool;

    /// Returns whether no peer can hold some data. `is_after_data` decides by the oldest block of a silent one.
    fn is_lacked_everywhere(
        &self,
        committee: &Committee,
        lacking_peers: &HashSet<NodeIndex>,
        is_after_data: impl Fn(&LogStart) -> bool,
    ) -> bool;

    /// A read that `is_budgeted` can come in floods, so its repeats are limited, and it spares the sequencers.
    fn plan_read(&self, request: &ReadRequest, is_budgeted: bool) -> ReadPlan;

    /// Returns how many of `count` further peers a budgeted read may ask.
    fn take_repeats(&self, count: usize) -> usize {
        count
    }

    /// Returns the reply, which is unverified but for its proofs of other epochs and incarnations.
    fn send_query(
        reader: &Reader<Self>,
        peer: NodeIndex,
        request: &ReadRequest,
    ) -> impl Future<Output = Result<QueryReply, NodeError>> + Send;

    /// Returns the verified replies of `peer` about `ids`.
    fn fetch_evidence(
        &self,
        peer: NodeIndex,
        min_height: u64,
        ids: &[TransferId],
    ) -> impl Future<Output = Result<Vec<Arc<Evidence>>, NodeError>> + Send;

    /// Makes later reads prefer the other peers.
    fn demote_peer(&self, peer: NodeIndex);

    fn record_result(&self, peer: NodeIndex, error: Option<&NodeError>);

    /// Asks the peers for later epochs and recoveries.
    fn search_links(reader: &Reader<Self>) -> impl Future<Output = ()> + Send;

    /// Returns a freshness round that has not started, with its number.
    fn join_round(&self) -> (u64, Self::Round);

    /// Returns the height of `round` or of a later one, once the verified head has reached it.
    fn wait_for_round(
        reader: &Reader<Self>,
        round: &Self::Round,
    ) -> impl Future<Output = Result<u64, ReadError>> + Send;
}
