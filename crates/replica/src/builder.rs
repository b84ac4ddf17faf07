//! The stages of `ExecutionRequest::Build`.

use std::sync::Arc;

use attestlog_ledger::ExecutionError;
use attestlog_types::{Block, BlockBody, Envelope, Hash};

use crate::admission::may_lack_issuer_permission;
use crate::executor::Progress;
use crate::selection::{select_envelopes, take_candidates};
use crate::{Executor, HashedEnvelope, Replica};

pub(crate) struct BlockRequest {
    /// `None` for a child of the previous build.
    pub parent_hash: Option<Hash>,
    pub timestamp_us: u64,
    pub max_operations: usize,
    pub quarantined_envelopes: Vec<Hash>,
    pub required_envelopes: Vec<Envelope>,
}

pub(crate) struct StagedBuild {
    pub body: BlockBody,
    included: Vec<Arc<HashedEnvelope>>,
}

impl Executor {
    pub(crate) fn prepare_build(
        &mut self,
        request: &BlockRequest,
        wait_until_idle: impl Fn(),
    ) -> Option<(StagedBuild, Progress)> {
        let (replica, timestamp_us, previous_build) =
            (&self.replica, request.timestamp_us, self.last_build.take());
        // Unlike an execution, a build cannot be repeated if it is discarded. So it overtakes only other builds, whose
        // failure is its own.
        let read_at_previous_build = || {
            let parent = previous_build.as_ref().filter(|_| request.parent_hash.is_none())?;
            replica.read_ledger_if(|it| it.is_last_prepared(parent) && it.can_prepare_body(timestamp_us))
        };
        let read_when_idle = || {
            wait_until_idle();
            request.parent_hash.map_or_else(read_at_previous_build, |hash| replica.read_ledger_at(hash))
        };
        let mut ledger = read_at_previous_build().or_else(read_when_idle)?;
        let (candidates, signers) = (take_candidates(replica, &ledger, request), ledger.get_signers());
        if candidates.iter().any(|(_, hashed)| may_lack_issuer_permission(&signers, &hashed.envelope)) {
            // A build that fails takes the ledger's lock for writing.
            drop(ledger);
            ledger = read_when_idle()?;
        }
        let included = select_envelopes(replica, &ledger, request, candidates, self.thread_pool.as_deref());
        let body = ledger.create_body(included.iter().map(|hashed| &hashed.envelope), timestamp_us);
        let prepared = body
            .and_then(|body| Ok((ledger.prepare_body(&body, timestamp_us, self.context.get_path())?, body)));
        let (prepared, body) = prepared.inspect_err(|error| report_failed_build(replica, error)).ok()?;
        self.last_build = Some(prepared.get_ticket().clone());
        Some((StagedBuild { body, included }, Progress::Prepared(Box::new(prepared))))
    }
}

impl StagedBuild {
    pub fn seal_block(self, progress: Progress, replica: &Replica) -> Option<Arc<Block>> {
        let block = progress.seal_with(replica, |ledger, applied| ledger.seal_body(applied, self.body));
        let block = block.map(Arc::new).inspect_err(|error| {
            report_failed_build(replica, error);
            replica.ledger.write().iter_mut().for_each(|ledger| ledger.discard_unsealed_blocks());
        });
        block.ok().inspect(|block| replica.record_built_block(block.clone(), &self.included))
    }
}

fn report_failed_build(replica: &Replica, error: &ExecutionError) {
    tracing::error!(%error, "cannot build a block");
    replica.record_execution_damage(error);
}
