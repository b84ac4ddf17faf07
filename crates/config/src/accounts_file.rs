//! The accounts file that seeds a genesis: `id,currency,balance,kind[,frozen][,min_balance][,max_balance]`.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use attestlog_types::{Account, AccountKind, AccountState, Currency};
use clap::Args;

use crate::csv_input::{Column, ColumnArguments, CsvReader, Row};

/// Every column of `attestlog export balances`. The first four are required.
pub const COLUMN_NAMES: [&str; 10] = [
    "id",
    "currency",
    "balance",
    "kind",
    "frozen",
    "min_balance",
    "max_balance",
    "frozen_direction",
    "held",
    "available",
];

/// The user's consent to currency codes outside ISO 4217. An account's currency is permanent.
#[derive(Args, Clone, Debug, Default, PartialEq)]
pub struct CurrencyArguments {
    /// Accept these currency codes, separated by commas, although ISO 4217 does not list them.
    #[arg(long = "allow-currency", value_name = "CODE", value_delimiter = ',')]
    pub allowed_currencies: Vec<Currency>,
}

impl CurrencyArguments {
    /// The error completes the sentence "the value ...".
    pub fn check_currency(&self, currency: Currency) -> Result<(), String> {
        if currency.is_iso_4217() || self.allowed_currencies.contains(&currency) {
            return Ok(());
        }
        Err(format!(
            "is not an ISO 4217 code, and an account's currency is permanent; \
             correct it, or pass --allow-currency {currency}"
        ))
    }

    /// Parses the currency of a new account.
    pub fn parse_currency(&self, row: &Row, column: Column) -> Result<Currency> {
        let currency = parse_currency(row, column)?;
        self.check_currency(currency).map_err(|cause| row.make_error(column, cause))?;
        Ok(currency)
    }
}

/// Yields the accounts of a CSV file in order. A repeated id is reported after the last account.
pub struct AccountsFile {
    path: PathBuf,
    reader: CsvReader,
    columns: [Column; COLUMN_NAMES.len()],
    currencies: CurrencyArguments,
    /// Sorted at the end to find repeats. The lines are kept because a pipe cannot be read again.
    ids_and_lines: Vec<(u64, u64)>,
    is_finished: bool,
}

impl AccountsFile {
    pub fn open(path: &Path, columns: &ColumnArguments, currencies: &CurrencyArguments) -> Result<Self> {
        let mut reader = CsvReader::open(path, &COLUMN_NAMES[..4])?;
        Ok(Self {
            path: path.to_owned(),
            columns: reader.find_columns(COLUMN_NAMES, columns)?,
            reader,
            currencies: currencies.clone(),
            ids_and_lines: Vec::new(),
            is_finished: false,
        })
    }

    fn read_account(&mut self) -> Result<Option<AccountState>> {
        let [
            id_column,
            currency_column,
            balance_column,
            kind_column,
            frozen_column,
            min_column,
            max_column,
            ..,
        ] = self.columns;
        let [.., direction_column, held_column, _] = self.columns;
        let Some(row) = self.reader.read_row()? else {
            return self.check_ids().map(|()| None);
        };
        row.check_terminated(&[id_column, balance_column, min_column, max_column])?;
        if row.get_text(frozen_column)?.is_empty() {
            row.check_terminated(&[frozen_column])?;
        }
        let id = row.parse_u64(id_column)?;
        let currency = self.currencies.parse_currency(&row, currency_column)?;
        let balance = row.parse_i128(balance_column)?;
        let kind = parse_account_kind(&row, kind_column)?;
        let (min_balance, max_balance) = parse_limits(&row, min_column, max_column)?;
        // A wallet stays below a limit that was raised after it had used its overdraft.
        if balance < 0 && min_balance.is_none() && kind == AccountKind::Wallet {
            let cause = "is negative, which a wallet's balance may be only with a min_balance";
            return Err(row.make_error(balance_column, cause));
        }
        self.ids_and_lines.push((id, row.get_line()));
        let mut state = AccountState::from(Account::new(id, currency, kind, balance));
        if row.parse_optional_u64(held_column)?.is_some_and(|held| held != 0) {
            let cause = "is not 0, and a genesis has no holds; resolve them and export again, or remove the column to release them";
            return Err(row.make_error(held_column, cause));
        }
        let (for_debits, for_credits) = parse_frozen_columns(&row, frozen_column, direction_column)?;
        state.account.set_frozen(for_debits, for_credits);
        state.terms.set_limits(&state.account, min_balance, max_balance);
        Ok(Some(state))
    }

    fn check_ids(&mut self) -> Result<()> {
        let path = self.path.display();
        ensure!(!self.ids_and_lines.is_empty(), "{path}: there are no accounts below the header");
        self.ids_and_lines.sort_unstable();
        if let Some(pair) = self.ids_and_lines.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            let ((id, first_line), (_, line)) = (pair[0], pair[1]);
            bail!("{path}: line {line}, column id: value {id} repeats the account id on line {first_line}");
        }
        Ok(())
    }
}

/// An export has both columns, and `direction_column` refines a true `frozen_column`.
fn parse_frozen_columns(row: &Row, frozen_column: Column, direction_column: Column) -> Result<(bool, bool)> {
    let (frozen, direction) = (parse_frozen(row, frozen_column)?, parse_frozen(row, direction_column)?);
    if direction == (false, false) {
        return Ok(frozen);
    }
    if frozen == (true, true) || frozen == direction || !frozen_column.is_present() {
        return Ok(direction);
    }
    Err(row.make_error(direction_column, "contradicts the column frozen"))
}

/// Returns whether the account is frozen for debits, and for credits.
pub fn parse_frozen(row: &Row, column: Column) -> Result<(bool, bool)> {
    match row.get_text(column)?.to_ascii_lowercase().as_str() {
        "debit" => Ok((true, false)),
        "credit" => Ok((false, true)),
        "both" => Ok((true, true)),
        _ => match row.parse_bool(column) {
            Ok(is_frozen) => Ok((is_frozen, is_frozen)),
            Err(_) => Err(row.make_error(column, "is not true, false, debit, credit or both")),
        },
    }
}

/// Returns the minimum and the maximum balance. An empty cell is `None`, the default of the account's kind.
pub fn parse_limits(row: &Row, min_column: Column, max_column: Column) -> Result<(Option<i64>, Option<u64>)> {
    let parse_minimum = || {
        let minimum = i64::try_from(row.parse_i128(min_column)?).ok().filter(|minimum| *minimum != i64::MIN);
        minimum
            .ok_or_else(|| row.make_error(min_column, format!("is not from {} to {}", -i64::MAX, i64::MAX)))
    };
    let minimum = (!row.get_text(min_column)?.is_empty()).then(parse_minimum).transpose()?;
    let maximum = (!row.get_text(max_column)?.is_empty()).then(|| row.parse_u64(max_column)).transpose()?;
    if let Some((_, maximum)) =
        minimum.zip(maximum).filter(|(minimum, maximum)| i128::from(*minimum) > i128::from(*maximum))
    {
        return Err(row.make_error(min_column, format!("is above max_balance {maximum}")));
    }
    Ok((minimum, maximum))
}

pub fn parse_currency(row: &Row, column: Column) -> Result<Currency> {
    row.get_text(column)?.parse().map_err(|_| row.make_error(column, "is not a three-letter ISO 4217 code"))
}

pub fn parse_account_kind(row: &Row, column: Column) -> Result<AccountKind> {
    let name = row.get_text(column)?;
    [AccountKind::Wallet, AccountKind::Issuer]
        .into_iter()
        .find(|kind| name.eq_ignore_ascii_case(kind.get_name()))
        .ok_or_else(|| row.make_error(column, "is not wallet or issuer"))
}

impl Iterator for AccountsFile {
    type Item = Result<AccountState>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.is_finished {
            return None;
        }
        let item = self.read_account().transpose();
        self.is_finished = !matches!(item, Some(Ok(_)));
        item
    }
}
