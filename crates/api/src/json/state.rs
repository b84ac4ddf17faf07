//! Accounts, holds and statements, for the routes, the commands and `attestlog verify`.

use attestlog_types::statement::{Claim, Fact, Statement};
use attestlog_types::{AccountState, Currency, Hash, Hold, TransferId};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Decimal, Hex, SignedDecimal, Time};

/// The fields of an account, apart from its id.
#[derive(Debug, Serialize, ToSchema)]
pub struct AccountFields {
    #[schema(value_type = String)]
    currency: Currency,
    /// Minor units in decimal. Negative only for an issuer, or with an overdraft.
    balance: String,
    /// The sum of the open holds that debit the account.
    held: Decimal,
    /// `balance` minus `held`.
    available: String,
    /// Null for an issuer without a minimum.
    #[schema(required)]
    min_balance: Option<SignedDecimal>,
    /// Null without a maximum.
    #[schema(required)]
    max_balance: Option<Decimal>,
    /// `wallet` or `issuer`.
    kind: &'static str,
    /// True if debits, credits or both are frozen.
    frozen: bool,
    /// `debit`, `credit` or `both`. Null unless `frozen`.
    #[schema(required)]
    frozen_direction: Option<&'static str>,
}

impl From<&AccountState> for AccountFields {
    fn from(state: &AccountState) -> Self {
        let account = &state.account;
        Self {
            currency: account.currency,
            balance: account.balance.to_string(),
            held: Decimal(state.terms.held),
            available: state.get_available().to_string(),
            min_balance: state.get_min_balance().map(SignedDecimal),
            max_balance: state.get_max_balance().map(Decimal),
            kind: account.get_kind().get_name(),
            frozen: account.is_frozen(),
            frozen_direction: match (account.is_frozen_for_debits(), account.is_frozen_for_credits()) {
                (true, true) => Some("both"),
                (true, false) => Some("debit"),
                (false, true) => Some("credit"),
                (false, false) => None,
            },
        }
    }
}

/// The fields of an open hold, apart from its id.
#[derive(Debug, Serialize, ToSchema)]
pub struct HoldFields {
    debit: Decimal,
    credit: Decimal,
    amount: Decimal,
    /// No block from this time on can capture the hold.
    #[schema(value_type = String, format = DateTime)]
    expires_at: Time,
    /// The log position of the entry that opened it.
    position: u64,
}

impl From<&Hold> for HoldFields {
    fn from(hold: &Hold) -> Self {
        Self {
            debit: Decimal(hold.debit),
            credit: Decimal(hold.credit),
            amount: Decimal(hold.amount),
            expires_at: Time(hold.deadline_ms.saturating_mul(1000)),
            position: hold.position,
        }
    }
}

/// An open hold at a final height.
#[derive(Debug, Serialize, ToSchema)]
pub struct OpenHold {
    #[schema(value_type = String, format = "uuid")]
    pub id: TransferId,
    #[serde(flatten)]
    pub fields: HoldFields,
    pub height: u64,
}

/// What a quorum has signed about an account or a hold. If `exists`, it also has the fields of that account or hold.
#[derive(Debug, Serialize, ToSchema)]
pub struct StatementDocument {
    id: String,
    /// False if there was no such account, or no such open hold.
    exists: bool,
    #[serde(flatten)]
    #[schema(ignore)]
    account: Option<AccountFields>,
    #[serde(flatten)]
    #[schema(ignore)]
    hold: Option<HoldFields>,
    epoch: u64,
    height: u64,
    #[schema(value_type = String)]
    block_hash: Hash,
    /// The block's timestamp.
    #[schema(value_type = String, format = DateTime)]
    timestamp: Time,
    /// The canonical `Statement`, in hex.
    #[schema(value_type = String)]
    statement: Hex,
    /// Beside a proof: the canonical list of `EpochProof`s from `known_epoch` on, in hex. Absent if it is empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub epoch_proofs: Option<Hex>,
}

impl StatementDocument {
    /// Returns `None` for a statement about batch records or a key.
    pub fn new(statement: &Statement) -> Option<Self> {
        let Claim { epoch, height, block_hash, timestamp_us, ref fact } = statement.claim;
        let (id, account, hold) = match fact {
            Fact::Account { id, state } => (id.to_string(), state.as_ref().map(AccountFields::from), None),
            Fact::Hold { id, hold } => (id.to_string(), None, hold.as_ref().map(HoldFields::from)),
            Fact::BatchRecords { .. } | Fact::Key { .. } => return None,
        };
        let (exists, timestamp) = (account.is_some() || hold.is_some(), Time(timestamp_us));
        let statement = Hex::encode_value(statement);
        Some(Self {
            id,
            exists,
            account,
            hold,
            epoch,
            height,
            block_hash,
            timestamp,
            statement,
            epoch_proofs: None,
        })
    }
}
