//! The accounts file that seeds a genesis: `id,currency,balance,kind`.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use attestlog_types::{Account, AccountKind, Currency};

use crate::csv_input::{Column, CsvReader, Row};

const COLUMN_NAMES: [&str; 4] = ["id", "currency", "balance", "kind"];

/// Yields the accounts of a CSV file in order. A repeated id is reported after the last account.
pub struct AccountsFile {
    path: PathBuf,
    reader: CsvReader,
    columns: [Column; 4],
    /// Sorted at the end to find repeats. The lines are kept because a pipe cannot be read again.
    ids_and_lines: Vec<(u64, u64)>,
    is_finished: bool,
}

impl AccountsFile {
    pub fn open(path: &Path) -> Result<Self> {
        let reader = CsvReader::open(path, &COLUMN_NAMES)?;
        let columns = reader.find_columns(COLUMN_NAMES)?;
        Ok(Self { path: path.to_owned(), reader, columns, ids_and_lines: Vec::new(), is_finished: false })
    }

    fn read_account(&mut self) -> Result<Option<Account>> {
        let [id_column, currency_column, balance_column, kind_column] = self.columns;
        let Some(row) = self.reader.read_row()? else {
            return self.check_ids().map(|()| None);
        };
        let id = row.parse_u64(id_column)?;
        let currency = parse_currency(&row, currency_column)?;
        let balance = row.parse_i128(balance_column)?;
        let kind = parse_account_kind(&row, kind_column)?;
        if balance < 0 && kind == AccountKind::Wallet {
            return Err(row.make_error(balance_column, "is negative, which only an issuer's balance may be"));
        }
        self.ids_and_lines.push((id, row.get_line()));
        Ok(Some(Account::new(id, currency, kind, balance)))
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
