//! The first stage: everything that follows from the order of the bodies, and needs no balance.

use attestlog_types::{
    Action, Block, BlockBody, Envelope, FORMAT_2, Hash, Header, MAX_BLOCK_ENTRIES, Operation, OperationKind,
    ResultCode, VerifyError,
};

use super::BlockTicket;
use super::lookups::{AccountLookups, PART_SIZE};
use crate::registry::Registry;
use crate::rules::{Authority, BlockContext, ExpiryClock, iter_batches, list_expiries, list_expiring_slots};
use crate::{AdmittedTimes, ExecutionError, ExecutionPath, Ledger, Stage};

/// The lock of the id window is released after this many operations.
const BATCH_SIZE: usize = 256;

/// The last prepared block.
#[derive(Clone, Copy)]
pub(crate) struct PreparedTip {
    height: u64,
    end_position: u64,
    timestamp_us: u64,
    /// `None` if the block gets its header when it is sealed.
    header: Option<(Header, Hash)>,
    /// Whether the block may change the signers or the epoch state, on which the preparation of its child depends.
    may_change_registry: bool,
    /// After this block, no open hold has an earlier deadline.
    min_deadline_ms: u64,
}

impl PreparedTip {
    fn get_expiry_clock(&self, timestamp_us: u64) -> ExpiryClock {
        // Without a header, `can_prepare_body` has ruled out that a hold is due.
        let parent_hash = self.header.map_or(Hash::ZERO, |(_, hash)| hash);
        ExpiryClock { parent_hash, parent_timestamp_us: self.timestamp_us, timestamp_us }
    }

    fn may_have_due_holds(&self, timestamp_us: u64) -> bool {
        self.min_deadline_ms <= timestamp_us / 1000
    }

    fn record_operation(&mut self, operation: &Operation) {
        use OperationKind::*;
        match operation.kind {
            AddSigner | RevokeSigner | SetPermissions | ScheduleEpoch | ActivateEpoch | CancelEpoch => {
                self.may_change_registry = true
            }
            Hold if let Action::Hold { timeout_seconds, .. } = operation.get_action() => {
                let deadline_ms = self.timestamp_us / 1000 + 1000 * u64::from(timeout_seconds);
                self.min_deadline_ms = self.min_deadline_ms.min(deadline_ms);
            }
            Transfer | OpenAccount | Freeze | Unfreeze | Hold | Capture | Void | ExpireHold | SetLimits
            | RecordBatch => {}
        }
    }
}

/// A block whose ids are remembered. Pass it to `Ledger::apply_block`.
#[must_use]
pub struct PreparedBlock {
    pub(super) ticket: BlockTicket,
    pub(super) path: ExecutionPath,
    pub(super) context: BlockContext,
    pub(super) expiry_clock: ExpiryClock,
    /// The parent's, except for the ancestry.
    pub(super) registry: Registry,
    pub(super) authorities: Vec<Authority>,
    /// Empty on the plain path.
    pub(super) lookups: AccountLookups,
    /// `Duplicate`, `OutOfWindow` or, for a new id, `Committed`.
    pub(super) results: Vec<ResultCode>,
}

impl PreparedBlock {
    pub fn get_ticket(&self) -> &BlockTicket {
        &self.ticket
    }
}

impl Ledger {
    /// Returns whether `ticket` names the last prepared block.
    pub fn is_last_prepared(&self, ticket: &BlockTicket) -> bool {
        ticket.branch == self.branch && ticket.height == self.get_prepared_tip().height
    }

    /// Returns whether the block `hash` is the tip, and no child of it has been prepared.
    pub fn is_idle_at(&self, hash: Hash) -> bool {
        self.find_unsealed_tip().is_none() && self.get_tip_hash() == hash
    }

    /// Returns whether a child of the last prepared block can be prepared without a header. If not, it can once that
    /// block is sealed.
    pub fn can_prepare_body(&self, timestamp_us: u64) -> bool {
        self.find_unsealed_tip()
            .is_none_or(|tip| !tip.may_change_registry && !tip.may_have_due_holds(timestamp_us))
    }

    /// Returns whether the last prepared block is the parent of `header`, and need not be sealed first.
    pub fn can_prepare_block(&self, header: &Header) -> bool {
        match self.find_unsealed_tip() {
            Some(tip) => !tip.may_change_registry && tip.header.is_some_and(|it| it.1 == header.parent_hash),
            None => self.get_tip_hash() == header.parent_hash,
        }
    }

    /// Returns how many entries of a child of the last prepared block are left for envelopes, after its expiries.
    /// Requires `can_prepare_body`.
    pub fn count_free_entries(&self, timestamp_us: u64) -> usize {
        let parent = self.get_prepared_tip();
        let count_expiries =
            || list_expiring_slots(&*self.state.read(), &parent.get_expiry_clock(timestamp_us)).len();
        MAX_BLOCK_ENTRIES - if parent.may_have_due_holds(timestamp_us) { count_expiries() } else { 0 }
    }

    /// Returns the body of a child of the last prepared block: the expiries that are due, and `envelopes`. Requires
    /// `can_prepare_body`.
    pub fn create_body<'a>(
        &self,
        envelopes: impl IntoIterator<Item = &'a Envelope, IntoIter: Clone + ExactSizeIterator>,
        timestamp_us: u64,
    ) -> Result<BlockBody, ExecutionError> {
        let (parent, body) = (self.get_prepared_tip(), BlockBody::from_envelopes(envelopes)?);
        if !parent.may_have_due_holds(timestamp_us) {
            return Ok(body);
        }
        Ok(body.with_expiries(list_expiries(&*self.state.read(), &parent.get_expiry_clock(timestamp_us)))?)
    }

    /// Prepares a child of the last prepared block, for `seal_body`. An error changes nothing.
    ///
    /// # Panics
    /// Unless `can_prepare_body` holds.
    pub fn prepare_body(
        &self,
        body: &BlockBody,
        timestamp_us: u64,
        path: ExecutionPath,
    ) -> Result<PreparedBlock, ExecutionError> {
        let parent = self.get_prepared_tip();
        let height = parent.height + 1;
        assert!(self.can_prepare_body(timestamp_us), "height {height} needs its parent to be sealed");
        check_timestamp(height, parent.timestamp_us, timestamp_us)?;
        self.prepare_child(parent, body, timestamp_us, None, None, path)
    }

    /// Checks the header of `block` against its parent, and prepares it for `seal_block`. An error changes nothing.
    ///
    /// # Panics
    /// Unless `can_prepare_block` holds.
    pub fn prepare_block(&self, block: &Block, path: ExecutionPath) -> Result<PreparedBlock, ExecutionError> {
        self.prepare_logged_block(block, None, path)
    }

    /// With `logged_results`, those say which ids are new, and the id window is neither read nor written.
    pub(crate) fn prepare_logged_block(
        &self,
        block: &Block,
        logged_results: Option<&[ResultCode]>,
        path: ExecutionPath,
    ) -> Result<PreparedBlock, ExecutionError> {
        let (header, parent) = (block.get_header(), self.get_prepared_tip());
        let Some((parent_header, parent_hash)) = parent.header.filter(|_| self.can_prepare_block(header))
        else {
            panic!("height {} needs its parent to be the sealed tip", header.height)
        };
        header.check_parent(&parent_header, &parent_hash)?;
        let own_header = Some((*header, block.get_hash()));
        self.prepare_child(parent, block.get_body(), header.timestamp_us, own_header, logged_results, path)
    }

    fn prepare_child(
        &self,
        parent: PreparedTip,
        body: &BlockBody,
        timestamp_us: u64,
        header: Option<(Header, Hash)>,
        logged_results: Option<&[ResultCode]>,
        path: ExecutionPath,
    ) -> Result<PreparedBlock, ExecutionError> {
        let format_version = header.map_or(FORMAT_2, |(header, _)| header.version);
        // No unsealed block changes the signers, the epoch or the capacity.
        let sealed = self.history.read().get_tip().clone();
        let context = BlockContext {
            first_position: parent.end_position,
            ..BlockContext::new(&sealed, format_version, timestamp_us)
        };
        let (operations, mut authorities) = (body.get_operations(), Vec::new());
        sealed.registry.signers.list_authorities(body, &mut authorities)?;
        let mut tip = PreparedTip {
            height: parent.height + 1,
            end_position: parent.end_position + operations.len() as u64,
            timestamp_us,
            header,
            may_change_registry: context.opening_boundary_hash.is_some(),
            min_deadline_ms: parent.min_deadline_ms,
        };
        let admitted_times = AdmittedTimes::new(&self.genesis, context.protocol_version, timestamp_us);
        let (mut results, mut lookups) = (Vec::with_capacity(operations.len()), AccountLookups::default());
        // One part at a time, so that the operations are loaded into the cache only once.
        for part in iter_batches(operations, 0..operations.len(), PART_SIZE) {
            if path == ExecutionPath::Tuned {
                lookups.start_part(&operations[part.clone()], self);
            }
            for batch in iter_batches(operations, part, BATCH_SIZE) {
                let (position, batch) = (context.first_position + batch.start as u64, &operations[batch]);
                batch.iter().for_each(|operation| tip.record_operation(operation));
                if logged_results.is_none() {
                    self.ids.write().admit_groups(batch, position, &admitted_times, path, &mut results);
                }
            }
        }
        let reset_result =
            |result: &ResultCode| if result.is_outcome() { ResultCode::Committed } else { *result };
        results.extend(logged_results.unwrap_or_default().iter().map(reset_result));
        *self.prepared_tip.lock() = Some(tip);
        self.config.report_stage(Stage::Prepare);
        Ok(PreparedBlock {
            ticket: BlockTicket { branch: self.branch.clone(), height: tip.height },
            path,
            context,
            expiry_clock: parent.get_expiry_clock(timestamp_us),
            registry: sealed.registry,
            authorities,
            lookups,
            results,
        })
    }

    pub(crate) fn find_unsealed_tip(&self) -> Option<PreparedTip> {
        let tip = *self.prepared_tip.lock();
        tip.filter(|tip| tip.height > self.get_tip().height)
    }

    fn get_prepared_tip(&self) -> PreparedTip {
        self.find_unsealed_tip().unwrap_or_else(|| {
            let (header, hash) = (self.get_tip(), self.get_tip_hash());
            PreparedTip {
                height: header.height,
                end_position: header.get_end_position(),
                timestamp_us: header.timestamp_us,
                header: Some((header, hash)),
                may_change_registry: false,
                min_deadline_ms: self.state.read().side_index.get_min_deadline_ms(),
            }
        })
    }
}

/// Checks the timestamp of a new block at `height`.
pub(crate) fn check_timestamp(height: u64, parent_us: u64, timestamp_us: u64) -> Result<(), VerifyError> {
    if timestamp_us > parent_us {
        Ok(())
    } else {
        Err(VerifyError::BrokenChain { height, field: "timestamp" })
    }
}
