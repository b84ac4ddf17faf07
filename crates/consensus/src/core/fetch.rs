//! Fetches blocks by hash: the missing ancestors of a base, a proposal or a reported tip.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use attestlog_types::{Block, NodeIndex, Role};

use super::{Context, Core, ProtocolState, SequencerState};
use crate::block_tree::{BlockId, RETAINED_DEPTH, get_block_id, get_parent_id};
use crate::{Action, ExecutionRequest, Message, Recipients};

/// A request asks for this many blocks for each descendant that was missing too.
const CHAIN_GROWTH: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Fetcher {
    fetches: BTreeMap<BlockId, Fetch>,
}

#[derive(Clone, Copy, Debug)]
struct Fetch {
    missed_us: u64,
    next_request_us: u64,
    request_count: usize,
    /// How many descendants were fetched before this block, and who sent its child.
    descendant_count: u32,
    supplier: Option<NodeIndex>,
    has_asked_all_holders: bool,
}

/// What the other parts know that makes the fetcher and the replay request a missing block sooner.
pub(super) struct Urgency {
    is_preparing_term: bool,
    /// When the current view's oldest block will have waited unusually long for its lock or its finality.
    vote_deadline_us: Option<u64>,
    suspects_leaders: bool,
    /// The leader may be the only honest sequencer, and its term is short.
    is_leader_starved: bool,
}

impl Fetch {
    /// A faulty leader can leave a long chain to a few verifiers, and a round trip for each block outlasts a view.
    fn create_request(&self, BlockId { height, hash: block_hash }: BlockId) -> Message {
        match self.descendant_count * CHAIN_GROWTH {
            0 => Message::BlockRequest { height, block_hash },
            max_blocks => Message::ChainRequest { height, block_hash, max_blocks },
        }
    }
}

/// Every signer of a lock loads its block on learning of the lock, and then serves it from memory. So no
/// peer's request causes a read of the disk.
fn load_block(context: &mut Context, protocol: &mut ProtocolState, id: BlockId) {
    if !protocol.executor.is_loading() {
        protocol.executor.push_load();
        let request = ExecutionRequest::Load { height: id.height, block_hash: id.hash };
        context.outbox.actions.push(Action::Execute(request));
    }
}

/// Returns each missing block with the nodes that are known to hold it.
fn list_missing_blocks(
    context: &Context,
    protocol: &ProtocolState,
    sequencer: &SequencerState,
) -> BTreeMap<BlockId, Vec<NodeIndex>> {
    let mut missing_blocks = BTreeMap::<BlockId, Vec<NodeIndex>>::new();
    let max_height = protocol.tree.get_final_height() + RETAINED_DEPTH;
    let mut add_chain = |tip: BlockId, holders: &mut dyn Iterator<Item = NodeIndex>| {
        if protocol.state_sync.is_none()
            && tip.height <= max_height
            && let Some(id) = protocol.tree.find_missing_ancestor(tip)
        {
            missing_blocks.entry(id).or_default().extend(holders);
        }
    };
    let lock = protocol.certificates.highest.lock.iter();
    add_chain(protocol.rules.get_base(), &mut lock.flat_map(|lock| lock.iter_signers()));
    if let Some(proposal) = protocol.iter_current_proposals().next_back() {
        add_chain(proposal.get_block(), &mut std::iter::once(protocol.get_view_sequencer(context)));
    }
    for (tip, reporters) in sequencer.iter_carry_over_tips() {
        add_chain(tip, &mut reporters.iter().copied());
    }
    missing_blocks
}

/// Orders the peers to ask: connected holders, other connected nodes, then the remaining holders.
fn list_fetch_peers(context: &Context, mut holders: Vec<NodeIndex>) -> Vec<NodeIndex> {
    let offset = usize::from(context.node) % holders.len().max(1);
    holders.rotate_left(offset);
    // After a recovery, an observer can be the only holder.
    let others = (context.committee.get_verifiers().chain(context.committee.get_observers()))
        .filter(|peer| context.peers.is_connected(*peer) && !holders.contains(peer));
    let mut peers: Vec<_> =
        holders.iter().copied().chain(others).filter(|peer| *peer != context.node).collect();
    peers.sort_by_key(|peer| !context.peers.is_connected(*peer));
    peers
}

impl Fetcher {
    pub fn is_block_expected(&self, protocol: &ProtocolState, id: BlockId) -> bool {
        self.fetches.contains_key(&id) || protocol.tree.is_certified(id)
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        protocol: &mut ProtocolState,
        sequencer: &SequencerState,
        urgency: &Urgency,
    ) {
        let missing_blocks = list_missing_blocks(context, protocol, sequencer);
        self.fetches.retain(|id, _| missing_blocks.contains_key(id));
        let now_us = context.clock.get_now_us();
        // Parallel requests would share such a link, and each would bring a copy.
        let is_link_slow = !missing_blocks.is_empty() && context.is_link_slow();
        for (id, holders) in missing_blocks {
            let is_urgent = !is_link_slow && urgency.poll_height(context, protocol, id.height);
            let retry_us = context.config.fetch_delay_us / if is_urgent { 8 } else { 2 };
            let new_fetch = Fetch {
                missed_us: now_us,
                next_request_us: now_us,
                request_count: 0,
                descendant_count: 0,
                supplier: None,
                has_asked_all_holders: false,
            };
            let mut fetch = self.fetches.get(&id).copied().unwrap_or(new_fetch);
            let is_evicted = protocol.tree.is_evicted(id);
            let delay_us =
                if is_urgent || is_evicted { 0 } else { urgency.get_fetch_delay_us(context, protocol, id) };
            if context.clock.poll_deadline(fetch.missed_us + delay_us)
                && context.clock.poll_periodic(&mut fetch.next_request_us, retry_us)
                && !context.is_in_transit(id.height)
            {
                // The term waits for this block, and all of its holders but one can be faulty.
                let is_term_delayed = urgency.is_preparing_term
                    && now_us >= fetch.missed_us + context.config.carry_over_timeout_us;
                let asks_all_holders =
                    is_term_delayed && !std::mem::replace(&mut fetch.has_asked_all_holders, true);
                let mut recipients =
                    BTreeSet::from_iter(holders.iter().copied().filter(|_| asks_all_holders));
                let peers = list_fetch_peers(context, holders);
                // The leader has built on the block, and a faulty one gains nothing by withholding it.
                let leader = Some(protocol.get_view_sequencer(context))
                    .filter(|leader| is_urgent && *leader != context.node);
                let next_peer =
                    fetch.supplier.take().or(peers.get(fetch.request_count % peers.len().max(1)).copied());
                // Faulty peers can be first in the order, and a faulty supplier can send one block at a time.
                let needs_second_peer =
                    !is_link_slow && (is_urgent || fetch.request_count > 0 || fetch.descendant_count > 0);
                let sampled_peer =
                    needs_second_peer.then(|| context.sampler.draw_verifier(&context.committee));
                let sampled_peer = sampled_peer.filter(|peer| *peer != context.node);
                recipients.extend(next_peer.into_iter().chain(sampled_peer).chain(leader));
                let senders = context.transfers.iter_senders(now_us, |it| it.contains_height(id.height));
                senders.for_each(|peer| _ = recipients.remove(&peer));
                for peer in recipients {
                    context.outbox.send(Recipients::Node(peer), fetch.create_request(id));
                }
                fetch.request_count += 1;
                if is_evicted {
                    load_block(context, protocol, id);
                }
            }
            self.fetches.insert(id, fetch);
        }
    }

    /// `supplier` is `None` for a block from the local disk.
    pub fn handle_block(
        &mut self,
        protocol: &mut ProtocolState,
        supplier: Option<NodeIndex>,
        block: Arc<Block>,
    ) {
        let id = get_block_id(&block);
        if !self.is_block_expected(protocol, id) {
            return;
        }
        // The parent was sent before this block, so it is not in transit either.
        if let Some(fetch) = self.fetches.remove(&id) {
            let parent_fetch = Fetch {
                next_request_us: 0,
                request_count: 0,
                descendant_count: fetch.descendant_count + 1,
                supplier,
                has_asked_all_holders: false,
                ..fetch
            };
            self.fetches.entry(get_parent_id(&block)).or_insert(parent_fetch);
        }
        protocol.tree.insert_block(block);
    }
}

impl Urgency {
    /// Returns whether the whole cluster waits for this node to get the block at `height`: it is preparing its term, or
    /// its vote may be missing. A faulty leader can leave verifiers behind, so that its successor looks slow.
    pub fn poll_height(&self, context: &mut Context, protocol: &ProtocolState, height: u64) -> bool {
        let is_inherited = context.role == Role::Verifier && height <= protocol.view.opening_height;
        let deadline_us = self.vote_deadline_us.filter(|_| is_inherited);
        self.is_preparing_term
            || (is_inherited && self.is_leader_starved)
            || deadline_us.is_some_and(|it| context.clock.poll_deadline(it))
    }

    /// A block is usually missing only because it is still in transit, and a request would double that load.
    pub fn get_transit_delay_us(&self, context: &Context, protocol: &ProtocolState, height: u64) -> u64 {
        context.config.fetch_delay_us
            / if protocol.tree.has_block_above(height) || self.suspects_leaders { 4 } else { 1 }
    }

    fn get_fetch_delay_us(&self, context: &Context, protocol: &ProtocolState, id: BlockId) -> u64 {
        // Replay fetches certified blocks, unless no peer has seen the certificate.
        let replay_us =
            if id.height <= protocol.get_certified_height() { context.config.fetch_delay_us } else { 0 };
        self.get_transit_delay_us(context, protocol, id.height) + replay_us
    }
}

impl Core {
    pub(super) fn get_urgency(&self) -> Urgency {
        let lateness_us = self.monitor.latency.find_lateness_deadline_us();
        Urgency {
            is_preparing_term: self.sequencer.get_carry_over_target().is_some(),
            vote_deadline_us: [lateness_us, self.overdue.find_finality_deadline_us(&self.context)]
                .into_iter()
                .flatten()
                .min(),
            suspects_leaders: self.overdue.suspects_leaders(&self.context),
            is_leader_starved: self
                .overdue
                .has_starved_stream(&self.context, self.protocol.get_view_sequencer(&self.context)),
        }
    }
}
