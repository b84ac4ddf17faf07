//! Files as people save them give the same rows as a clean file, or an error that names the cause.

use std::io::Cursor;

use attestlog_config::csv_input::{ColumnArguments, CsvReader};

fn read_rows(bytes: impl Into<Vec<u8>>) -> anyhow::Result<Vec<(u64, u64)>> {
    let mut reader =
        CsvReader::from_reader("input.csv", Cursor::new(bytes.into()), &["id", "opening_balance"])?;
    let arguments = ColumnArguments { ignored_columns: vec!["Note".to_owned(), "column_1".to_owned()] };
    let [id, balance] = reader.find_columns(["id", "opening_balance"], &arguments)?;
    let mut rows = Vec::new();
    while let Some(row) = reader.read_row()? {
        row.check_terminated(&[balance])?;
        rows.push((row.parse_u64(id)?, row.parse_u64(balance)?));
    }
    Ok(rows)
}

#[test]
fn variants_give_the_same_rows() {
    for text in [
        "id,opening_balance\n1,1000\n2,5\n",
        "\u{feff}id,opening_balance\r\n1,1000\r\n2,\"5\"",
        "opening_balance,id\n1000,1\n5,2",
        "The \"March\" accounts\n,id,opening_balance\n0,1,\"1000\" \n1,2,5\n",
        "id,opening_balance,note\n1,1000,\"5\"\" disk, blue\"\n2,5,\"\"\n",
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
    let workbook = format!("PK\x03\x04{}xl/workbook.xml", "\0".repeat(26));
    let long_row = format!("id,opening_balance\n1,{}\n", "9".repeat(100_000));
    for (text, expected) in [
        (
            "id,opening_balance\r\n\r\n\r\n2.5E+11,1\r\n",
            "line 4, column id: value \"2.5E+11\" is in scientific",
        ),
        ("id;opening_balance\n1;1,000\n", "line 2, column opening_balance: value \"1,000\" is ambiguous"),
        ("id,opening_balance,\n1,1,000\n", "line 2: value \"000\" is in column 3"),
        ("id,opening_balance\n1,\n", "line 2, column opening_balance: value \"\" is empty"),
        ("id,opening_balance,note\n1,2\n", "line 2: the row has 2 fields, but the header has 3"),
        ("id,opening_balance,note\n1,2,750,\n", "line 2: the row has 4 fields, but the header has 3"),
        ("id,opening_balance\n1,5\n2,27", "line 3, column opening_balance: value \"27\" ends the file"),
        ("id,opening_balance\n1,\"27", "line 2: a quotation mark is never closed"),
        ("id,opening_balance\n1,5\n\"", "line 3: a quotation mark is never closed"),
        ("id,opening_balance\n1,\"27\"500\n", "line 2: text follows a closing quotation mark"),
        ("id,opening_balance,note\n1,2,\"a\n3,4,\"b\"\n", "line 2: text follows a closing quotation mark"),
        ("id,opening_balance,note\n1,2,\"a\n3,4,b\"\n", "line 2: a quoted value includes the next row"),
        ("id,opening_balance,note\r1,2,\"a\r3,4,b\"", "line 2: a quoted value includes the next row"),
        ("id,opening_balance,\"note\n1,2,a\"\n", "line 1: a quoted value includes the next row"),
        ("id,opening_balance,note\n1,2,a\"\n", "line 2: a quotation mark is inside an unquoted value"),
        ("1,2\nid,opening_balance\n3,4\n", "line 1: a data row is above the header"),
        ("id,Fee,opening_balance,status\n1,2,3,4\n", "--ignore-column \"fee,status\""),
        ("id,opening_balance\n-1,1\n", "must not be negative"),
        ("id,opening_balance,note\n1,2,\"open\n3,4,x\n", "line 2: a quotation mark is never closed"),
        ("id,opening_balance,ID\n1,2,3\n", "2 columns named id"),
        ("id,amount\n1,2\n", "missing: opening_balance"),
        ("", "found no header"),
        (&workbook, "format is xlsx"),
        ("MZ,amount\n1,2\n", "found no header"),
        (&long_row, "line 2: the row exceeds"),
    ] {
        let message = format!("{:#}", read_rows(text).unwrap_err());
        assert!(message.starts_with("input.csv") && message.contains(expected), "{message}");
    }
}
