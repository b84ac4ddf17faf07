//! The CSV reader behind the accounts, import and trace files.

use std::io::Cursor;

use attestlog_config::accounts_file::{parse_account_kind, parse_currency};
use attestlog_config::csv_input::{ColumnArguments, CsvReader};

use crate::Target;

const COLUMN_NAMES: [&str; 4] = ["id", "currency", "balance", "kind"];
const SEEDS: [&str; 3] = [
    "id,currency,balance,kind\n1,XTS,100,wallet\n2,KES,-5,issuer\n",
    "\u{feff}Accounts\r\n\r\nKind;ID;Balance;Currency\r\nWallet;\"7\";0;usd\r\n;;;\r\n",
    "id\tcurrency\tbalance\tkind\tnote\n18446744073709551615\tXTS\t 12 \twallet\t\"a\"\"\nb\"",
];

pub const CSV: Target = Target {
    name: "csv",
    create_seeds: || {
        let utf16_seed = SEEDS[1].encode_utf16().flat_map(u16::to_le_bytes).collect();
        SEEDS.map(Vec::from).into_iter().chain([utf16_seed]).collect()
    },
    check_input: |input| read_accounts(input) == Some(true),
};

/// Returns whether every field is valid.
fn read_accounts(input: &[u8]) -> Option<bool> {
    let mut reader = CsvReader::from_reader("input", Cursor::new(input.to_vec()), &COLUMN_NAMES).ok()?;
    let arguments = ColumnArguments { ignored_columns: vec!["note".to_owned()] };
    let [id, currency, balance, kind] = reader.find_columns(COLUMN_NAMES, &arguments).ok()?;
    let mut is_valid = true;
    while let Some(row) = reader.read_row().ok()? {
        if let (Ok(amount), Ok(text)) = (row.parse_i128(balance), row.get_text(balance))
            && let Ok(expected) = text.parse::<i128>()
        {
            assert_eq!(amount, expected);
        }
        is_valid &= row.parse_u64(id).is_ok()
            & row.parse_i128(balance).is_ok()
            & parse_currency(&row, currency).is_ok()
            & parse_account_kind(&row, kind).is_ok();
    }
    Some(is_valid)
}
