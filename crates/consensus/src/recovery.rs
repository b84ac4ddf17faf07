//! The safety records with which a verifier approves a recovery, and with which any node enters an incarnation.
//!
//! Each function that returns records also applies them to its `state`. The caller appends and syncs them, in order,
//! to the journal of the stopped node. Every prefix of them is safe.

use std::collections::BTreeMap;

use attestlog_types::epoch::EpochChain;
use attestlog_types::record::{DiskCondition, Record, RecoveredState};
use attestlog_types::recovery::{DiskNonce, MAX_LOCKED_BLOCKS, RecoveryApproval, RecoveryProposal};
use attestlog_types::{Certificate, IncarnationId, Membership, NodeIndex, Role, SigningKey, VerifyError};
use bytes::Bytes;

use crate::block_tree::RETAINED_DEPTH;
use crate::handover::get_lock_rank;
use crate::rules::{ApprovalRefusal, IncarnationRecord, VoteRecord};
use crate::safety_store::{
    APPROVAL_KEY, HANDOVER_KEY, INCARNATION_KEY, StoredSafety, StoredVotes, VOTES_KEY, decode_value,
    encode_record, read_stored_certificates,
};
use crate::{Core, CoreConfig};

const _: () = assert!(MAX_LOCKED_BLOCKS as u64 <= RETAINED_DEPTH);

pub type StoredIncarnation = IncarnationRecord<IncarnationId, DiskNonce>;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApprovalError {
    #[error("the proposal is invalid: {0}")]
    InvalidProposal(#[from] VerifyError),
    #[error("the key is not that of a verifier of epoch {epoch}, in which the recovery begins")]
    WrongKey { epoch: u64 },
    #[error(
        "the proposal does not list this disk, which it did not consult, or which has since been restored or has \
         approved another proposal; make a new proposal"
    )]
    UnlistedDisk,
    #[error(
        "the proposal drops the block at height {height}, which this verifier has finalized or locked; make a \
         proposal that consults it, or restore it to give that block up"
    )]
    DropsBlock { height: u64 },
}

/// `safety` is `RecoveredState::safety`.
pub(crate) fn read_incarnation_record(safety: &BTreeMap<u8, Bytes>) -> StoredIncarnation {
    let record = decode_value(safety, INCARNATION_KEY).ok().flatten();
    record.unwrap_or(IncarnationRecord {
        incarnation: IncarnationId::INITIAL,
        disk_nonce: None,
        approved: None,
        left_incarnations: Vec::new(),
    })
}

/// A disk that has lost data may have used its nonce, and may have voted in the incarnation that it has approved.
fn read_trusted_record(state: &RecoveredState) -> StoredIncarnation {
    let record = read_incarnation_record(&state.safety);
    match state.disk {
        DiskCondition::Intact => record,
        _ => IncarnationRecord { disk_nonce: None, approved: None, ..record },
    }
}

/// Returns the record with which the node of `state` runs in `incarnation`.
pub fn read_incarnation(state: &RecoveredState, incarnation: IncarnationId) -> StoredIncarnation {
    DiskChange::begin(&mut state.clone(), Role::Verifier, incarnation).record
}

pub fn read_disk_nonce(state: &RecoveredState) -> Option<DiskNonce> {
    read_trusted_record(state).disk_nonce
}

/// Returns the proposal whose proof the verifier of `state` awaits, if its stored chain is of `incarnation`.
pub fn read_approved_proposal(
    state: &RecoveredState,
    incarnation: IncarnationId,
) -> Option<(RecoveryProposal, RecoveryApproval)> {
    let stored = decode_value::<(RecoveryProposal, _)>(&state.safety, APPROVAL_KEY).ok().flatten();
    stored.filter(|(proposal, _)| read_incarnation(state, incarnation).awaits_proof(proposal.compute_id()))
}

/// Returns whether the verifier of `state` is neither amnesiac nor stopped, if its stored chain is of `incarnation`.
pub fn can_vote(state: &RecoveredState, incarnation: IncarnationId) -> bool {
    let mut state = state.clone();
    let change = DiskChange::begin(&mut state, Role::Verifier, incarnation);
    !change.record.is_stopped() && !change.is_amnesiac()
}

/// Returns the nonce of the verifier of `state`, whose stored chain is of `incarnation`. A disk without one gets
/// `new_nonce`, which must be random.
pub fn prepare_disk_nonce(
    state: &mut RecoveredState,
    incarnation: IncarnationId,
    new_nonce: DiskNonce,
) -> (DiskNonce, Vec<Record>) {
    let mut change = DiskChange::begin(state, Role::Verifier, incarnation);
    let nonce = *change.record.disk_nonce.get_or_insert(new_nonce);
    let records = change.finish();
    state.disk = DiskCondition::Intact;
    (nonce, records)
}

/// Approves `proposal` for the verifier of `state`, which then takes no part in any incarnation until it enters another.
/// The approval must not leave before the records are synced. Repeating the last approval is permitted.
///
/// `epochs` is the stored chain, which must lead to the proposal's parent and epoch. The caller has checked that the
/// blocks of `locked_hashes` form a chain above the base, and has stored them. `lock` certifies the last of them.
pub fn approve_recovery(
    state: &mut RecoveredState,
    epochs: &EpochChain,
    (proposal, lock): (&RecoveryProposal, Option<&Certificate>),
    key: &SigningKey,
) -> Result<(RecoveryApproval, Vec<Record>), ApprovalError> {
    epochs.check_proposal(proposal)?;
    let (committee, id, public_key) = (epochs.get_latest(), proposal.compute_id(), key.get_public_key());
    let has_key = |verifier: &NodeIndex| committee.get_node(*verifier).public_key == public_key;
    let verifier =
        committee.get_verifiers().find(has_key).ok_or(ApprovalError::WrongKey { epoch: committee.epoch })?;
    let approval = RecoveryApproval::sign(committee, verifier, key, id);
    let mut record = read_incarnation(state, proposal.parent);
    if record.awaits_proof(id) {
        return Ok((approval, Vec::new()));
    }
    let dropped_height = find_dropped_height(state, epochs, proposal, lock);
    match record.record_approval(id, proposal.find_disk_nonce(verifier), dropped_height.is_none()) {
        Err(ApprovalRefusal::UnlistedDisk) => Err(ApprovalError::UnlistedDisk),
        Err(ApprovalRefusal::DropsHead) => {
            Err(ApprovalError::DropsBlock { height: dropped_height.unwrap_or(0) })
        }
        Ok(()) => {
            let mut change = DiskChange::begin(state, Role::Verifier, proposal.parent);
            // The entry ends the amnesia, so nothing would close the gate later.
            if change.is_amnesiac() {
                change.push_record(Core::create_closed_gate_record());
            }
            change.push_record(encode_record(APPROVAL_KEY, &(proposal, approval)));
            change.record = record;
            Ok((approval, change.finish()))
        }
    }
}

/// Returns the height of a block that `proposal` drops, and that is final or may be as far as `state` shows (R2).
fn find_dropped_height(
    state: &RecoveredState,
    epochs: &EpochChain,
    proposal: &RecoveryProposal,
    lock: Option<&Certificate>,
) -> Option<u64> {
    let is_named = |height, hash| proposal.find_block_hash(height) == Some(hash);
    let head = &state.final_header;
    let is_head_in_parent =
        state.final_certificate.iter().all(|it| it.check_survival(epochs.get_lineage()).is_ok());
    if !(is_named(head.height, head.compute_hash())
        || (is_head_in_parent && head.height < proposal.base.height))
    {
        return Some(head.height);
    }
    let own = read_stored_certificates(&state.safety).lock?;
    let (height, block_hash) = (own.vote.height, own.vote.block_hash);
    // Every higher lock of one incarnation descends from a final block.
    let outranks_own = |certificate: &Certificate| {
        certificate.incarnation == own.incarnation
            && get_lock_rank(Some(certificate)) > get_lock_rank(Some(&own))
            && is_named(certificate.vote.height, certificate.vote.block_hash)
            && epochs.verify_certificate(certificate).is_ok()
    };
    let is_safe = match epochs.get_lineage().check_survival(own.incarnation, height, &block_hash) {
        Ok(()) => height <= proposal.base.height || proposal.certificate.iter().chain(lock).any(outranks_own),
        Err(error) => matches!(error, VerifyError::ReplacedBlock { .. }),
    };
    (!is_safe && !is_named(height, block_hash)).then_some(height)
}

/// Brings the safety records of a starting node into the incarnation of `membership`. Also returns the id of the
/// proposal that has stopped it.
pub(crate) fn start_incarnation(
    state: &mut RecoveredState,
    membership: &Membership,
    config: &CoreConfig,
    new_nonce: DiskNonce,
) -> (Vec<Record>, Option<IncarnationId>) {
    let mut change = DiskChange::begin(state, membership.own.role, membership.epochs.get_incarnation());
    if membership.own.role == Role::Verifier {
        change.record.disk_nonce.get_or_insert(new_nonce);
    }
    let approved_id = change.record.approved;
    let mut records = change.finish();
    records.retain(|record| config.has_history_gate || *record != Core::create_closed_gate_record());
    (records, approved_id)
}

/// Collects records, of which the incarnation's is the last.
struct DiskChange<'a> {
    state: &'a mut RecoveredState,
    role: Role,
    record: StoredIncarnation,
    records: Vec<Record>,
}

impl<'a> DiskChange<'a> {
    /// Enters `incarnation`, unless the disk is in it. The lock stays, since it names its own incarnation.
    fn begin(state: &'a mut RecoveredState, role: Role, incarnation: IncarnationId) -> Self {
        let mut record = read_trusted_record(state);
        let is_entry = record.incarnation != incarnation;
        let is_amnesiac = is_entry && record.enter_incarnation(incarnation);
        // Such a disk may have lost the proof of the incarnation that it has just left.
        if state.disk != DiskCondition::Intact {
            record.left_incarnations.clear();
        }
        let mut change = Self { state, role, record, records: Vec::new() };
        if is_entry && role == Role::Verifier {
            let votes =
                StoredVotes { record: VoteRecord { is_amnesiac, ..VoteRecord::default() }, tips: Vec::new() };
            change.push_record(encode_record(VOTES_KEY, &votes));
            change.push_record(encode_record(HANDOVER_KEY, &()));
        }
        change
    }

    fn is_amnesiac(&self) -> bool {
        self.state.disk != DiskCondition::Intact
            || StoredSafety::decode(&self.state.safety).map_or(true, |stored| stored.votes.record.is_amnesiac)
    }

    /// Any safety record makes a disk look intact, so the first ones record its loss.
    fn push_record(&mut self, record: Record) {
        if self.records.is_empty() && self.state.disk != DiskCondition::Intact {
            if self.role == Role::Verifier {
                let stored = decode_value(&self.state.safety, VOTES_KEY).ok().flatten();
                let mut votes: StoredVotes = stored.unwrap_or_default();
                votes.record.is_amnesiac = true;
                self.apply_record(encode_record(VOTES_KEY, &votes));
            }
            self.apply_record(Core::create_closed_gate_record());
        }
        self.apply_record(record);
    }

    fn apply_record(&mut self, record: Record) {
        if let Record::Safety { key, value } = &record {
            self.state.safety.insert(*key, value.clone());
        }
        self.records.push(record);
    }

    fn finish(mut self) -> Vec<Record> {
        if self.record != read_incarnation_record(&self.state.safety) {
            self.push_record(encode_record(INCARNATION_KEY, &self.record));
        }
        self.records
    }
}
