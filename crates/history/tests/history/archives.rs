//! The index of pruned blocks moves to the archive, which is not trusted.

use std::sync::atomic::Ordering::Relaxed;

use attestlog_history::{HistoryConfig, HistoryError, HistoryIndex};
use attestlog_types::history::{HistoryOrder, HistoryQuery};

use crate::fixture::*;
use crate::log::*;

const PRUNED_HEIGHT: u64 = 500;

/// Returns a node that has pruned two whole runs, and whose archive has `runs` before.
fn create_node(is_writer: bool, source: Option<&Fixture>) -> Fixture {
    let runs = source.map(|source| get_archive(source).runs.lock().clone()).unwrap_or_default().into();
    let fixture = Fixture::new_indexed(Some(MemoryArchive { runs, is_writer, ..Default::default() }));
    fixture.log.pruned_height.set(PRUNED_HEIGHT);
    fixture
}

fn get_archive(fixture: &Fixture) -> &MemoryArchive {
    fixture.log.archive.as_ref().unwrap()
}

fn create_writer() -> Fixture {
    let writer = create_node(true, None);
    writer.finish_all_work();
    assert!(writer.list_files(".archived").len() >= 2);
    writer
}

fn flip_bit(fixture: &Fixture) {
    get_archive(fixture).runs.lock().values_mut().next().unwrap()[20] ^= 1;
}

/// The archive's format. Change it only together with the domain of the hashes.
#[test]
fn whole_run_has_the_same_name_in_every_release() {
    assert_eq!(
        get_archive(&create_writer()).runs.lock().keys().next().unwrap(),
        "0000000000000000-0000000000002500-29138-605-c54eb308bb3551fa4052c1e06478a3c2bba30251a4d7710618a8fb7b8104ae0a"
    );
}

#[test]
fn node_deletes_a_run_only_once_the_archive_has_the_same_bytes() {
    let writer = create_writer();
    let archived_count = writer.list_files(".archived").len();
    for (source, is_damaged, expected_count) in
        [(None, false, 0), (Some(&writer), true, archived_count - 1), (Some(&writer), false, archived_count)]
    {
        let mut node = create_node(false, source);
        if is_damaged {
            flip_bit(&node);
        }
        node.finish_all_work();
        assert_eq!(node.list_files(".archived").len(), expected_count);
        node.reopen_index();
        get_archive(&node).read_entry_count.store(0, Relaxed);
        node.finish_all_work();
        assert!(
            get_archive(&node).read_entry_count.load(Relaxed) < CONFIG.min_file_entries,
            "a restart has indexed again"
        );
        node.check_accounts(ALL_TIMES).unwrap();
    }
}

#[test]
fn run_that_is_replaced_after_its_read_back_is_not_believed_and_is_rebuilt() {
    let writer = create_writer();
    flip_bit(&writer);
    assert!(matches!(writer.check_accounts(ALL_TIMES), Err(HistoryError::Damaged { first_position: 0, .. })));
    assert!(matches!(
        writer.check_accounts(ALL_TIMES),
        Err(HistoryError::NotIndexed { first_position: 0, .. })
    ));
    writer.finish_all_work();
    writer.check_accounts(ALL_TIMES).unwrap();
}

#[test]
fn outage_fails_only_the_archived_period_and_removes_no_run() {
    let mut writer = create_writer();
    let paths = writer.list_files("");
    get_archive(&writer).is_down.store(true, Relaxed);
    assert!(matches!(writer.check_accounts(ALL_TIMES), Err(HistoryError::Log(_))));
    writer.reopen_index();
    writer.index.follow_archive(&writer.log).unwrap_err();
    writer.index_all_entries();
    writer.check_accounts(get_timestamp_us(PRUNED_HEIGHT + 2)..u64::MAX).unwrap();
    assert!(paths.iter().all(|path| path.exists()));
    get_archive(&writer).is_down.store(false, Relaxed);
    writer.finish_all_work();
    writer.check_accounts(ALL_TIMES).unwrap();
}

#[test]
fn new_node_indexes_archived_blocks_only_as_far_as_queries_need() {
    let node = Fixture::new(Some(MemoryArchive::default()));
    node.log.head_height.set(BLOCK_COUNT);
    node.log.pruned_height.set(PRUNED_HEIGHT);
    node.finish_all_work();
    node.index.read_page(&node.log, &HistoryQuery::new(FEE_ACCOUNT, HistoryOrder::Descending, 20)).unwrap();
    assert_eq!(get_archive(&node).read_entry_count.load(Relaxed), 0);
    assert!(matches!(node.check_balance(FEE_ACCOUNT, 400), Err(HistoryError::NotIndexed { .. })));
    node.finish_all_work();
    node.check_balance(FEE_ACCOUNT, 400).unwrap();
    let positions = node.log.get_positions(1..401);
    assert_eq!(node.index.list_gaps(positions.clone()), [positions]);
}

#[test]
fn many_archived_runs_give_the_same_pages_and_balances() {
    let mut node = Fixture::new(Some(MemoryArchive { is_writer: true, ..Default::default() }));
    let config = HistoryConfig { whole_run_entries: 70, ..CONFIG };
    node.index = HistoryIndex::open(&node.log, node.directory.path(), config).unwrap();
    node.log.head_height.set(BLOCK_COUNT);
    node.index_all_entries();
    node.log.pruned_height.set(PRUNED_HEIGHT);
    node.finish_all_work();
    assert!(node.list_files(".archived").len() > 90);
    for (account, order) in [NEW_ACCOUNT, u64::MAX].into_iter().zip(ORDERS) {
        node.check_history(HistoryQuery::new(account, order, 30)).unwrap();
        node.check_balance(account, 10).unwrap();
    }
}
