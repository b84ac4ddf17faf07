//! Keeps the executor on the best known chain, and finalizes what is both executed and certified.

use std::sync::Arc;

use attestlog_types::record::Record;
use attestlog_types::{Block, Certificate, Header, Role};

use super::Core;
use super::overdue::CheckedEnvelope;
use crate::block_tree::{BlockId, RETAINED_DEPTH, Verdict, get_block_id};
use crate::executor_queue::Request;
use crate::handover::get_view_block;
use crate::rules::Rule;
use crate::{Action, ExecutionOutcome, ExecutionRequest, ExecutionResult, Proposal, Report, StateSyncReason};

/// Enough to keep the executor busy during replay, and few enough that a change of fork takes effect soon.
const MAX_EXECUTION_REQUESTS: usize = 32;
/// A request cannot be cancelled, so this bounds the work that a faulty sequencer leaves behind its view.
const MAX_UNCERTIFIED_REQUESTS: usize = 3;

impl Core {
    pub(super) fn schedule_execution(&mut self) {
        if self.protocol.is_state_missing {
            // The head for which the state was left unloaded may be one whose certificate a liar withholds.
            if self.protocol.is_handshake_complete() {
                self.start_state_sync(StateSyncReason::Behind, self.protocol.tree.get_final_height());
            }
            return;
        }
        // Planning walks the whole unfinalized chain, which is long during replay, so the queue refills in batches.
        let is_queue_long = self.protocol.executor.get_request_count() > MAX_EXECUTION_REQUESTS / 2;
        if self.protocol.state_sync.is_some() || self.protocol.executor.is_building() || is_queue_long {
            return;
        }
        for id in self.plan_chain() {
            let Some(node) = self.protocol.tree.get_node(id) else { return };
            let is_certified = self.protocol.tree.is_certified(id);
            let check_signatures = !is_certified && self.must_check_signatures(id);
            if self
                .protocol
                .executor
                .find_link(id)
                .is_some_and(|link| link.checks_signatures || !check_signatures)
            {
                continue;
            }
            if node.verdict == Verdict::Failed
                || self.protocol.executor.get_request_count() >= MAX_EXECUTION_REQUESTS
                || (!is_certified
                    && self.protocol.executor.count_uncertified_requests() >= MAX_UNCERTIFIED_REQUESTS)
            {
                return;
            }
            let check_admission = !is_certified && id.height > self.protocol.rules.get_base().height;
            let request =
                ExecutionRequest::Execute { block: node.block.clone(), check_signatures, check_admission };
            self.protocol.executor.push_execute(id, is_certified, check_signatures);
            self.context.outbox.actions.push(Action::Execute(request));
        }
    }

    /// Other roles publish a block only under a certificate, whose signers checked its signatures.
    fn must_check_signatures(&self, id: BlockId) -> bool {
        self.context.role == Role::Verifier
            || (self.expects_carry_over() && id.height > self.protocol.rules.get_base().height)
    }

    /// A standby whose stream waits in a stopped log will probably inherit the uncertified blocks. Checking their
    /// signatures means executing them again, for which a term that liars keep short has no time.
    fn expects_carry_over(&self) -> bool {
        let stall_us = self.context.clock.get_now_us().saturating_sub(self.protocol.last_finalized_us);
        let is_waiting_standby = self.sequencer.get_stage().is_none()
            && self.overdue.suspects_leaders(&self.context)
            && stall_us > self.context.config.progress_timeout_us;
        is_waiting_standby || self.sequencer.get_carry_over_target().is_some()
    }

    /// Returns the blocks that the executor should hold: the certified ones, then the speculative ones.
    fn plan_chain(&self) -> Vec<BlockId> {
        let final_block = self.protocol.tree.get_final_block();
        let max_length = self.protocol.executor.get_chain_length() + MAX_EXECUTION_REQUESTS;
        let mut chain: Vec<_> = (final_block.height + 1..)
            .take(max_length)
            .map_while(|height| self.protocol.tree.get_certified_node(height))
            .map(|node| get_block_id(&node.block))
            .collect();
        let certified_tip = chain.last().copied().unwrap_or(final_block);
        // Below a gap that replay has yet to fill, the search for a path from each tip is long and futile.
        if chain.len() < max_length
            && self.protocol.get_certified_height() <= certified_tip.height + RETAINED_DEPTH
        {
            let base = self.protocol.rules.get_base();
            let proposed_tips = (self.protocol.iter_current_proposals().rev().map(Proposal::get_block))
                .filter(|id| {
                    self.protocol.tree.is_descendant(*id, base) || !self.protocol.rules.is_enforced(Rule::A2)
                });
            let mut tips =
                self.sequencer.get_carry_over_target().into_iter().chain(proposed_tips).chain([base]);
            let path = tips.find_map(|tip| self.protocol.tree.get_path(certified_tip, tip));
            let max_height = self.protocol.get_max_speculative_height();
            let ids = path.into_iter().flatten().map(|node| get_block_id(&node.block));
            chain.extend(ids.take_while(|id| id.height <= max_height));
        }
        chain
    }

    pub(super) fn handle_execution_result(&mut self, result: ExecutionResult) {
        match (self.protocol.executor.pop_request(), result) {
            (Some(Request::Abandoned), _) => {}
            (Some(Request::Execute { id, was_certified }), ExecutionResult::Executed(outcome)) => {
                self.handle_outcome(id, was_certified, outcome);
            }
            (Some(Request::Build { view }), ExecutionResult::Built(block)) => {
                self.handle_built_block(view, block)
            }
            (Some(Request::Trace { id }), ExecutionResult::Traced(trace)) => {
                self.divergence.record_trace(id, trace)
            }
            (Some(Request::Load), ExecutionResult::Loaded(block)) => {
                block.into_iter().for_each(|block| self.fetcher.handle_block(&mut self.protocol, None, block))
            }
            (Some(Request::Check(check)), ExecutionResult::Checked(envelope, state)) => {
                self.overdue.handle_envelope_state(
                    &mut self.context,
                    &self.protocol,
                    &mut self.monitor,
                    &self.divergence,
                    CheckedEnvelope { check, envelope, state },
                )
            }
            (Some(Request::Search { view }), ExecutionResult::FoundOverdue(envelope)) => envelope
                .into_iter()
                .for_each(|envelope| self.overdue.report_overdue_envelope(&mut self.context, view, envelope)),
            (request, result) => panic!("the executor answered the request {request:?} with {result:?}"),
        }
    }

    fn handle_outcome(&mut self, id: BlockId, was_certified: bool, outcome: ExecutionOutcome) {
        self.protocol.view.activity_us = self.context.clock.get_now_us();
        let has_matched =
            matches!(outcome, ExecutionOutcome::Matched | ExecutionOutcome::MatchedOnPlainPath { .. });
        if !has_matched && !self.protocol.executor.remove_failed_block(id) {
            return;
        }
        let is_certified = self.protocol.tree.is_certified(id);
        let Some(node) = self.protocol.tree.get_node_mut(id) else { return };
        node.verdict = match has_matched {
            true => Verdict::Matched,
            false if is_certified && !was_certified => Verdict::Unexecuted,
            false => Verdict::Failed,
        };
        let block = node.block.clone();
        self.monitor.evaluate_block(&self.context, &self.protocol, &block, &outcome);
        match outcome {
            ExecutionOutcome::Matched | ExecutionOutcome::ParentUnavailable => {}
            ExecutionOutcome::MatchedOnPlainPath { tuned_trace, plain_trace } => {
                self.divergence.report_tuned_path_fault(
                    &mut self.context,
                    &self.protocol,
                    &self.equivocation,
                    &block,
                    &tuned_trace,
                    &plain_trace,
                );
            }
            ExecutionOutcome::Mismatched(trace) => self.divergence.handle_mismatch(
                &mut self.context,
                &self.protocol,
                &self.equivocation,
                &block,
                was_certified,
                trace,
            ),
            ExecutionOutcome::Invalid { reason } => {
                self.context.emit_report(Report::InvalidBlock {
                    height: id.height,
                    block_hash: id.hash,
                    reason,
                });
            }
        }
        if !has_matched && was_certified {
            self.start_state_sync(StateSyncReason::Diverged, id.height);
        }
    }

    pub(super) fn finalize_blocks(&mut self) {
        let Self { context, protocol, .. } = self;
        let final_block = protocol.tree.get_final_block();
        let max_height = final_block.height + protocol.executor.get_chain_length() as u64;
        let finalizable = protocol.tree.iter_certificates(max_height).find_map(|certificate| {
            let id = get_view_block(&certificate.vote).block;
            let path =
                protocol.executor.is_applied(id).then(|| protocol.tree.get_path(final_block, id))??;
            let blocks: Vec<Arc<Block>> = path.into_iter().map(|node| node.block.clone()).collect();
            Some((id, blocks, certificate.clone()))
        });
        let Some((id, blocks, certificate)) = finalizable else { return };

        // A quorum has synced the blocks, and the restart handshake finds them again, so no sync is needed.
        let mut records = Vec::new();
        protocol.tree.persist_chain(id, &mut records);
        records.push(Record::Finality(certificate.clone()));
        context.outbox.append_records(records);

        protocol.tree.finalize_blocks(&blocks);
        blocks.iter().for_each(|block| self.divergence.record_final_block(block));
        protocol.executor.remove_final_links(id.height);
        protocol.failed_blocks.remove_final_heights(id.height);
        protocol.last_finalized_us = context.clock.get_now_us();
        context.outbox.actions.push(Action::Finalize { blocks, certificate });
    }

    pub(super) fn start_state_sync(&mut self, reason: StateSyncReason, min_height: u64) {
        if self.protocol.state_sync.is_none() {
            (self.protocol.state_sync, self.protocol.is_state_missing) = (Some(reason), false);
            self.protocol.executor.abandon_requests();
            self.divergence = Default::default();
            self.context.outbox.actions.push(Action::StartStateSync { reason, min_height });
        }
    }

    pub(super) fn handle_genesis_loaded(&mut self) {
        self.install_state(*self.context.membership.epochs.get_genesis().get_header());
    }

    pub(super) fn handle_state_installed(&mut self, header: Header, certificate: Certificate) {
        if self.install_state(header) {
            self.accept_certificate(&certificate);
        }
    }

    /// Returns false if another state sync follows instead.
    fn install_state(&mut self, header: Header) -> bool {
        let final_height = self.protocol.tree.get_final_height();
        let reason = self.protocol.state_sync.take().unwrap_or(StateSyncReason::Behind);
        if header.height < final_height {
            // Continuing from here would make reads go backwards.
            self.start_state_sync(reason, final_height);
            return false;
        }
        self.protocol.executor.abandon_requests();
        self.protocol.tree.install_checkpoint(header);
        self.replay.reset_progress();
        self.replay.record_backlog_end(&self.protocol);
        self.protocol.last_finalized_us = self.context.clock.get_now_us();
        true
    }
}
