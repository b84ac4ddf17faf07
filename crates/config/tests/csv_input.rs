//! Files as people save them give the same rows as a clean file, or an error that names the cause.

use std::io::Cursor;

use attestlog_config::csv_input::CsvReader;

fn read_rows(bytes: impl Into<Vec<u8>>) -> anyhow::Result<Vec<(u64, u64)>> {
    let mut reader =
        CsvReader::from_reader("input.csv", Cursor::new(bytes.into()), &["id", "opening_balance"])?;
    let [id, balance] = reader.find_columns(["id", "opening_balance"])?;
    let mut rows = Vec::new();
    while let Some(row) = reader.read_row()? {
        rows.push((row.parse_u64(id)?, row.parse_u64(balance)?));
    }
    Ok(rows)
}

#[test]
fn variants_give_the_same_rows() {
    for text in [
        "id,opening_balance\n1,1000\n2,5\n",
        "\u{feff}id,opening_balance\r\n1,1000\r\n2,5",
        "id,opening_balance\r1,1000\r2,5\r",
        "sep=;\nOpening Balance;ID\n1 000;1\n5;2\n",
        "Accounts, March\n\n id \t OPENING-BALANCE \n\t\n 1 \t\u{a0}1000\n\n2\t5\n\n",
        "\"id\"|note|opening_balance|\n\"1\"|\"two\nlines\"|1000|\n2||5|\n",
    ] {
        assert_eq!(read_rows(text).unwrap(), [(1, 1000), (2, 5)], "{text:?}");
    }
}

#[test]
fn reads_utf16_with_byte_order_mark() {
    let bytes: Vec<u8> =
        "\u{feff}id\topening_balance\r\n1\t2\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read_rows(bytes).unwrap(), [(1, 2)]);
}

#[test]
fn reads_rows_across_buffer_boundaries() {
    let expected: Vec<(u64, u64)> = (0..100_000).map(|id| (id, id * 7)).collect();
    let rows: String = expected.iter().map(|(id, balance)| format!("{id},{balance}\r\n")).collect();
    assert_eq!(read_rows(format!("id,opening_balance\r\n{rows}")).unwrap(), expected);
}

#[test]
fn errors_name_the_line_column_and_value() {
    let long_row = format!("id,opening_balance\n1,{}\n", "9".repeat(100_000));
    for (text, expected) in [
        (
            "id,opening_balance\r\n\r\n\r\n2.5E+11,1\r\n",
            "line 4, column id: value \"2.5E+11\" is in scientific",
        ),
        ("id;opening_balance\n1;1,000\n", "line 2, column opening_balance: value \"1,000\" is ambiguous"),
        ("id,opening_balance,\n1,1,000\n", "line 2: value \"000\" is in column 3"),
        ("id,opening_balance\n1\n", "line 2, column opening_balance: value \"\" is empty"),
        ("id,opening_balance\n-1,1\n", "must not be negative"),
        ("id,opening_balance,note\n1,2,\"open\n3,4,x\n", "line 2: a quotation mark is never closed"),
        ("id,opening_balance,ID\n1,2,3\n", "2 columns named id"),
        ("id,amount\n1,2\n", "missing: opening_balance"),
        ("", "found no header"),
        (&long_row, "line 2: the row exceeds"),
    ] {
        let message = format!("{:#}", read_rows(text).unwrap_err());
        assert!(message.starts_with("input.csv") && message.contains(expected), "{message}");
    }
}
