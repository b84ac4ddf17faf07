//! Catches up by fetching ranges of final blocks from many peers at once. Only certificates are believed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use attestlog_types::transfers::PROMPT_TRANSIT_US;
use attestlog_types::{Block, FinalityProof, Header, NodeIndex, Role};

use super::ended_epochs::{anchor_replay, select_verifiable_range};
use super::{Context, Core, ProtocolState, Urgency};
use crate::block_tree::{REPLAY_WINDOW_BLOCKS, RETAINED_DEPTH, Verdict, get_block_id, get_parent_id};
use crate::{MAX_FINAL_BLOCKS, MAX_FINAL_BLOCKS_BYTES, Message, Recipients};

/// A gap longer than this is not explained by blocks in transit.
pub(super) const MAX_TRANSIT_BLOCKS: u64 = 16;
/// Short, because neither the size of the blocks nor the rate of the link is known before the first reply.
const INITIAL_RANGE_LENGTH: u64 = 4;
const INITIAL_RANGE_BYTES: usize = 256 << 10;
const MIN_RANGE_BYTES: usize = 64 << 10;
/// On a slow link, a slower reply halves the range.
const MAX_RANGE_TRANSIT_US: u64 = 1_000_000;
/// Finding the gaps takes time in proportion to the buffered blocks, so it does not follow every input.
const SCAN_INTERVAL_US: u64 = 5_000;
/// How long a peer gets no request after it lacked a range, and after it timed out or lied.
const LACKING_PEER_DELAY_US: u64 = 50_000;
const FAULTY_PEER_DELAY_US: u64 = 5_000_000;
/// Verifiers that lack a certified block for this long are not still executing it.
const MIN_LOST_GAP_US: u64 = 5_000_000;

/// The missing blocks cannot be replayed, or a download of a state of at least `min_height` costs less.
pub(super) struct StateSyncNeeded {
    pub min_height: u64,
}

#[derive(Debug)]
struct RangeRequest {
    heights: Range<u64>,
    sent_us: u64,
    deadline_us: u64,
}

/// The lowest missing height, which execution waits for.
#[derive(Debug, Default)]
struct FirstGap {
    height: u64,
    since_us: u64,
    failed_peers: BTreeSet<NodeIndex>,
    /// The peers that claimed to be past `height` without holding it.
    pruned_peers: BTreeSet<NodeIndex>,
    /// The peers that answered their latest request with a denial, whether they are past `height` or not.
    lacking_peers: BTreeSet<NodeIndex>,
}

impl FirstGap {
    /// After a recovery, only nodes without stake may be past the gap, so no blocking set can claim to have pruned it.
    /// Otherwise a blocking set of honest verifiers finalizes each certified block, and no quorum keeps denying it.
    fn is_lost_by_verifiers(&self, context: &Context) -> bool {
        let stake = context.sum_stake(self.lacking_peers.iter().copied().chain([context.node]));
        !self.pruned_peers.is_empty()
            && context.committee.is_quorum(stake)
            && context.clock.get_now_us() >= self.since_us + MIN_LOST_GAP_US
    }
}

#[derive(Debug)]
pub(super) struct Replay {
    /// At most one request for each peer.
    requests: BTreeMap<NodeIndex, RangeRequest>,
    retry_times_us: BTreeMap<NodeIndex, u64>,
    /// When each peer may get its next hedged request, which `retry_times_us` does not delay.
    hedge_times_us: BTreeMap<NodeIndex, u64>,
    first_gap: Option<FirstGap>,
    last_peer: NodeIndex,
    /// The range length that fills one reply, judged from the last reply.
    range_length: u64,
    range_bytes: usize,
    scan_us: u64,
    /// The certified head when the last state sync ended. Another one would leave as long a backlog, so the
    /// blocks up to here do not count towards the threshold.
    backlog_end: Option<Header>,
    /// The certified height at that time, whose header `backlog_end` may not reach.
    backlog_end_height: u64,
    /// The highest certified header in a reply. Its block may be too high to be buffered.
    fetched_header: Option<Header>,
    header_request_us: u64,
}

impl Replay {
    pub fn new(node: NodeIndex) -> Self {
        Self {
            requests: BTreeMap::new(),
            retry_times_us: BTreeMap::new(),
            hedge_times_us: BTreeMap::new(),
            first_gap: None,
            last_peer: node,
            range_length: INITIAL_RANGE_LENGTH,
            range_bytes: INITIAL_RANGE_BYTES,
            scan_us: 0,
            backlog_end: None,
            backlog_end_height: 0,
            fetched_header: None,
            header_request_us: 0,
        }
    }

    pub fn reset_progress(&mut self) {
        self.requests.clear();
        self.first_gap = None;
    }

    /// A reply with blocks of `byte_count` bytes has taken `transit_us`.
    pub fn adapt_range_bytes(&mut self, is_link_slow: bool, byte_count: usize, transit_us: u64) {
        if transit_us <= PROMPT_TRANSIT_US {
            self.range_bytes = self.range_bytes.max(MAX_FINAL_BLOCKS_BYTES.min(2 * byte_count));
        } else if transit_us > MAX_RANGE_TRANSIT_US && is_link_slow {
            self.range_bytes = MIN_RANGE_BYTES.max(self.range_bytes / 2);
        }
    }

    pub fn cancel_request(&mut self, peer: NodeIndex) {
        self.fail_request(peer, 0);
    }

    pub fn record_unavailable(&mut self, peer: NodeIndex, from_height: u64, final_height: u64, now_us: u64) {
        if self.requests.get(&peer).is_some_and(|request| request.heights.start == from_height) {
            self.fail_request(peer, now_us + LACKING_PEER_DELAY_US);
            if let Some(gap) = self.first_gap.as_mut().filter(|gap| gap.height == from_height) {
                gap.pruned_peers.extend((final_height >= from_height).then_some(peer));
                gap.lacking_peers.insert(peer);
            }
        }
    }

    /// Discards the blocks at `heights`, which have no hash link to their boundary. An honest reply lacks the
    /// link if the byte limit truncated it, so the next range is shorter.
    fn reject_unlinked_reply(&mut self, peer: NodeIndex, heights: Range<u64>, now_us: u64) {
        let Some(request) = self.requests.get(&peer).filter(|request| request.heights.start == heights.start)
        else {
            return;
        };
        if heights.end < request.heights.end {
            self.range_length = heights.end.saturating_sub(heights.start).max(1);
        }
        self.fail_request(peer, now_us + LACKING_PEER_DELAY_US);
    }

    fn fail_request(&mut self, peer: NodeIndex, retry_us: u64) {
        let Some(request) = self.requests.remove(&peer) else { return };
        self.retry_times_us.insert(peer, retry_us);
        self.scan_us = 0;
        if let Some(gap) = self.first_gap.as_mut().filter(|gap| request.heights.contains(&gap.height)) {
            gap.failed_peers.insert(peer);
            gap.lacking_peers.remove(&peer);
        }
    }

    fn expire_requests(&mut self, context: &Context) {
        let now_us = context.clock.get_now_us();
        let expired = self
            .requests
            .iter()
            .filter(|(_, it)| it.deadline_us <= now_us && !context.is_in_transit(it.heights.start));
        for peer in expired.map(|(peer, _)| *peer).collect::<Vec<_>>() {
            self.fail_request(peer, now_us + FAULTY_PEER_DELAY_US);
        }
    }

    /// Returns the first part of `heights` that no request covers.
    fn find_unrequested(&self, mut heights: Range<u64>) -> Option<Range<u64>> {
        let requested = || self.requests.values().map(|request| &request.heights);
        while let Some(covering) = requested().find(|range| range.contains(&heights.start)) {
            heights.start = covering.end;
        }
        let next_start = requested().map(|range| range.start).filter(|start| *start > heights.start).min();
        let end = heights.end.min(next_start.unwrap_or(u64::MAX)).min(heights.start + self.range_length);
        (heights.start < end).then_some(heights.start..end)
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        protocol: &mut ProtocolState,
        urgency: &Urgency,
    ) -> Result<(), StateSyncNeeded> {
        context.transfers.detect_pause(context.clock.get_now_us());
        if protocol.state_sync.is_some()
            || protocol.get_certified_height() <= protocol.tree.get_final_height()
        {
            self.reset_progress();
            return Ok(());
        }
        // On the good path the only certified blocks above the final one are those being executed.
        let next_height = protocol.tree.get_final_height() + 1;
        let is_executing_only = protocol.get_certified_height() < next_height + MAX_TRANSIT_BLOCKS
            && (next_height..=protocol.get_certified_height())
                .all(|height| protocol.tree.get_certified_node(height).is_some());
        if is_executing_only || !context.clock.poll_periodic(&mut self.scan_us, SCAN_INTERVAL_US) {
            return Ok(());
        }
        if !anchor_replay(context, protocol) || self.is_state_sync_cheaper(context, protocol) {
            return Err(StateSyncNeeded { min_height: next_height });
        }
        self.expire_requests(context);
        self.request_certified_header(context, protocol);
        let (gaps, range_length) = (list_gaps(context, protocol).into_iter(), self.range_length);
        let gaps: Vec<_> =
            gaps.filter_map(|gap| select_verifiable_range(context, protocol, gap, range_length)).collect();
        if gaps.first().is_some_and(|gap| self.poll_first_gap(context, protocol, urgency, gap.start)) {
            self.hedge_request(context, protocol, urgency, gaps[0].start);
            self.request_gaps(context, protocol, gaps)?;
        }
        Ok(())
    }

    pub fn record_backlog_end(&mut self, protocol: &ProtocolState) {
        self.backlog_end = Some(*self.get_highest_certified_header(protocol));
        self.backlog_end_height = protocol.get_certified_height();
    }

    fn get_highest_certified_header<'a>(&'a self, protocol: &'a ProtocolState) -> &'a Header {
        let buffered = protocol.tree.iter_certified_nodes().next_back().map(|node| node.block.get_header());
        let header = buffered.unwrap_or(protocol.tree.get_final_header());
        self.fetched_header.as_ref().filter(|fetched| fetched.height > header.height).unwrap_or(header)
    }

    /// A certificate has no entry count, and a stalled log sends no proposal that has one. The cost of the
    /// replay is then unknown until a block near the certified height has been fetched.
    fn request_certified_header(&mut self, context: &mut Context, protocol: &ProtocolState) {
        let min_height = protocol.get_certified_height().saturating_sub(RETAINED_DEPTH);
        let is_needed = context.config.state_sync_threshold.is_some()
            && protocol.tree.get_final_height() >= self.backlog_end_height
            && self.get_highest_certified_header(protocol).height < min_height
            && self.requests.values().all(|request| request.heights.end <= min_height);
        let Some(peer) = self
            .iter_idle_peers(context)
            .find(|peer| is_needed && self.is_preferred_peer(context, protocol, *peer))
        else {
            return;
        };
        if context.clock.poll_periodic(&mut self.header_request_us, context.config.resend_interval_us) {
            // Peers may still be executing the newest certified blocks.
            let height = protocol.get_certified_height() - MAX_TRANSIT_BLOCKS;
            self.request_range(context, protocol, peer, height..height + 1);
        }
    }

    fn is_state_sync_cheaper(&self, context: &Context, protocol: &ProtocolState) -> bool {
        let Some(threshold) = context.config.state_sync_threshold else { return false };
        let final_header = protocol.tree.get_final_header();
        let base = self.backlog_end.as_ref().filter(|header| header.height > final_header.height);
        let head = self.get_highest_certified_header(protocol);
        // A node that gets no proposals always trails by its fetch delay, and another download would not change that.
        let is_trailing = self.backlog_end.is_some()
            && head.timestamp_us < final_header.timestamp_us.saturating_add(context.config.replay_timeout_us);
        // If a leader has withheld the certificates of these blocks, no honest node has their state.
        let has_attested =
            protocol.rules.get_record().last_attested.is_some_and(|it| it.block.height >= head.height);
        !is_trailing && !has_attested && threshold.is_exceeded(base.unwrap_or(final_header), head)
    }

    /// Returns whether the gap at `height` has lasted too long for the block to be in transit.
    fn poll_first_gap(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        urgency: &Urgency,
        height: u64,
    ) -> bool {
        let is_urgent = !protocol.is_ready(context)
            || urgency.poll_height(context, protocol, height)
            || protocol.get_certified_height() >= height + MAX_TRANSIT_BLOCKS;
        let delay_us = if is_urgent { 0 } else { urgency.get_transit_delay_us(context, protocol, height) };
        self.first_gap.take_if(|gap| gap.height != height);
        let since_us = context.clock.get_now_us();
        let new_gap = FirstGap { height, since_us, ..FirstGap::default() };
        context.clock.poll_deadline(self.first_gap.get_or_insert(new_gap).since_us + delay_us)
    }

    fn request_gaps(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        gaps: Vec<Range<u64>>,
    ) -> Result<(), StateSyncNeeded> {
        let first_height = gaps[0].start;
        for gap in gaps {
            while let Some(heights) = self.find_unrequested(gap.clone()) {
                if context.is_in_transit(heights.start) {
                    break;
                }
                let peer = if heights.start == first_height {
                    self.choose_peer_for_first_gap(context, protocol)?
                } else {
                    let has_capacity = self.requests.len() < context.config.max_replay_requests;
                    self.iter_idle_peers(context)
                        .find(|peer| has_capacity && self.is_preferred_peer(context, protocol, *peer))
                };
                let Some(peer) = peer else { return Ok(()) };
                self.request_range(context, protocol, peer, heights);
            }
        }
        Ok(())
    }

    /// Iterates round-robin over the peers that have no request.
    fn iter_idle_peers(&self, context: &Context) -> impl Iterator<Item = NodeIndex> {
        let (nodes, last_peer) = (context.committee.get_nodes(), self.last_peer);
        let later_peers = nodes.clone().filter(move |peer| *peer > last_peer);
        let peers = later_peers.chain(nodes.filter(move |peer| *peer <= last_peer));
        peers.filter(|peer| *peer != context.node && !self.requests.contains_key(peer))
    }

    /// Spares the view's sequencer, whose bandwidth the live blocks need, and observers, which serve reads.
    fn is_preferred_peer(&self, context: &Context, protocol: &ProtocolState, peer: NodeIndex) -> bool {
        context.peers.is_connected(peer)
            && peer != protocol.get_view_sequencer(context)
            && !context.committee.get_observers().contains(&peer)
            && self.retry_times_us.get(&peer).is_none_or(|time| *time <= context.clock.get_now_us())
    }

    /// Tries every connected peer in turn. If all fail, asks for a state sync or begins again.
    fn choose_peer_for_first_gap(
        &mut self,
        context: &Context,
        protocol: &ProtocolState,
    ) -> Result<Option<NodeIndex>, StateSyncNeeded> {
        let Some(gap) = &self.first_gap else { return Ok(None) };
        let untried_peers = || self.iter_idle_peers(context).filter(|peer| !gap.failed_peers.contains(peer));
        // After a partition every peer has timed out, but only a faulty one keeps doing so.
        let connected_peers = untried_peers().filter(|peer| context.peers.is_connected(*peer));
        let peer = (untried_peers().find(|peer| self.is_preferred_peer(context, protocol, *peer)))
            .or_else(|| connected_peers.min_by_key(|peer| self.retry_times_us.get(peer)));
        if peer.is_some() || !self.requests.is_empty() {
            return Ok(peer);
        }
        if is_pruning_proven(context, &gap.pruned_peers) || gap.is_lost_by_verifiers(context) {
            return Err(StateSyncNeeded { min_height: gap.height });
        }
        // Links between verifiers are dialled on demand, so an unconnected peer may be reachable.
        let unconnected_peer = untried_peers().next();
        self.first_gap.iter_mut().for_each(|gap| gap.failed_peers.clear());
        self.scan_us = context.clock.get_now_us() + LACKING_PEER_DELAY_US;
        Ok(unconnected_peer)
    }

    /// A standby that waited for faulty peers to time out would be too far behind for its term, and a quorum
    /// without them needs every verifier that has restarted.
    fn hedge_request(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        urgency: &Urgency,
        height: u64,
    ) {
        let is_urgent = urgency.poll_height(context, protocol, height);
        let covering = self.requests.values().filter(|request| request.heights.contains(&height));
        let Some(latest) = covering.max_by_key(|request| request.sent_us) else { return };
        // A hedge within a round trip between sites would only add replies that delay each other.
        let delay_us = context.config.fetch_delay_us / if is_urgent { 4 } else { 2 };
        let (heights, is_late) =
            (height..latest.heights.end, context.clock.get_now_us() >= latest.sent_us + delay_us);
        let is_needed = match context.role {
            Role::Sequencer => true,
            Role::Verifier => is_urgent || !protocol.is_ready(context),
            Role::Observer => false,
        };
        if is_late && is_needed && !context.is_in_transit(height) {
            let (node, now_us) = (context.node, context.clock.get_now_us());
            let is_available = |peer: &NodeIndex| {
                *peer != node
                    && !self.requests.contains_key(peer)
                    && self.hedge_times_us.get(peer).is_none_or(|time| *time <= now_us)
            };
            let leader =
                Some(protocol.get_view_sequencer(context)).filter(|it| is_urgent && is_available(it));
            let peer = leader.unwrap_or_else(|| context.sampler.draw_verifier(&context.committee));
            if is_available(&peer) {
                self.hedge_times_us.insert(peer, now_us + delay_us);
                self.request_range(context, protocol, peer, heights);
            }
        }
    }

    fn request_range(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        peer: NodeIndex,
        heights: Range<u64>,
    ) {
        let is_near_tip = protocol.get_certified_height() < heights.start + MAX_TRANSIT_BLOCKS;
        let timeout_us =
            if is_near_tip { context.config.fetch_delay_us } else { context.config.replay_timeout_us };
        let request = Message::FinalBlocksRequest {
            from_height: heights.start,
            max_blocks: (heights.end - heights.start) as u32,
        };
        context.outbox.send(Recipients::Node(peer), request);
        self.last_peer = peer;
        let sent_us = context.clock.get_now_us();
        self.requests.insert(peer, RangeRequest { heights, sent_us, deadline_us: sent_us + timeout_us });
    }
}

/// Returns the missing certified heights, up to where the buffer of unexecuted blocks is full.
fn list_gaps(context: &Context, protocol: &ProtocolState) -> Vec<Range<u64>> {
    let mut next_height = protocol.tree.get_final_height() + 1;
    let end_height = (protocol.get_certified_height() + 1).min(next_height + REPLAY_WINDOW_BLOCKS);
    let (mut gaps, mut entry_count) = (Vec::new(), 0);
    for node in protocol.tree.iter_certified_nodes().take_while(|node| node.block.get_height() < end_height) {
        let header = node.block.get_header();
        gaps.extend((next_height < header.height).then_some(next_height..header.height));
        next_height = header.height + 1;
        if node.verdict != Verdict::Matched {
            entry_count += u64::from(header.entry_count);
        }
        if entry_count > context.config.max_replay_buffer_entries {
            return gaps;
        }
    }
    gaps.extend((next_height < end_height).then_some(next_height..end_height));
    gaps
}

/// A sequencer in state sync cannot lead, so faulty peers alone must not be able to start one. A verifier
/// can hold so much stake that its peers are no blocking set.
fn is_pruning_proven(context: &Context, pruned_peers: &BTreeSet<NodeIndex>) -> bool {
    let stake = context.sum_stake(pruned_peers.iter().copied());
    context.committee.is_blocking(stake)
        || (!pruned_peers.is_empty()
            && context.committee.is_quorum(stake + context.committee.get_stake(context.node)))
}

impl Core {
    /// No node executes a block that is more than this many heights above its highest finality certificate.
    pub const MAX_UNCERTIFIED_DEPTH: u64 = RETAINED_DEPTH;

    /// A reply that arrives after its deadline is still used, so that a slow link makes progress.
    pub(super) fn handle_final_blocks(
        &mut self,
        from: NodeIndex,
        blocks: Vec<Arc<Block>>,
        proof: &FinalityProof,
    ) {
        let (Some(first_block), Some(last_block)) = (blocks.first(), blocks.last()) else { return };
        let (first_height, last_id) = (first_block.get_height(), get_block_id(last_block));
        let byte_count: usize = blocks.iter().map(|block| block.as_bytes().len()).sum();
        let final_height = self.protocol.tree.get_final_height();
        let is_useful = self.protocol.state_sync.is_none()
            && last_id.height > final_height
            && first_height <= final_height + REPLAY_WINDOW_BLOCKS;
        let has_higher_header = self.protocol.state_sync.is_none()
            && last_id.height > self.replay.get_highest_certified_header(&self.protocol).height;
        let is_anchored = self.context.membership.epochs.check_anchor(proof.get_certified_header()).is_ok();
        if (is_useful || has_higher_header) && !is_anchored && !self.protocol.tree.is_certified(last_id) {
            return self.replay.reject_unlinked_reply(
                from,
                first_height..last_id.height.saturating_add(1),
                self.context.clock.get_now_us(),
            );
        }
        if (is_useful || has_higher_header) && !self.verify_final_blocks(&blocks, proof) {
            return self.replay.fail_request(from, self.context.clock.get_now_us() + FAULTY_PEER_DELAY_US);
        }
        if has_higher_header {
            self.replay.fetched_header = Some(proof.header);
        }
        if self.replay.requests.get(&from).is_some_and(|request| request.heights.start == first_height) {
            self.replay.requests.remove(&from);
            self.replay.scan_us = 0;
        }
        if is_useful {
            let range_length = self.replay.range_bytes * blocks.len() / byte_count;
            self.replay.range_length = (range_length as u64).clamp(1, MAX_FINAL_BLOCKS.into());
            self.protocol.tree.mark_certified(last_id);
            for block in blocks.into_iter().rev() {
                self.protocol.tree.insert_block(block);
            }
        }
    }

    /// Checks that `proof` covers `blocks`, and adopts its certificate.
    fn verify_final_blocks(&mut self, blocks: &[Arc<Block>], proof: &FinalityProof) -> bool {
        // Executed blocks stay in memory until the certified descendant arrives, so it must be in the window.
        let is_linked = (proof.descendants.len() as u64) < REPLAY_WINDOW_BLOCKS / 2
            && blocks.last().is_some_and(|block| *block.get_header() == proof.header)
            && blocks.windows(2).all(|pair| get_parent_id(&pair[1]) == get_block_id(&pair[0]))
            && (self.context.membership.epochs.select_committee(proof.get_certified_header()))
                .is_ok_and(|committee| proof.check_links(committee).is_ok());
        let Some(certificate) = proof.certificate.as_ref().filter(|_| is_linked) else { return false };
        self.detect_amnesia_in_certificate(certificate);
        self.protocol
            .verify_certificate(&mut self.context, certificate)
            .inspect(|verified| self.adopt_certificate(verified))
            .is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_slow_link_shortens_the_ranges_and_a_prompt_reply_doubles_them() {
        let mut replay = Replay::new(0);
        let replies = [(false, 9_000_000), (true, 2_000_000), (false, 100_000), (true, 500_000)];
        let range_bytes = replies.map(|(is_link_slow, transit_us)| {
            replay.adapt_range_bytes(is_link_slow, replay.range_bytes, transit_us);
            replay.range_bytes
        });
        assert_eq!(range_bytes, [256 << 10, 128 << 10, 256 << 10, 256 << 10]);
    }
}
