use std::fs;

use attestlog_types::AccountState;
use attestlog_types::testing::GENESIS_TIMESTAMP_US;
use tempfile::TempDir;

use super::*;
use crate::entry_row::ENTRY_COLUMNS;
use crate::test_log::{BLOCK_INTERVAL_US, TestLog, create_cluster};

const BLOCK_COUNT: u64 = 24;

fn create_target(directory: &TempDir, name: &str) -> ExportTarget {
    ExportTarget { path: directory.path().join(name), accounts: Vec::new() }
}

fn read_rows(target: &ExportTarget) -> Vec<Vec<String>> {
    let text = fs::read_to_string(&target.path).unwrap();
    text.lines().skip(1).map(|line| line.split(',').map(String::from).collect()).collect()
}

fn format_balance_row(state @ AccountState { account, terms }: &AccountState) -> String {
    let direction_index =
        usize::from(account.is_frozen_for_debits()) + 2 * usize::from(account.is_frozen_for_credits());
    let format_limit = |limit: Option<i128>| limit.map_or(String::new(), |limit| limit.to_string());
    format!(
        "{},XTS,{},{},{},{},{},{},{},{}",
        account.id,
        account.balance,
        account.get_kind().get_name(),
        account.is_frozen(),
        ["", "debit", "credit", "both"][direction_index],
        terms.held,
        state.get_available(),
        format_limit(state.get_min_balance().map(i128::from)),
        format_limit(state.get_max_balance().map(i128::from)),
    )
}

#[test]
fn totals_cover_what_moved_and_every_effect_has_its_columns() {
    let (cluster, directory) = (create_cluster(), TempDir::new().unwrap());
    let (log, target) = (TestLog::generate(&cluster, BLOCK_COUNT), create_target(&directory, "log.csv"));
    let (start, end) = (*cluster.genesis.get_header(), log.get_header(BLOCK_COUNT));
    let source = log.into_source(&cluster);
    let totals = export_transfers(&source, &start, &end, &target).unwrap().totals;
    let rows = read_rows(&target);
    // Only the statement's balances are checked against the state root.
    let statement_totals = export_statement(&source, &start, &end, &target).unwrap().totals;
    assert_eq!(totals["XTS"]["committed_amount"], statement_totals["XTS"]["debits"]);
    for (kind, status, columns) in [
        ("transfer", "committed", &["requested_amount", "origin", "idempotency_key_hash"][..]),
        ("transfer", "duplicate_key", &["first_position"]),
        ("hold", "committed", &["timeout_seconds", "currency"]),
        ("capture", "committed", &["hold_id", "requested_amount", "released_amount", "currency"]),
        ("void", "committed", &["hold_id", "released_amount", "currency"]),
        ("expire_hold", "committed", &["hold_id", "released_amount", "currency"]),
        (
            "set_limits",
            "committed",
            &["min_balance", "max_balance", "previous_min_balance", "previous_max_balance"],
        ),
        ("unfreeze", "committed", &["direction", "changed_direction"]),
        ("set_permissions", "committed", &["previous_permissions"]),
    ] {
        for column in columns {
            let index = ENTRY_COLUMNS.iter().position(|(name, _)| name == column).unwrap();
            let has_value = |row: &Vec<String>| row[8] == kind && row[6] == status && !row[index].is_empty();
            assert!(rows.iter().any(has_value), "no {status} {kind} has {column}");
        }
    }
}

#[test]
fn balances_equal_the_ledger_at_every_height_from_any_starting_state() {
    let (cluster, directory) = (create_cluster(), TempDir::new().unwrap());
    let (log, target) = (TestLog::generate(&cluster, BLOCK_COUNT), create_target(&directory, "balances.csv"));
    for served_height in [None, Some(6), Some(BLOCK_COUNT)] {
        let source = TestLog { served_height, ..log.clone() }.into_source(&cluster);
        for (height, state) in (1..).zip(&log.states) {
            export_balances(&source, &log.get_header(height), &target).unwrap();
            let actual: Vec<_> = read_rows(&target).iter().map(|row| row.join(",")).collect();
            let expected: Vec<_> = state.accounts.iter().map(format_balance_row).collect();
            assert_eq!(actual, expected, "height {height} from {served_height:?}");
        }
    }
}

#[test]
fn statement_agrees_with_the_ledger_and_the_exported_transfers() {
    let (cluster, directory) = (create_cluster(), TempDir::new().unwrap());
    let log = TestLog { served_height: Some(BLOCK_COUNT), ..TestLog::generate(&cluster, BLOCK_COUNT) };
    let (source, start, end) = (log.clone().into_source(&cluster), log.get_header(4), log.get_header(20));
    let [statement, transfers] =
        ["statement.csv", "transfers.csv"].map(|name| create_target(&directory, name));
    export_statement(&source, &start, &end, &statement).unwrap();
    export_transfers(&source, &start, &end, &transfers).unwrap();
    let (statement, mut transfers) = (read_rows(&statement), read_rows(&transfers));
    assert_eq!(transfers.len() as u64, end.get_end_position() - start.get_end_position());
    transfers.retain(|row| row[6] == "committed" && ["transfer", "capture"].contains(&row[8].as_str()));
    assert_eq!(statement.len(), log.states[19].accounts.len());
    for (slot, row) in statement.iter().enumerate() {
        let get_balance = |height: usize| {
            log.states[height - 1].accounts.get(slot).map_or(0, |state| state.account.balance)
        };
        let sum_amounts = |column: usize| -> i128 {
            let rows = transfers.iter().filter(|transfer| transfer[column] == row[0]);
            rows.map(|transfer| transfer[5].parse::<i128>().unwrap()).sum()
        };
        let expected = [get_balance(4), sum_amounts(3), sum_amounts(4), get_balance(20)];
        assert_eq!(row[2..], expected.map(|value| value.to_string()), "account {}", row[0]);
    }
}

#[test]
fn currencies_do_not_depend_on_the_state_that_gives_them() {
    let (cluster, directory) = (create_cluster(), TempDir::new().unwrap());
    let (log, target) = (TestLog::generate(&cluster, BLOCK_COUNT), create_target(&directory, "log.csv"));
    let export_rows = |served_height, end_height| {
        let source = TestLog { served_height, ..log.clone() }.into_source(&cluster);
        export_transfers(&source, cluster.genesis.get_header(), &log.get_header(end_height), &target)
            .unwrap();
        read_rows(&target)
    };
    let rows = export_rows(Some(BLOCK_COUNT), BLOCK_COUNT);
    for end_height in 1..=BLOCK_COUNT {
        for served_height in [None, Some(6)] {
            assert!(
                rows.starts_with(&export_rows(served_height, end_height)),
                "{end_height} from {served_height:?}"
            );
        }
    }
    let transfers: Vec<_> = rows.iter().filter(|row| row[8] == "transfer").collect();
    assert!(transfers.iter().all(|row| row[14] == "XTS" || (row[14].is_empty() && row[6] != "committed")));
    assert!(transfers.iter().any(|row| row[14].is_empty()));
}

#[test]
fn false_data_leaves_the_previous_file_in_place() {
    let (cluster, directory) = (create_cluster(), TempDir::new().unwrap());
    let mut log = TestLog { served_height: Some(BLOCK_COUNT), ..TestLog::generate(&cluster, BLOCK_COUNT) };
    let (target, head) = (create_target(&directory, "output.csv"), log.get_header(BLOCK_COUNT));
    fs::write(&target.path, "previous").unwrap();
    log.states[BLOCK_COUNT as usize - 1].chunks[0].cells[3].0[0] += 1;
    log.blocks.swap(20, 21);
    let source = log.clone().into_source(&cluster);
    assert!(export_balances(&source, &head, &target).unwrap_err().to_string().contains("state root"));
    let error = export_transfers(&source, cluster.genesis.get_header(), &head, &target).unwrap_err();
    assert!(format!("{error:#}").contains("state root"), "{error:#}");
    let source = TestLog { served_height: Some(1), ..log }.into_source(&cluster);
    let error = export_transfers(&source, cluster.genesis.get_header(), &head, &target).unwrap_err();
    assert!(format!("{error:#}").contains("height 21"), "{error:#}");
    assert_eq!(fs::read_to_string(&target.path).unwrap(), "previous");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[test]
fn cutoff_time_is_checked_against_the_next_header() {
    let cluster = create_cluster();
    let source = TestLog::generate(&cluster, 4).into_source(&cluster);
    let resolve_time =
        |offset_us| resolve_cutoff(&source, Some(Cutoff::TimeUs(GENESIS_TIMESTAMP_US + offset_us)));
    assert_eq!(resolve_time(3 * BLOCK_INTERVAL_US - 1).unwrap().height, 2);
    assert!(resolve_time(3 * BLOCK_INTERVAL_US).unwrap_err().to_string().contains("which is wrong"));
    assert!(
        resolve_time(4 * BLOCK_INTERVAL_US + 1).is_err(),
        "a later block could still be within the cut-off"
    );
}
