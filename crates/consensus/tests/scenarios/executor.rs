//! An executor whose state is a hash of the operations so far.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use attestlog_consensus::{
    BuildParent, EnvelopeState, ExecutionOutcome, ExecutionRequest, ExecutionResult, ExecutionTrace,
};
use attestlog_types::record::Record;
use attestlog_types::{Block, BlockBody, Domain, Envelope, Genesis, Hash, Header, ResultCode};

const STATE_DOMAIN: Domain = Domain::new("attestlog/test-state");

/// Makes the execution of every transfer of `amount` differ by `salt`.
#[derive(Clone, Copy, Debug)]
pub struct ExecutionFault {
    pub amount: u64,
    pub salt: u64,
    pub affects_plain_path: bool,
}

pub struct Executor {
    /// The final header, then the speculative ones.
    pub chain: Vec<Header>,
    pub pool: VecDeque<Envelope>,
    pub fault: Option<ExecutionFault>,
    /// Any value but 0 models damaged state: every state root differs.
    pub state_salt: u64,
    /// The result of the next search. This cluster's clients send to the leader alone, so only a test sets it.
    pub overdue: Option<attestlog_consensus::OverdueEnvelope>,
    executed_amounts: BTreeSet<u64>,
}

impl Executor {
    pub fn new(final_header: Header) -> Self {
        Self {
            chain: vec![final_header],
            pool: VecDeque::new(),
            fault: None,
            state_salt: 0,
            overdue: None,
            executed_amounts: BTreeSet::new(),
        }
    }

    pub fn finalize_block(&mut self, block: &Block) {
        assert_eq!(self.chain.get(1), Some(block.get_header()), "a final block is on the executor's chain");
        self.chain.remove(0);
    }

    /// `final_headers` resolves the parent of a traced block that is already final.
    pub fn run_request(
        &mut self,
        genesis: &Genesis,
        final_headers: &[Header],
        records: &[Record],
        request: ExecutionRequest,
    ) -> ExecutionResult {
        match request {
            ExecutionRequest::Execute { block, check_signatures, .. } => {
                ExecutionResult::Executed(self.execute_block(genesis, &block, check_signatures))
            }
            ExecutionRequest::Build {
                parent,
                timestamp_us,
                max_operations,
                quarantined_envelopes,
                required_envelopes,
                use_plain_path,
            } => {
                let parent = match parent {
                    BuildParent::Block(hash) => self.roll_back(hash),
                    BuildParent::PreviousBuild => self.chain.last().copied(),
                };
                let parent = parent.expect("the parent of a build is applied");
                self.pool.retain(|envelope| !quarantined_envelopes.contains(&envelope.compute_hash()));
                self.pool.retain(|envelope| !required_envelopes.contains(envelope));
                let mut envelopes = required_envelopes;
                envelopes.extend(self.pool.drain(..max_operations.min(self.pool.len())));
                let body = BlockBody::from_envelopes(&envelopes).unwrap();
                let (block, _) = self.compute_block(&parent, timestamp_us, body, use_plain_path);
                self.apply_block(&block);
                ExecutionResult::Built(Some(Arc::new(block)))
            }
            ExecutionRequest::Load { block_hash, .. } => {
                ExecutionResult::Loaded(records.iter().find_map(|record| match record {
                    Record::Block(block) if block.get_hash() == block_hash => Some(block.clone()),
                    _ => None,
                }))
            }
            ExecutionRequest::CheckEnvelope { envelope, .. } => {
                let is_executed = self.executed_amounts.contains(&envelope.get_operations()[0].amount);
                let state = if is_executed { EnvelopeState::Inadmissible } else { EnvelopeState::Admissible };
                ExecutionResult::Checked(envelope, state)
            }
            ExecutionRequest::FindOverdueEnvelope(_) => ExecutionResult::FoundOverdue(self.overdue.take()),
            ExecutionRequest::Trace { block } => {
                let mut headers = self.chain.iter().chain(final_headers.iter().rev());
                let parent = headers.find(|header| header.compute_hash() == block.get_header().parent_hash);
                ExecutionResult::Traced(parent.map(|parent| self.trace_block(parent, &block, true)))
            }
        }
    }

    fn apply_block(&mut self, block: &Block) {
        self.chain.push(*block.get_header());
        self.executed_amounts
            .extend(block.get_body().get_operations().iter().map(|operation| operation.amount));
    }

    fn roll_back(&mut self, parent_hash: Hash) -> Option<Header> {
        let index = self.chain.iter().position(|header| header.compute_hash() == parent_hash)?;
        self.chain.truncate(index + 1);
        Some(self.chain[index])
    }

    fn execute_block(
        &mut self,
        genesis: &Genesis,
        block: &Block,
        check_signatures: bool,
    ) -> ExecutionOutcome {
        let Some(parent) = self.roll_back(block.get_header().parent_hash) else {
            return ExecutionOutcome::ParentUnavailable;
        };
        // Checking the first envelope is enough for the scenarios, and keeps them quick.
        if let Some(span) = block.get_body().get_envelopes().first().filter(|_| check_signatures) {
            let (digest, signature) = block.get_body().get_signed_digest(genesis, span);
            if let Err(error) = genesis.signers[0].public_key.verify_digest(&digest, &signature) {
                return ExecutionOutcome::Invalid { reason: error.to_string() };
            }
        }
        let tuned_trace = self.trace_block(&parent, block, false);
        let outcome = if tuned_trace.roots == block.get_header().into() {
            ExecutionOutcome::Matched
        } else {
            let plain_trace = self.trace_block(&parent, block, true);
            if plain_trace.roots != block.get_header().into() {
                return ExecutionOutcome::Mismatched(plain_trace);
            }
            ExecutionOutcome::MatchedOnPlainPath { tuned_trace, plain_trace }
        };
        self.apply_block(block);
        outcome
    }

    fn trace_block(&self, parent: &Header, block: &Block, is_plain: bool) -> ExecutionTrace {
        let timestamp_us = block.get_header().timestamp_us;
        let (computed, entry_digests) =
            self.compute_block(parent, timestamp_us, block.get_body().clone(), is_plain);
        ExecutionTrace { roots: computed.get_header().into(), entry_digests }
    }

    pub fn compute_block(
        &self,
        parent: &Header,
        timestamp_us: u64,
        body: BlockBody,
        is_plain: bool,
    ) -> (Block, Vec<u64>) {
        let fault = self.fault.filter(|fault| fault.affects_plain_path || !is_plain);
        let get_salt = |amount| fault.filter(|fault| fault.amount == amount).map_or(0, |fault| fault.salt);
        let digests: Vec<u64> = body
            .get_operations()
            .iter()
            .map(|operation| operation.amount + get_salt(operation.amount))
            .collect();
        let state_root = STATE_DOMAIN.hash_value(&(parent.state_root, &digests, self.state_salt));
        let results = vec![ResultCode::Committed; digests.len()];
        (Block::assemble(parent, timestamp_us, body, results, Hash::ZERO, state_root), digests)
    }
}
