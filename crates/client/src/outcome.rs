//! What a client learns about an operation.

use std::sync::Arc;

use attestlog_types::receipt::UnknownReason;
use attestlog_types::wire::{LoggedEntry, Refusal};
use attestlog_types::{BlockReceipt, Entry, Header, Operation, RangeReceipt, ResultCode, TransferId};

use crate::ClientTrace;

/// A verified log entry. Cloning is cheap: the entries of one envelope or lookup share their proof.
#[derive(Clone)]
pub struct Receipt {
    block_receipt: Arc<BlockReceipt>,
    index: usize,
    trace: Option<Arc<ClientTrace>>,
}

impl Receipt {
    /// `block_receipt` must have been verified, and hold an entry at `index`.
    pub(crate) fn new(block_receipt: Arc<BlockReceipt>, index: usize) -> Self {
        Self { block_receipt, index, trace: None }
    }

    pub(crate) fn with_trace(self, trace: Option<Arc<ClientTrace>>) -> Self {
        Self { trace, ..self }
    }

    /// Returns the client's times, if `SubmitterConfig::traces_envelopes` is set and the entry's envelope was sampled.
    pub fn get_trace(&self) -> Option<&Arc<ClientTrace>> {
        self.trace.as_ref()
    }

    pub fn get_entry(&self) -> &Entry {
        &self.block_receipt.entries[self.index]
    }

    pub fn get_position(&self) -> u64 {
        self.block_receipt.get_position(self.index)
    }

    pub fn get_height(&self) -> u64 {
        self.get_header().height
    }

    pub fn get_header(&self) -> &Header {
        &self.block_receipt.finality.header
    }

    /// Returns the receipt that the entry shares with others of its block, and its index in that receipt.
    pub fn get_block_receipt(&self) -> (&Arc<BlockReceipt>, usize) {
        (&self.block_receipt, self.index)
    }

    /// Returns the entry before this one in the linked group that it was logged in. It need not be an outcome.
    pub fn get_linked_predecessor(&self) -> Option<Self> {
        let index = self.block_receipt.find_linked_predecessor(self.index)?;
        Some(Self::new(self.block_receipt.clone(), index))
    }

    /// Returns the entry after this one in the linked group that it was logged in. It need not be an outcome.
    pub fn get_linked_successor(&self) -> Option<Self> {
        let index = self.block_receipt.find_linked_successor(self.index)?;
        Some(Self::new(self.block_receipt.clone(), index))
    }

    pub fn to_logged_entry(&self) -> LoggedEntry {
        let Header { height, timestamp_us, .. } = *self.get_header();
        LoggedEntry { position: self.get_position(), height, timestamp_us, entry: *self.get_entry() }
    }

    /// Returns a receipt for this entry alone, which anyone with the genesis can verify. It rehashes
    /// the entries that share the proof.
    pub fn to_portable(&self) -> RangeReceipt {
        self.block_receipt.extract_entry(self.index).expect("the proof was verified")
    }
}

impl std::fmt::Debug for Receipt {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (position, height) = (self.get_position(), self.get_height());
        write!(formatter, "Receipt(position {position}, height {height}, {:?})", self.get_entry())
    }
}

/// The answer for one submitted operation. All but `Pending` are final.
#[derive(Clone, Debug)]
pub enum Outcome {
    Committed(Receipt),
    Rejected {
        reason: ResultCode,
        receipt: Receipt,
    },
    /// The id, or the idempotency key, belongs to an earlier entry with other content. This operation changed nothing.
    Conflict(Receipt),
    /// An id of this operation's linked group was logged in a group with other members, so this call changed
    /// nothing. The logged group may have paid the operation under another id. Holds this id's own outcome, if known.
    GroupConflict(Option<Receipt>),
    /// The id has no outcome in the log, and never can.
    Expired,
    /// The log cannot tell whether the operation, or its linked group, has moved money. A new id may pay twice.
    Unknown(UnknownReason),
    /// The operation may still take effect. Submit the same id again, or look it up.
    Pending(PendingCause),
}

impl Outcome {
    /// `receipt` holds the outcome of `operation.id`.
    pub fn from_receipt(operation: &Operation, receipt: Receipt) -> Self {
        let entry = receipt.get_entry();
        match entry.result {
            _ if !entry.operation.is_same_request(operation) => Self::Conflict(receipt),
            ResultCode::Committed => Self::Committed(receipt),
            reason => Self::Rejected { reason, receipt },
        }
    }

    /// Returns `None` unless `result`, which is for `operation.id`, is final.
    pub(crate) fn from_lookup(operation: &Operation, result: LookupResult) -> Option<Self> {
        match result {
            LookupResult::Found(receipt) => Some(Self::from_receipt(operation, receipt)),
            LookupResult::Expired => Some(Self::Expired),
            LookupResult::Unknown(reason) => Some(Self::Unknown(reason)),
            LookupResult::Pending | LookupResult::Unconfirmed => None,
        }
    }

    /// Returns `committed`, `rejected`, `conflict`, `expired`, `unknown` or `pending`.
    pub fn get_status(&self) -> &'static str {
        match self {
            Self::Committed(_) => "committed",
            Self::Rejected { .. } => "rejected",
            Self::Conflict(_) | Self::GroupConflict(_) => "conflict",
            Self::Expired => "expired",
            Self::Unknown(_) => "unknown",
            Self::Pending(_) => "pending",
        }
    }

    /// Returns the id under which the log holds the operation that was submitted with `submitted_id`. The two
    /// differ only in a group with an idempotency key.
    pub fn resolve_id(&self, submitted_id: TransferId) -> TransferId {
        self.get_receipt().map_or(submitted_id, |receipt| receipt.get_entry().operation.id)
    }

    pub fn is_conflict(&self) -> bool {
        matches!(self, Self::Conflict(_) | Self::GroupConflict(_))
    }

    pub fn get_receipt(&self) -> Option<&Receipt> {
        match self {
            Self::Committed(receipt) | Self::Rejected { receipt, .. } | Self::Conflict(receipt) => {
                Some(receipt)
            }
            Self::GroupConflict(receipt) => receipt.as_ref(),
            Self::Expired | Self::Unknown(_) | Self::Pending(_) => None,
        }
    }
}

/// The last thing that happened to a pending operation. It is a diagnosis, not an outcome.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PendingCause {
    #[error("no sequencer was reachable, or had credit for the operation")]
    NoSequencer,
    #[error("no receipt arrived in time")]
    NoReceipt,
    #[error("a sequencer refused the envelope: {0}")]
    Refused(Refusal),
    /// Proven, unlike the other causes. An envelope of another signer can still give the id an outcome.
    #[error("the envelope's signer is revoked, so only another signer can submit this id")]
    RevokedSigner,
    #[error("the token was revoked while the operation waited to be sent or for its receipt")]
    RevokedToken,
    #[error("the time of an id is in the future")]
    FutureId,
    #[error("another id of the linked group has expired; repeat the request under the same idempotency key")]
    ExpiredNeighbor,
    #[error("a lookup found neither the first outcome nor proof that the id has expired")]
    LookupInconclusive,
    #[error("the idempotency key has an outcome at position {position}, which no node has served yet")]
    FirstAttemptUnread { position: u64 },
    #[error("the ids cannot enter the log; sign the group again with new ids and the same idempotency key")]
    UnusableIds,
    #[error(
        "the ledger's capacity for idempotency keys is full; repeat the request later under the same key"
    )]
    KeyCapacityExceeded,
    #[error(
        "the time of an id is about 12 hours or more ahead; repeat the request with current ids and the same \
         idempotency key"
    )]
    IdTooEarly,
    #[error(
        "the signer lacks a permission that the group needs; once `attestlog signer set-permissions` has granted it, \
         repeat the request under the same idempotency key, with new ids if it is a signed envelope"
    )]
    MissingPermission,
}

/// How long a lookup waits for silent nodes.
#[derive(Clone, Copy, Default)]
pub(crate) struct LookupLimits {
    /// Ends all steps. Without it, each step has the reader's timeout.
    pub deadline: Option<tokio::time::Instant>,
    /// Whether an id that a quorum's replies do not decide is `Unconfirmed` at once, although another node may hold it.
    pub ends_at_quorum: bool,
}

/// What the log says about an id.
#[derive(Clone, Debug)]
pub enum LookupResult {
    /// The id's outcome: committed or rejected.
    Found(Receipt),
    /// Verifiers with a third of the stake signed that the id has no outcome and never can.
    Expired,
    /// The id can no longer enter the log, which cannot tell whether it has moved money.
    Unknown(UnknownReason),
    /// Verifiers with a third of the stake say that the id has no outcome yet.
    Pending,
    /// Too few of the verifiers that hold the id's part of the log answered. The id may have an outcome.
    Unconfirmed,
}
