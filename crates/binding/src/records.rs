//! The flat records that the packages read and write, each as the borsh encoding of its fields in order.

use std::collections::HashMap;
use std::sync::Arc;

use attestlog_client::http::{AccountRead, ClientError, OutcomeReport, ProvenAccount};
use attestlog_client::{Outcome, Receipt};
use attestlog_types::wire::{LoggedEntry, encode_frame};
use attestlog_types::{
    AbsenceStatement, Account, AccountState, Block, Currency, Effect, Genesis, Hash, Header, NodeIndex,
    Operation, OperationKind, PublicKey, ResultCode, SignerIndex, TransferId,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::message::create_invalid_error;

/// The fields that a caller chooses. The key, the origin and the mask belong to a submission.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct OperationRecord {
    id: [u8; 16],
    debit: u64,
    credit: u64,
    amount: u64,
    reference: [u8; 16],
    code: u16,
    kind: OperationKind,
    linked: bool,
    up_to: bool,
    argument: [u8; 16],
}

impl OperationRecord {
    pub fn new(operation: &Operation) -> Self {
        let Operation { id, debit, credit, amount, reference, code, kind, linked, up_to, argument, .. } =
            *operation;
        Self { id: *id.as_bytes(), debit, credit, amount, reference, code, kind, linked, up_to, argument }
    }

    pub fn into_operation(self) -> Result<Operation, ClientError> {
        let Self { id, debit, credit, amount, reference, code, kind, linked, up_to, argument } = self;
        let transfer = Operation::new_transfer(convert_id(id)?, debit, credit, amount);
        Ok(Operation { reference, code, kind, linked, up_to, argument, ..transfer })
    }
}

pub(crate) fn convert_id(id: [u8; 16]) -> Result<TransferId, ClientError> {
    TransferId::from_bytes(id).map_err(create_invalid_error)
}

pub(crate) fn convert_operations(records: Vec<OperationRecord>) -> Result<Vec<Operation>, ClientError> {
    records.into_iter().map(OperationRecord::into_operation).collect()
}

pub(crate) fn parse_currencies(codes: &[String]) -> Result<Vec<Currency>, ClientError> {
    codes.iter().map(|code| code.parse().map_err(create_invalid_error)).collect()
}

/// Has a fixed size, so that Python unpacks a list of them in one call. An absent value is false and zeros.
#[derive(BorshSerialize)]
pub(crate) struct EntryRecord {
    position: u64,
    height: u64,
    timestamp_us: u64,
    operation: OperationRecord,
    signer: SignerIndex,
    result: ResultCode,
    origin: u64,
    key_hash: (bool, [u8; 16]),
    /// The debit, the credit and the amount.
    movement: (bool, [u64; 3]),
    released_amount: u64,
    first_position: (bool, u64),
}

impl EntryRecord {
    pub fn new(LoggedEntry { position, height, timestamp_us, entry }: LoggedEntry) -> Self {
        fn flatten_option<T: Default>(value: Option<T>) -> (bool, T) {
            (value.is_some(), value.unwrap_or_default())
        }
        let (released_amount, first_position) = match entry.effect {
            Some(Effect::HoldResolved { released, .. }) => (released, None),
            Some(Effect::DuplicateKey { first_position }) => (0, Some(first_position)),
            _ if entry.operation.kind == OperationKind::ExpireHold => (entry.operation.amount, None),
            _ => (0, None),
        };
        Self {
            position,
            height,
            timestamp_us,
            operation: OperationRecord::new(&entry.operation),
            signer: entry.signer,
            result: entry.result,
            origin: entry.operation.origin,
            key_hash: flatten_option(entry.operation.idempotency_key.map(|hash| hash.0)),
            movement: flatten_option(
                entry.get_movement().map(|moved| [moved.debit, moved.credit, moved.amount]),
            ),
            released_amount,
            first_position: flatten_option(first_position),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct HeaderRecord {
    version: u16,
    cluster_id: Hash,
    epoch: u64,
    height: u64,
    parent_hash: Hash,
    timestamp_us: u64,
    first_position: u64,
    entry_count: u32,
    body_hash: Hash,
    entries_root: Hash,
    delta_hash: Hash,
    state_root: Hash,
    next_epoch_hash: Option<Hash>,
    skip_hash: Option<Hash>,
    tables_hash: Option<Hash>,
}

macro_rules! convert_header {
    ($source:expr, $target:ident) => {
        convert_header!($source, $target, version cluster_id epoch height parent_hash timestamp_us first_position
            entry_count body_hash entries_root delta_hash state_root next_epoch_hash skip_hash tables_hash)
    };
    ($source:expr, $target:ident, $($field:ident)*) => {
        $target { $($field: $source.$field),* }
    };
}

impl HeaderRecord {
    pub fn new(header: &Header) -> Self {
        convert_header!(header, Self)
    }

    pub fn into_header(self) -> Header {
        convert_header!(self, Header)
    }
}

#[derive(BorshSerialize)]
pub(crate) struct BlockRecord {
    header: HeaderRecord,
    hash: Hash,
    entries: Vec<EntryRecord>,
}

impl BlockRecord {
    /// Leaves out the entries before `first_position`.
    pub fn new(block: &Block, first_position: u64) -> Self {
        let entries = block.iter_logged_entries().skip_while(|entry| entry.position < first_position);
        let (header, hash) = (HeaderRecord::new(block.get_header()), block.get_hash());
        Self { header, hash, entries: entries.map(EntryRecord::new).collect() }
    }
}

#[derive(BorshSerialize)]
pub(crate) struct GenesisRecord {
    header: HeaderRecord,
    /// Each has its name, stake and key.
    verifiers: Vec<(String, u64, PublicKey)>,
    signer_keys: Vec<PublicKey>,
    id_window_after_ms: u32,
}

impl GenesisRecord {
    pub fn new(genesis: &Genesis) -> Self {
        let committee = genesis.get_first_committee();
        let verifiers = committee.get_verifiers().map(|index| committee.get_node(index));
        Self {
            header: HeaderRecord::new(genesis.get_header()),
            verifiers: verifiers.map(|node| (node.name.clone(), node.stake, node.public_key)).collect(),
            signer_keys: genesis.signers.iter().map(|signer| signer.public_key).collect(),
            id_window_after_ms: genesis.id_window_after_ms,
        }
    }
}

#[derive(BorshSerialize)]
pub(crate) struct AccountRecord {
    id: u64,
    currency: Currency,
    balance: i128,
    is_issuer: bool,
    is_frozen: bool,
    height: u64,
    timestamp_us: u64,
    proof: Bytes,
    is_frozen_for_debits: bool,
    is_frozen_for_credits: bool,
    held: Option<i128>,
    available: Option<i128>,
    min_balance: Option<i128>,
    max_balance: Option<i128>,
}

impl AccountRecord {
    pub fn from_read(AccountRead { state, proof }: AccountRead) -> Self {
        Self::new(ProvenAccount { account: state.account, proof }, Some(state))
    }

    pub fn new(ProvenAccount { account, proof }: ProvenAccount, state: Option<AccountState>) -> Self {
        let Header { height, timestamp_us, .. } = proof.finality.header;
        Self { proof: encode_frame(&proof), ..Self::without_proof(account, state, height, timestamp_us) }
    }

    pub fn without_proof(
        account: Account,
        state: Option<AccountState>,
        height: u64,
        timestamp_us: u64,
    ) -> Self {
        Self {
            id: account.id,
            currency: account.currency,
            balance: account.balance,
            is_issuer: account.is_issuer(),
            is_frozen: account.is_frozen(),
            height,
            timestamp_us,
            proof: Bytes::new(),
            is_frozen_for_debits: account.is_frozen_for_debits(),
            is_frozen_for_credits: account.is_frozen_for_credits(),
            held: state.map(|state| state.terms.held.into()),
            available: state.map(|state| state.get_available()),
            min_balance: state.and_then(|state| state.get_min_balance()).map(i128::from),
            max_balance: state.and_then(|state| state.get_max_balance()).map(i128::from),
        }
    }
}

#[derive(BorshSerialize)]
pub(crate) struct StatementRecord {
    verifier: NodeIndex,
    ids: Vec<TransferId>,
    encoded: Bytes,
}

impl StatementRecord {
    pub fn new(statement: &AbsenceStatement) -> Self {
        Self { verifier: statement.verifier, ids: statement.ids.clone(), encoded: encode_frame(statement) }
    }
}

#[derive(BorshSerialize)]
struct OutcomeRecord {
    id: TransferId,
    /// Committed, rejected, conflict, expired, unknown or pending.
    status: u8,
    group_differs: bool,
    proof: OutcomeProof,
}

#[derive(BorshSerialize)]
enum OutcomeProof {
    NoEntry { statement_indexes: Vec<u32>, unknown_reason: Option<&'static str>, detail: Option<String> },
    Entry { entry: EntryRecord, receipt: Bytes },
}

/// One statement can prove that many ids have expired, so outcomes refer to it by index.
#[derive(BorshSerialize)]
pub(crate) struct OutcomeList {
    statements: Vec<StatementRecord>,
    outcomes: Vec<OutcomeRecord>,
}

impl OutcomeList {
    pub fn new(reports: Vec<OutcomeReport>) -> Self {
        let (mut statements, mut indexes) = (Vec::new(), HashMap::new());
        let mut find_index = |statement: &Arc<AbsenceStatement>| {
            *indexes.entry(Arc::as_ptr(statement)).or_insert_with(|| {
                statements.push(StatementRecord::new(statement));
                statements.len() as u32 - 1
            })
        };
        let convert_report = |report: &OutcomeReport| {
            let (status, unknown_reason) = match report.outcome {
                Outcome::Committed(_) => (0, None),
                Outcome::Rejected { .. } => (1, None),
                Outcome::Conflict(_) | Outcome::GroupConflict(_) => (2, None),
                Outcome::Expired => (3, None),
                Outcome::Unknown(reason) => (4, Some(reason.get_name())),
                Outcome::Pending(_) => (5, None),
            };
            let entry = report.outcome.get_receipt().map(Receipt::to_logged_entry).map(EntryRecord::new);
            let proof = match entry.zip(report.portable_receipt.clone()) {
                Some((entry, receipt)) => OutcomeProof::Entry { entry, receipt },
                None => {
                    let statement_indexes = report.absence.iter().map(&mut find_index).collect();
                    OutcomeProof::NoEntry { statement_indexes, unknown_reason, detail: report.detail.clone() }
                }
            };
            OutcomeRecord { id: report.id, status, group_differs: report.group_differs, proof }
        };
        let outcomes = reports.iter().map(convert_report).collect();
        Self { statements, outcomes }
    }
}
