//! The accounts file that seeds a genesis: `id,currency,balance,kind[,frozen]`.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use attestlog_types::{Account, AccountKind, Currency};
use clap::Args;

use crate::csv_input::{Column, ColumnArguments, CsvReader, Row};

/// Every column of `attestlog export balances`. All but the last are required.
const COLUMN_NAMES: [&str; 5] = ["id", "currency", "balance", "kind", "frozen"];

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
        if is_iso_currency(currency) || self.allowed_currencies.contains(&currency) {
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

pub fn is_iso_currency(currency: Currency) -> bool {
    str::from_utf8(&currency.0).is_ok_and(|code| iso_currency::Currency::from_code(code).is_some())
}

/// Yields the accounts of a CSV file in order. A repeated id is reported after the last account.
pub struct AccountsFile {
    path: PathBuf,
    reader: CsvReader,
    columns: [Column; 5],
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

    fn read_account(&mut self) -> Result<Option<Account>> {
        let [id_column, currency_column, balance_column, kind_column, frozen_column] = self.columns;
        let Some(row) = self.reader.read_row()? else {
            return self.check_ids().map(|()| None);
        };
        row.check_terminated(&[id_column, balance_column])?;
        if row.get_text(frozen_column)?.is_empty() {
            row.check_terminated(&[frozen_column])?;
        }
        let id = row.parse_u64(id_column)?;
        let currency = self.currencies.parse_currency(&row, currency_column)?;
        let balance = row.parse_i128(balance_column)?;
        let kind = parse_account_kind(&row, kind_column)?;
        if balance < 0 && kind == AccountKind::Wallet {
            return Err(row.make_error(balance_column, "is negative, which only an issuer's balance may be"));
        }
        self.ids_and_lines.push((id, row.get_line()));
        let mut account = Account::new(id, currency, kind, balance);
        if row.parse_bool(frozen_column)? {
            account.flags |= Account::FROZEN;
        }
        Ok(Some(account))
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
    type Item = Result<Account>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.is_finished {
            return None;
        }
        let item = self.read_account().transpose();
        self.is_finished = !matches!(item, Some(Ok(_)));
        item
    }
}
