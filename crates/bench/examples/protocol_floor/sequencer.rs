//! The origin and the leader. Blocks form no chain, so a handover costs less than a real one.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem::{replace, take};

use anyhow::Result;

use crate::Role;
use crate::links::{BlockId, CERTIFICATE_BYTES, Frame, Links, Message, PAYMENT_BYTES, PaymentId, VOTE_BYTES};
use crate::pattern::Pattern;
use crate::topology::{SEQUENCER_COUNT, Topology};

const TERM_US: u64 = 2_000_000;
const MIN_ADAPTIVE_TERM_US: u64 = 100_000;
const BATCH_INTERVAL_US: u64 = 1000;
const PING_INTERVAL_US: u64 = 10_000;
const INITIAL_SCORE_US: u64 = 3000;
const MAX_ROUND_TRIP_US: u64 = 30_000;
const HEADER_BYTES: usize = 300;
const PROOF_BYTES: usize = 300;

#[derive(Default)]
struct Block {
    payments: Vec<PaymentId>,
    attest_stake: usize,
    commit_stake: usize,
    is_locked: bool,
    is_final: bool,
}

#[derive(Default)]
struct State {
    blocks: HashMap<BlockId, Block>,
    /// The payments of this sequencer's clients that have no receipt.
    open_payments: BTreeSet<PaymentId>,
    unbatched_payments: Vec<PaymentId>,
    unproposed_payments: Vec<PaymentId>,
    next_batch_us: u64,
    next_block_us: u64,
    block_count: u32,
    /// Only an `adaptive` pattern has views.
    view: usize,
    view_start_us: u64,
    /// The view that this sequencer has asked for, and the stake that has agreed.
    takeover: Option<(usize, usize)>,
    ping_count: u64,
    slow_sequencers: [bool; SEQUENCER_COUNT],
    /// By generator.
    latencies_us: Vec<Vec<u64>>,
}

pub struct Sequencer<'a> {
    topology: &'a Topology,
    pattern: &'a Pattern,
    index: usize,
    quorum_stake: usize,
    /// For each sequencer, the moving average of its round trips to the verifiers, and when it stated that.
    scores_us: [(u64, u64); SEQUENCER_COUNT],
    state: State,
}

impl<'a> Sequencer<'a> {
    pub fn new(topology: &'a Topology, pattern: &'a Pattern, index: usize) -> Self {
        let (quorum_stake, scores_us) =
            (topology.compute_quorum_stake(), [(INITIAL_SCORE_US, 0); SEQUENCER_COUNT]);
        Self { topology, pattern, index, quorum_stake, scores_us, state: State::default() }
    }

    fn list_other_nodes(&self, node_count: usize) -> impl Iterator<Item = usize> {
        (0..node_count).filter(|node| *node != self.index)
    }

    fn update_block(&mut self, id: BlockId, links: &mut Links, update: impl FnOnce(&mut Block)) {
        let (block, is_leader) = (self.state.blocks.entry(id).or_default(), id.0 == self.index);
        update(block);
        if block.attest_stake >= self.quorum_stake && !replace(&mut block.is_locked, true) {
            let is_recipient =
                |it: &usize| !self.pattern.has_collectors || it % SEQUENCER_COUNT == self.index;
            let verifiers = self.topology.list_verifiers().filter(is_recipient);
            links.queue_frame(verifiers, &Message::Lock(id), CERTIFICATE_BYTES);
        }
        if block.commit_stake < self.quorum_stake {
            return;
        }
        let payments = take(&mut block.payments);
        if !replace(&mut block.is_final, true) && is_leader && !self.pattern.sends_commit_to_origins {
            links.queue_frame(
                self.list_other_nodes(SEQUENCER_COUNT),
                &Message::Certificate(id),
                CERTIFICATE_BYTES,
            );
        }
        let mut indexes_by_link = BTreeMap::<usize, Vec<u32>>::new();
        for (link, index) in payments.into_iter().filter(|it| self.state.open_payments.remove(it)) {
            indexes_by_link.entry(link).or_default().push(index);
        }
        for (link, indexes) in indexes_by_link {
            let (length, slow_sequencers) =
                (CERTIFICATE_BYTES + PROOF_BYTES * indexes.len(), self.state.slow_sequencers);
            links.queue_frame([link], &Message::Receipt { indexes, slow_sequencers }, length);
        }
    }

    fn enter_view(&mut self, view: usize, now_us: u64) {
        let state = &mut self.state;
        if view > state.view {
            (state.view, state.view_start_us, state.takeover) = (view, now_us, None);
            state.unproposed_payments.retain(|_| view % SEQUENCER_COUNT == self.index);
            state.unbatched_payments = state.open_payments.iter().copied().collect();
        }
    }

    fn send_heartbeats(&self, links: &mut Links) {
        let heartbeat = Message::Heartbeat { view: self.state.view, score_us: self.scores_us[self.index].0 };
        links.queue_frame(self.list_other_nodes(SEQUENCER_COUNT), &heartbeat, 0);
    }

    /// Sends a ping and the heartbeats, and starts a takeover if the leader is slow.
    fn compare_sequencers(&mut self, now_us: u64, links: &mut Links) {
        let verifiers = self.topology.list_verifiers();
        let verifier = verifiers.start + self.state.ping_count as usize % verifiers.len();
        links.queue_frame([verifier], &Message::Ping { sent_us: now_us }, 0);
        self.send_heartbeats(links);
        self.scores_us[self.index].1 = now_us;
        let scores_us = self
            .scores_us
            .map(|(score_us, time_us)| score_us.max((now_us - time_us).saturating_sub(2 * PING_INTERVAL_US)));
        let (state, best_us) = (&mut self.state, scores_us.into_iter().fold(u64::MAX, u64::min));
        state.ping_count = now_us / PING_INTERVAL_US + 1;
        state.slow_sequencers = scores_us.map(|score_us| score_us > best_us * 3 / 2 + 500);
        if self.pattern.is_adaptive
            && state.slow_sequencers[state.view % SEQUENCER_COUNT]
            && scores_us[self.index] == best_us
            && state.takeover.is_none()
            && now_us > state.view_start_us + MIN_ADAPTIVE_TERM_US
        {
            let view =
                state.view + (self.index + SEQUENCER_COUNT - state.view % SEQUENCER_COUNT) % SEQUENCER_COUNT;
            state.takeover = Some((view, 0));
            links.queue_frame(verifiers, &Message::Takeover { view }, VOTE_BYTES);
        }
    }
}

impl Role for Sequencer<'_> {
    fn collect_latencies_us(&self) -> Option<Vec<u64>> {
        let latencies_us = &self.state.latencies_us;
        (latencies_us.len() == self.topology.count_generators()).then(|| latencies_us.concat())
    }

    fn handle_frame(&mut self, Frame { link, message }: Frame, now_us: u64, links: &mut Links) {
        let (topology, quorum_stake, state) = (self.topology, self.quorum_stake, &mut self.state);
        match message {
            Message::Payment(id) => {
                state.open_payments.insert(id);
                state.unbatched_payments.push(id);
            }
            Message::Batch(payments) => state.unproposed_payments.extend(payments),
            Message::Proposal(id, payments) => self.update_block(id, links, |it| it.payments = payments),
            Message::Attest(id) => {
                self.update_block(id, links, |it| it.attest_stake += topology.get_stake(link))
            }
            Message::Commit(id) => {
                self.update_block(id, links, |it| it.commit_stake += topology.get_stake(link))
            }
            Message::Certificate(id) => self.update_block(id, links, |it| it.commit_stake = quorum_stake),
            Message::Pong { sent_us } => {
                let score_us = &mut self.scores_us[self.index].0;
                *score_us = (15 * *score_us + (now_us - sent_us).min(MAX_ROUND_TRIP_US)) / 16;
            }
            Message::Heartbeat { view, score_us } => {
                self.scores_us[link] = (score_us, now_us);
                self.enter_view(view, now_us);
            }
            Message::Timeout { view } => {
                let Some((_, stake)) = state.takeover.as_mut().filter(|it| it.0 == view) else { return };
                *stake += topology.get_stake(link);
                if *stake >= quorum_stake {
                    self.enter_view(view, now_us);
                    self.send_heartbeats(links);
                }
            }
            Message::Latencies(latencies_us) => state.latencies_us.push(latencies_us),
            _ => unreachable!("link {link} sent a message that is not for sequencers"),
        }
    }

    fn run_step(&mut self, now_us: u64, links: &mut Links) -> Result<u64> {
        let has_scores = self.pattern.is_adaptive || self.pattern.is_steered;
        if has_scores && now_us >= self.state.ping_count * PING_INTERVAL_US {
            self.compare_sequencers(now_us, links);
        }
        let state = &mut self.state;
        let leader =
            if self.pattern.is_adaptive { state.view } else { (now_us / TERM_US) as usize } % SEQUENCER_COUNT;
        if leader == self.index {
            state.unproposed_payments.append(&mut state.unbatched_payments);
        } else if !state.unbatched_payments.is_empty() && now_us >= state.next_batch_us {
            state.next_batch_us = now_us + BATCH_INTERVAL_US;
            let length = PAYMENT_BYTES * state.unbatched_payments.len();
            links.queue_frame([leader], &Message::Batch(take(&mut state.unbatched_payments)), length);
        }
        if !state.unproposed_payments.is_empty() && now_us >= state.next_block_us {
            (state.next_block_us, state.block_count) =
                (now_us + self.pattern.block_spacing_us, state.block_count + 1);
            let (id, payments) = ((self.index, state.block_count), take(&mut state.unproposed_payments));
            let length = HEADER_BYTES + PAYMENT_BYTES * payments.len();
            state.blocks.entry(id).or_default().payments = payments.clone();
            let nodes = self.list_other_nodes(self.topology.count_nodes());
            links.queue_frame(nodes, &Message::Proposal(id, payments), length);
        }
        let timers_us = [
            has_scores.then_some(self.state.ping_count * PING_INTERVAL_US),
            self.state.unbatched_payments.first().map(|_| self.state.next_batch_us),
            self.state.unproposed_payments.first().map(|_| self.state.next_block_us),
        ];
        Ok(timers_us.into_iter().flatten().fold(u64::MAX, u64::min))
    }
}
