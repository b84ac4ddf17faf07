//! A verifier's `Record::Safety` values.

use std::collections::BTreeMap;

use attestlog_types::record::{DiskCondition, Record, RecoveredState};
use attestlog_types::{Certificate, Hash};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::handover::get_lock_rank;
use crate::recovery::read_incarnation_record;
use crate::rules::{Rank, VoteRecord};
use crate::{Certificates, Core, HandoverCertificate, Proposal};

pub(crate) const VOTES_KEY: u8 = 0;
const LOCK_KEY: u8 = 1;
pub(crate) const HANDOVER_KEY: u8 = 2;
pub(crate) const INCARNATION_KEY: u8 = 3;
pub(crate) const APPROVAL_KEY: u8 = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredVotes {
    pub record: VoteRecord<Hash>,
    pub tips: Vec<Proposal>,
}

#[derive(Debug, Default)]
pub(crate) struct StoredSafety {
    pub votes: StoredVotes,
    pub lock: Option<Certificate>,
    pub handover: Option<HandoverCertificate>,
}

impl StoredSafety {
    /// Returns the highest view in which the verifier has signed.
    pub fn get_last_view(&self) -> u64 {
        get_last_signed_view(&self.votes.record)
    }

    pub fn decode(values: &BTreeMap<u8, Bytes>) -> std::io::Result<Self> {
        Ok(Self {
            votes: decode_value(values, VOTES_KEY)?.unwrap_or_default(),
            lock: decode_value(values, LOCK_KEY)?,
            handover: decode_value(values, HANDOVER_KEY)?,
        })
    }
}

fn get_last_signed_view(record: &VoteRecord<Hash>) -> u64 {
    let attested_view = record.last_attested.map_or(0, |attested| attested.view);
    attested_view.max(record.last_committed.view).max(record.timeout_view)
}

/// An empty value stands for a removed one.
pub(crate) fn decode_value<T: BorshDeserialize>(
    values: &BTreeMap<u8, Bytes>,
    key: u8,
) -> std::io::Result<Option<T>> {
    values.get(&key).filter(|bytes| !bytes.is_empty()).map(|bytes| borsh::from_slice(bytes)).transpose()
}

pub(crate) fn encode_record(key: u8, value: &impl BorshSerialize) -> Record {
    Record::Safety { key, value: borsh::to_vec(value).expect("a vector accepts every write").into() }
}

/// Remembers what was written, so that each value is written only when it changes.
#[derive(Debug)]
pub(crate) struct SafetyWriter {
    /// `None` forces the next write.
    votes: Option<StoredVotes>,
    lock_rank: Rank,
    handover_view: u64,
}

impl SafetyWriter {
    /// `stored` is `None` if the disk cannot be trusted.
    pub fn new(stored: Option<&StoredSafety>) -> Self {
        let handover = stored.and_then(|stored| stored.handover.as_ref());
        Self {
            votes: stored.map(|stored| stored.votes.clone()),
            lock_rank: get_lock_rank(stored.and_then(|stored| stored.lock.as_ref())),
            handover_view: handover.map_or(0, HandoverCertificate::get_next_view),
        }
    }

    pub fn force_next_write(&mut self) {
        self.votes = None;
    }

    pub fn is_record_written(&self, record: &VoteRecord<Hash>) -> bool {
        self.votes.as_ref().is_some_and(|votes| votes.record == *record)
    }

    /// Appends the changed values to `records`, in an order of which every prefix is safe: amnesia is
    /// declared before anything else is written, and ends only after the lock that ends it.
    pub fn append_changes(
        &mut self,
        votes: StoredVotes,
        lock: Option<&Certificate>,
        handover: Option<&HandoverCertificate>,
        records: &mut Vec<Record>,
    ) {
        let first_index = records.len();
        if let Some(handover) = handover.filter(|handover| handover.get_next_view() > self.handover_view) {
            self.handover_view = handover.get_next_view();
            records.push(encode_record(HANDOVER_KEY, handover));
        }
        if let Some(lock) = lock.filter(|lock| get_lock_rank(Some(lock)) > self.lock_rank) {
            self.lock_rank = get_lock_rank(Some(lock));
            records.push(encode_record(LOCK_KEY, lock));
        }
        if self.votes.as_ref() != Some(&votes) {
            let index = if votes.record.is_amnesiac { first_index } else { records.len() };
            records.insert(index, encode_record(VOTES_KEY, &votes));
            self.votes = Some(votes);
        }
    }
}

impl Core {
    /// Like [`Core::get_commit_height`], from a verifier's disk. A disk on which it has never held a lock gives
    /// `None`: it may be an unused copy of the first disk.
    pub fn read_stored_commit_height(state: &RecoveredState) -> Option<u64> {
        let stored = StoredSafety::decode(&state.safety).ok()?;
        let is_trusted = state.disk == DiskCondition::Intact && !stored.votes.record.is_amnesiac;
        let record = read_incarnation_record(&state.safety);
        stored
            .lock
            .filter(|lock| is_trusted && !record.is_stopped() && lock.incarnation == record.incarnation)
            .map(|lock| lock.vote.height)
    }
}

/// Returns whether `safety`, which is `RecoveredState::safety`, records amnesia and no signature.
pub fn is_unsigned_amnesiac(safety: &BTreeMap<u8, Bytes>) -> bool {
    // It runs after each sync, so it skips the tips that follow the record.
    let record = safety.get(&VOTES_KEY).and_then(|bytes| VoteRecord::deserialize(&mut &bytes[..]).ok());
    record.is_some_and(|record| record.is_amnesiac && get_last_signed_view(&record) == 0)
        && !read_incarnation_record(safety).is_stopped()
}

/// Returns the lock and the handover certificate among `safety`, which is `RecoveredState::safety`.
pub fn read_stored_certificates(safety: &BTreeMap<u8, Bytes>) -> Certificates {
    Certificates {
        handover: decode_value(safety, HANDOVER_KEY).ok().flatten(),
        lock: decode_value(safety, LOCK_KEY).ok().flatten(),
        finality: None,
    }
}
