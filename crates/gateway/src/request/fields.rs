//! One operation of a request. All kinds share one struct, so that `null` is absent in any field and an error
//! names its field. [`Kind::get_fields`] says which apply, to the parser and to the OpenAPI description.

use attestlog_api::json::{Decimal, SignedDecimal};
use attestlog_config::Scope;
use attestlog_types::operation::check_currencies;
use attestlog_types::{
    AccountKind, Action, Currency, FreezeDirection, Operation, TransferId, parse_reference,
};
use serde::Deserialize;
use utoipa::ToSchema;

/// The name of a wrong field, and what is wrong with it.
pub(super) type FieldError = (&'static str, String);

/// The optional fields of every kind.
pub(super) const COMMON_FIELDS: [&str; 3] = ["id", "idempotency_key", "linked"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Kind {
    Transfer,
    Hold,
    Capture,
    Void,
    OpenAccount,
    SetLimits,
    Freeze,
    Unfreeze,
}

impl Kind {
    pub const ALL: [Self; 8] = [
        Self::Transfer,
        Self::Hold,
        Self::Capture,
        Self::Void,
        Self::OpenAccount,
        Self::SetLimits,
        Self::Freeze,
        Self::Unfreeze,
    ];

    /// Returns the kind's name, its required fields, and its optional ones apart from [`COMMON_FIELDS`].
    pub fn get_fields(self) -> (&'static str, &'static [&'static str], &'static [&'static str]) {
        match self {
            Self::Transfer => ("transfer", &["debit", "credit", "amount"], &["up_to", "code", "reference"]),
            Self::Hold => ("hold", &["debit", "credit", "amount", "timeout_seconds"], &["code", "reference"]),
            Self::Capture => ("capture", &["hold_id"], &["amount", "code", "reference"]),
            Self::Void => ("void", &["hold_id"], &["code", "reference"]),
            Self::OpenAccount => {
                ("open_account", &["account", "currency"], &["account_kind", "allow_currency"])
            }
            Self::SetLimits => {
                ("set_limits", &["account"], &["min_balance", "max_balance", "code", "reference"])
            }
            Self::Freeze => ("freeze", &["account"], &["direction", "code", "reference"]),
            Self::Unfreeze => ("unfreeze", &["account"], &["direction", "code", "reference"]),
        }
    }

    pub fn get_scope(self) -> Scope {
        match self {
            Self::Transfer | Self::Hold | Self::Capture | Self::Void => Scope::Submit,
            Self::OpenAccount => Scope::Accounts,
            Self::SetLimits => Scope::Limits,
            Self::Freeze | Self::Unfreeze => Scope::Freeze,
        }
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct OperationFields {
    #[schema(value_type = String)]
    pub kind: Option<Kind>,
    /// A UUIDv7 with the current time, the same in every retry. Required unless the group has an idempotency key.
    #[schema(value_type = String, format = "uuid")]
    pub id: Option<TransferId>,
    /// The caller's name for the linked group that this operation begins: 1 to 255 bytes. A retry with the same
    /// key returns the first results.
    #[schema(value_type = String, min_length = 1, max_length = 255)]
    pub idempotency_key: Option<String>,
    /// Ties this operation to the next: the group succeeds or fails as one. False on the last.
    #[schema(value_type = bool)]
    pub linked: Option<bool>,
    /// The caller's type or reason code.
    #[schema(value_type = u16, maximum = 65535)]
    code: Option<u16>,
    /// 16 bytes of the caller's: up to 16 printable ASCII characters, 32 hexadecimal digits, or a UUID.
    #[schema(value_type = String)]
    reference: Option<String>,
    #[schema(value_type = Decimal)]
    debit: Option<Decimal>,
    #[schema(value_type = Decimal)]
    credit: Option<Decimal>,
    /// Minor units. A capture without it moves the whole hold.
    #[schema(value_type = Decimal)]
    amount: Option<Decimal>,
    /// Moves as much of `amount` as the limits of both accounts allow.
    #[schema(value_type = bool)]
    up_to: Option<bool>,
    /// The hold is released after this time, unless it is captured or voided.
    #[schema(value_type = u32, minimum = 1, maximum = 2678400)]
    timeout_seconds: Option<Decimal>,
    /// The `id` in the result of the hold.
    #[schema(value_type = String, format = "uuid")]
    hold_id: Option<TransferId>,
    #[schema(value_type = Decimal)]
    account: Option<Decimal>,
    /// An ISO 4217 code.
    #[schema(value_type = String, pattern = "^[A-Za-z]{3}$")]
    currency: Option<Currency>,
    /// Accepts a `currency` that ISO 4217 does not list.
    #[schema(value_type = bool)]
    allow_currency: Option<bool>,
    /// `wallet`. Only an administrator's key opens an issuer.
    #[schema(value_type = String, pattern = "^wallet$")]
    pub account_kind: Option<AccountKind>,
    /// Negative for an overdraft. Without it a wallet's minimum becomes 0, and an issuer has none.
    #[schema(value_type = SignedDecimal)]
    min_balance: Option<SignedDecimal>,
    /// Without it the account has no maximum.
    #[schema(value_type = Decimal)]
    max_balance: Option<Decimal>,
    /// `debit`, `credit` or `both`, the default.
    #[schema(value_type = String, pattern = "^(debit|credit|both)$")]
    direction: Option<FreezeDirection>,
}

impl OperationFields {
    /// A zero amount or equal accounts are valid input: the ledger rejects them and logs the rejection.
    pub fn build_operation(&self, kind: Kind, id: TransferId) -> Result<Operation, FieldError> {
        self.check_presence(kind)?;
        let action = self.build_action(kind)?;
        let checked_field = if kind == Kind::Hold { "timeout_seconds" } else { "min_balance" };
        action.check_values().map_err(|error| (checked_field, error.0))?;
        let mut operation = Operation::new(id, action);
        if self.allow_currency != Some(true) {
            check_currencies(&[operation], &[], "set allow_currency to true")
                .map_err(|error| ("currency", error.0))?;
        }
        if let Some(code) = self.code {
            operation.code = code;
        }
        if let Some(text) = &self.reference {
            operation.reference =
                parse_reference(text).map_err(|cause| ("reference", format!("{text:?} {cause}")))?;
        }
        Ok(operation)
    }

    fn check_presence(&self, kind: Kind) -> Result<(), FieldError> {
        let (kind_name, required, optional) = kind.get_fields();
        let presence = [
            ("debit", self.debit.is_some()),
            ("credit", self.credit.is_some()),
            ("amount", self.amount.is_some()),
            ("up_to", self.up_to == Some(true)),
            ("timeout_seconds", self.timeout_seconds.is_some()),
            ("hold_id", self.hold_id.is_some()),
            ("account", self.account.is_some()),
            ("currency", self.currency.is_some()),
            ("allow_currency", self.allow_currency == Some(true)),
            ("account_kind", self.account_kind.is_some()),
            ("min_balance", self.min_balance.is_some()),
            ("max_balance", self.max_balance.is_some()),
            ("direction", self.direction.is_some()),
            ("code", self.code.is_some()),
            ("reference", self.reference.is_some()),
        ];
        for (name, is_present) in presence {
            match (is_present, required.contains(&name)) {
                (false, true) => {
                    return Err((name, format!("missing field, which kind {kind_name} requires")));
                }
                (true, false) if !optional.contains(&name) => {
                    return Err((name, format!("kind {kind_name} does not take this field")));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Requires `check_presence`.
    fn build_action(&self, kind: Kind) -> Result<Action, FieldError> {
        let [debit, credit, amount, account, timeout_seconds] =
            [self.debit, self.credit, self.amount, self.account, self.timeout_seconds]
                .map(|field| field.map_or(0, |value| value.0));
        let get_hold_id = || self.hold_id.expect("the kind requires hold_id");
        let direction = self.direction.unwrap_or_default();
        Ok(match kind {
            Kind::Transfer => Action::Transfer { debit, credit, amount, up_to: self.up_to == Some(true) },
            Kind::Hold => {
                let timeout_seconds = timeout_seconds
                    .try_into()
                    .map_err(|_| ("timeout_seconds", format!("{timeout_seconds} exceeds 31 days")))?;
                Action::Hold { debit, credit, amount, timeout_seconds }
            }
            Kind::Capture => {
                Action::Capture { hold_id: get_hold_id(), amount: self.amount.map(|value| value.0) }
            }
            Kind::Void => Action::Void { hold_id: get_hold_id() },
            Kind::OpenAccount => {
                let currency = self.currency.expect("the kind requires currency");
                Action::OpenAccount { account, currency, kind: AccountKind::Wallet }
            }
            Kind::SetLimits => Action::SetLimits {
                account,
                min_balance: self.min_balance.map(|value| value.0),
                max_balance: self.max_balance.map(|value| value.0),
            },
            Kind::Freeze => Action::Freeze { account, direction },
            Kind::Unfreeze => Action::Unfreeze { account, direction },
        })
    }
}
