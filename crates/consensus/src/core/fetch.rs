//! Fetches blocks by hash: the missing ancestors of a base, a proposal or a reported tip.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use attestlog_types::{Block, NodeIndex, Role};

use super::Core;
use crate::block_tree::{BlockId, RETAINED_DEPTH, get_block_id, get_parent_id};
use crate::{Action, ExecutionRequest, MAX_FINAL_BLOCKS_BYTES, Message, Recipients};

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

impl Fetch {
    /// A faulty leader can leave a long chain to a few verifiers, and a round trip for each block outlasts a view.
    fn create_request(&self, BlockId { height, hash: block_hash }: BlockId) -> Message {
        match self.descendant_count * CHAIN_GROWTH {
            0 => Message::BlockRequest { height, block_hash },
            max_blocks => Message::ChainRequest { height, block_hash, max_blocks },
        }
    }
}

impl Core {
    pub(super) fn is_block_expected(&self, id: BlockId) -> bool {
        self.fetcher.fetches.contains_key(&id) || self.protocol.tree.is_certified(id)
    }

    pub(super) fn advance_fetcher(&mut self) {
        let missing_blocks = self.list_missing_blocks();
        self.fetcher.fetches.retain(|id, _| missing_blocks.contains_key(id));
        let now_us = self.context.clock.get_now_us();
        for (id, holders) in missing_blocks {
            let is_urgent = self.poll_urgency(id.height);
            let retry_us = self.context.config.fetch_delay_us / if is_urgent { 8 } else { 2 };
            let new_fetch = Fetch {
                missed_us: now_us,
                next_request_us: now_us,
                request_count: 0,
                descendant_count: 0,
                supplier: None,
                has_asked_all_holders: false,
            };
            let mut fetch = self.fetcher.fetches.get(&id).copied().unwrap_or(new_fetch);
            let is_evicted = self.protocol.tree.is_evicted(id);
            let delay_us = if is_urgent || is_evicted { 0 } else { self.get_fetch_delay_us(id) };
            if self.context.clock.poll_deadline(fetch.missed_us + delay_us)
                && self.context.clock.poll_periodic(&mut fetch.next_request_us, retry_us)
            {
                // The term waits for this block, and all of its holders but one can be faulty.
                let is_term_delayed = self.get_carry_over_target().is_some()
                    && now_us >= fetch.missed_us + self.context.config.carry_over_timeout_us;
                let asks_all_holders =
                    is_term_delayed && !std::mem::replace(&mut fetch.has_asked_all_holders, true);
                let mut recipients =
                    BTreeSet::from_iter(holders.iter().copied().filter(|_| asks_all_holders));
                let peers = self.list_fetch_peers(holders);
                // The leader has built on the block, and a faulty one gains nothing by withholding it.
                let leader = Some(self.protocol.get_view_sequencer(&self.context))
                    .filter(|leader| is_urgent && *leader != self.context.node);
                let next_peer =
                    fetch.supplier.take().or(peers.get(fetch.request_count % peers.len().max(1)).copied());
                // Faulty peers can be first in the order, and a faulty supplier can send one block at a time.
                let needs_second_peer = is_urgent || fetch.request_count > 0 || fetch.descendant_count > 0;
                let sampled_peer =
                    needs_second_peer.then(|| self.context.sampler.draw_verifier(&self.context.committee));
                let sampled_peer = sampled_peer.filter(|peer| *peer != self.context.node);
                recipients.extend(next_peer.into_iter().chain(sampled_peer).chain(leader));
                for peer in recipients {
                    self.context.outbox.send(Recipients::Node(peer), fetch.create_request(id));
                }
                fetch.request_count += 1;
                if is_evicted {
                    self.load_block(id);
                }
            }
            self.fetcher.fetches.insert(id, fetch);
        }
    }

    /// Returns whether the whole cluster waits for this node to get the block at `height`: it is preparing its term, or
    /// its vote may be missing. A faulty leader can leave verifiers behind, so that its successor looks slow.
    pub(super) fn poll_urgency(&mut self, height: u64) -> bool {
        let is_inherited = self.context.role == Role::Verifier && height <= self.protocol.view.opening_height;
        let deadlines_us =
            [self.monitor.latency.find_lateness_deadline_us(), self.find_finality_deadline_us()];
        let deadline_us = deadlines_us.into_iter().flatten().min().filter(|_| is_inherited);
        self.get_carry_over_target().is_some()
            || deadline_us.is_some_and(|it| self.context.clock.poll_deadline(it))
    }

    /// Every signer of a lock loads its block on learning of the lock, and then serves it from memory. So no
    /// peer's request causes a read of the disk.
    fn load_block(&mut self, id: BlockId) {
        if !self.protocol.executor.is_loading() {
            self.protocol.executor.push_load();
            let request = ExecutionRequest::Load { height: id.height, block_hash: id.hash };
            self.context.outbox.actions.push(Action::Execute(request));
        }
    }

    /// Returns each missing block with the nodes that are known to hold it.
    fn list_missing_blocks(&self) -> BTreeMap<BlockId, Vec<NodeIndex>> {
        let mut missing_blocks = BTreeMap::<BlockId, Vec<NodeIndex>>::new();
        let max_height = self.protocol.tree.get_final_height() + RETAINED_DEPTH;
        let mut add_chain = |tip: BlockId, holders: &mut dyn Iterator<Item = NodeIndex>| {
            if self.protocol.state_sync.is_none()
                && tip.height <= max_height
                && let Some(id) = self.protocol.tree.find_missing_ancestor(tip)
            {
                missing_blocks.entry(id).or_default().extend(holders);
            }
        };
        let lock = self.protocol.certificates.highest.lock.iter();
        add_chain(self.protocol.rules.get_base(), &mut lock.flat_map(|lock| lock.iter_signers()));
        if let Some(proposal) = self.protocol.iter_current_proposals().next_back() {
            add_chain(
                proposal.get_block(),
                &mut std::iter::once(self.protocol.get_view_sequencer(&self.context)),
            );
        }
        for (tip, reporters) in self.iter_carry_over_tips() {
            add_chain(tip, &mut reporters.iter().copied());
        }
        missing_blocks
    }

    /// A block is usually missing only because it is still in transit, and a request would double that load.
    pub(super) fn get_transit_delay_us(&self, height: u64) -> u64 {
        self.context.config.fetch_delay_us
            / if self.protocol.tree.has_block_above(height) || self.suspects_leaders() { 4 } else { 1 }
    }

    fn get_fetch_delay_us(&self, id: BlockId) -> u64 {
        // Replay fetches certified blocks, unless no peer has seen the certificate.
        let replay_us = if id.height <= self.protocol.get_certified_height() {
            self.context.config.fetch_delay_us
        } else {
            0
        };
        self.get_transit_delay_us(id.height) + replay_us
    }

    /// Orders the peers to ask: connected holders, other connected nodes, then the remaining holders.
    fn list_fetch_peers(&self, mut holders: Vec<NodeIndex>) -> Vec<NodeIndex> {
        let offset = usize::from(self.context.node) % holders.len().max(1);
        holders.rotate_left(offset);
        // After a recovery, an observer can be the only holder.
        let others = (self.context.committee.get_verifiers().chain(self.context.committee.get_observers()))
            .filter(|peer| self.context.peers.is_connected(*peer) && !holders.contains(peer));
        let mut peers: Vec<_> =
            holders.iter().copied().chain(others).filter(|peer| *peer != self.context.node).collect();
        peers.sort_by_key(|peer| !self.context.peers.is_connected(*peer));
        peers
    }

    pub(super) fn handle_block_request(&mut self, from: NodeIndex, id: BlockId) {
        if let Some(block) = self.protocol.tree.find_block(id) {
            self.context.outbox.send(Recipients::Node(from), Message::Block(block.clone()));
        } else if id.height <= self.protocol.tree.get_final_height() {
            // The finality certificate makes the peer switch to replay.
            self.protocol.send_certificates(&mut self.context, Recipients::Node(from));
        }
    }

    pub(super) fn handle_chain_request(&mut self, from: NodeIndex, id: BlockId, max_blocks: u32) {
        let mut byte_count = 0;
        let ancestors =
            self.protocol.tree.iter_ancestors(id).take(u64::from(max_blocks).min(RETAINED_DEPTH) as usize);
        let blocks: Vec<_> = (ancestors.map(|node| node.block.clone()))
            .take_while(|block| {
                let has_capacity = byte_count < MAX_FINAL_BLOCKS_BYTES;
                byte_count += block.as_bytes().len();
                has_capacity
            })
            .collect();
        match blocks.is_empty() {
            true => self.handle_block_request(from, id),
            false => self.context.outbox.send(Recipients::Node(from), Message::Chain(blocks)),
        }
    }

    /// `supplier` is `None` for a block from the local disk.
    pub(super) fn handle_fetched_block(&mut self, supplier: Option<NodeIndex>, block: Arc<Block>) {
        let id = get_block_id(&block);
        if !self.is_block_expected(id) {
            return;
        }
        // The parent was sent before this block, so it is not in transit either.
        if let Some(fetch) = self.fetcher.fetches.remove(&id) {
            let parent_fetch = Fetch {
                next_request_us: 0,
                request_count: 0,
                descendant_count: fetch.descendant_count + 1,
                supplier,
                has_asked_all_holders: false,
                ..fetch
            };
            self.fetcher.fetches.entry(get_parent_id(&block)).or_insert(parent_fetch);
        }
        self.protocol.tree.insert_block(block);
    }
}
