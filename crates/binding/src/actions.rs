//! An operation's parameters as named text values, so that no package knows which field holds what for each kind.

use std::fmt::Display;
use std::str::FromStr;

use attestlog_types::{AccountKind, Action, FreezeDirection, OperationKind as Kind, Permissions};

struct Fields<'a>(&'a [(String, String)]);

impl Fields<'_> {
    fn find_text(&self, name: &str) -> Option<&str> {
        self.0.iter().find(|(field, _)| field == name).map(|(_, text)| text.as_str())
    }

    fn parse_optional<T: FromStr<Err: Display>>(&self, name: &str) -> Result<Option<T>, String> {
        let parse_text =
            |text: &str| text.parse().map_err(|error| format!("{name} {text} is invalid: {error}"));
        self.find_text(name).map(parse_text).transpose()
    }

    fn parse<T: FromStr<Err: Display>>(&self, name: &str) -> Result<T, String> {
        self.parse_optional(name)?.ok_or_else(|| format!("{name} is required"))
    }

    fn parse_choice<T: Copy>(
        &self,
        name: &str,
        choices: &[T],
        get_name: fn(T) -> &'static str,
    ) -> Result<T, String> {
        let text: String = self.parse(name)?;
        choices.iter().copied().find(|choice| get_name(*choice) == text).ok_or_else(|| {
            format!(
                "{name} is {text:?}, expected one of {:?}",
                Vec::from_iter(choices.iter().copied().map(get_name))
            )
        })
    }
}

/// A transfer's fields are what their names say, so the packages build it themselves.
pub(crate) fn parse_action(kind: Kind, fields: &[(String, String)]) -> Result<Action, String> {
    let fields = Fields(fields);
    let parse_direction = || {
        let directions = [FreezeDirection::Both, FreezeDirection::Debit, FreezeDirection::Credit];
        fields.parse_choice("direction", &directions, FreezeDirection::get_name)
    };
    let parse_permissions = || fields.parse("permissions").map(Permissions);
    Ok(match kind {
        Kind::OpenAccount => Action::OpenAccount {
            account: fields.parse("account")?,
            currency: fields.parse("currency")?,
            kind: fields.parse_choice(
                "account_kind",
                &[AccountKind::Wallet, AccountKind::Issuer],
                AccountKind::get_name,
            )?,
        },
        Kind::Freeze => Action::Freeze { account: fields.parse("account")?, direction: parse_direction()? },
        Kind::Unfreeze => {
            Action::Unfreeze { account: fields.parse("account")?, direction: parse_direction()? }
        }
        Kind::AddSigner => {
            Action::AddSigner { public_key: fields.parse("public_key")?, permissions: parse_permissions()? }
        }
        Kind::RevokeSigner => Action::RevokeSigner { signer: fields.parse("signer")? },
        Kind::SetPermissions => {
            Action::SetPermissions { signer: fields.parse("signer")?, permissions: parse_permissions()? }
        }
        Kind::Hold => Action::Hold {
            debit: fields.parse("debit")?,
            credit: fields.parse("credit")?,
            amount: fields.parse("amount")?,
            timeout_seconds: fields.parse("timeout_seconds")?,
        },
        Kind::Capture => {
            Action::Capture { hold_id: fields.parse("hold_id")?, amount: fields.parse_optional("amount")? }
        }
        Kind::Void => Action::Void { hold_id: fields.parse("hold_id")? },
        Kind::SetLimits => Action::SetLimits {
            account: fields.parse("account")?,
            min_balance: fields.parse_optional("min_balance")?,
            max_balance: fields.parse_optional("max_balance")?,
        },
        Kind::Transfer
        | Kind::ExpireHold
        | Kind::RecordBatch
        | Kind::ScheduleEpoch
        | Kind::ActivateEpoch
        | Kind::CancelEpoch => {
            return Err(format!("a {} operation is not built from parameters", kind.get_name()));
        }
    })
}

/// The inverse of [`parse_action`], with the names of the HTTP API. Absent values are left out.
pub(crate) fn describe_action(action: Action) -> Vec<(&'static str, String)> {
    macro_rules! list_fields {
        ($($name:ident $(= $value:expr)?),*) => {
            vec![$((stringify!($name), { $(let $name = $value;)? $name.to_string() })),*]
        };
    }
    let format_optional = |value: Option<i128>| value.map(|value| value.to_string()).unwrap_or_default();
    let mut fields = match action {
        Action::Transfer { debit, credit, amount, up_to } => list_fields![debit, credit, amount, up_to],
        Action::OpenAccount { account, currency, kind } => {
            list_fields![account, currency, account_kind = kind.get_name()]
        }
        Action::Freeze { account, direction } | Action::Unfreeze { account, direction } => {
            list_fields![account, direction = direction.get_name()]
        }
        Action::AddSigner { public_key, permissions } => {
            list_fields![public_key, permissions = permissions.0]
        }
        Action::RevokeSigner { signer } => list_fields![signer],
        Action::SetPermissions { signer, permissions } => list_fields![signer, permissions = permissions.0],
        Action::Hold { debit, credit, amount, timeout_seconds } => {
            list_fields![debit, credit, amount, timeout_seconds]
        }
        Action::Capture { hold_id, amount } => {
            list_fields![hold_id, amount = format_optional(amount.map(i128::from))]
        }
        Action::Void { hold_id } => list_fields![hold_id],
        Action::ExpireHold { hold_id, debit, credit, amount } => list_fields![hold_id, debit, credit, amount],
        Action::SetLimits { account, min_balance, max_balance } => list_fields![
            account,
            min_balance = format_optional(min_balance.map(i128::from)),
            max_balance = format_optional(max_balance.map(i128::from))
        ],
        Action::RecordBatch { index, .. } => list_fields![index],
        Action::ScheduleEpoch { attachment_hash } | Action::ActivateEpoch { attachment_hash } => {
            list_fields![attachment_hash]
        }
        Action::CancelEpoch { config_hash } => list_fields![config_hash],
    };
    fields.retain(|(_, text)| !text.is_empty());
    fields
}
