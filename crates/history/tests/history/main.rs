//! Compares the index with an independent record of the log, across restarts, gaps, retention, archives and damage.

mod archives;
mod fixture;
mod log;

use std::fs;

use attestlog_history::{FinalLog, HistoryConfig, HistoryError, HistoryIndex};
use attestlog_types::history::{HistoryOrder, HistoryQuery};
use fixture::*;
use log::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

fn draw_query(random: &mut SmallRng, log: &MemoryLog) -> HistoryQuery {
    let (account, order) = (*ACCOUNTS.choose(random).unwrap(), *ORDERS.choose(random).unwrap());
    let mut query = HistoryQuery::new(account, order, random.random_range(1..30));
    if random.random_ratio(3, 4) {
        let times_us = get_timestamp_us(0) - 1..get_timestamp_us(log.head_height.get() + 3);
        let [start, end] = [(); 2].map(|()| random.random_range(times_us.clone()) / 500 * 500);
        query = query.with_times(start.min(end)..start.max(end));
    }
    if random.random_ratio(1, 4) {
        query.from_position = random.random_range(0..log.get_head().get_end_position() + 3);
    }
    query.reference = random.random_ratio(1, 4).then(|| create_reference(random.random_range(0..200)));
    query
}

#[test]
fn every_page_and_balance_is_right_or_not_indexed_at_every_step() {
    for seed in 0..8 {
        let archive = (seed % 2 == 1).then(|| MemoryArchive { is_writer: true, ..Default::default() });
        let (mut fixture, mut random) = (Fixture::new(archive), SmallRng::seed_from_u64(seed));
        let (mut height, mut success_count) = (1, 0);
        while height < BLOCK_COUNT {
            let Fixture { log, index, .. } = &fixture;
            match random.random_range(0..60) {
                0 => fixture.reopen_index(),
                1 if log.archive.is_some() => {
                    log.pruned_height.update(|pruned| random.random_range(pruned..height))
                }
                1..16 => height = BLOCK_COUNT.min(height + random.random_range(1..8)),
                16..44 => drop(index.index_entries(log).unwrap()),
                44..52 => drop(index.maintain_runs(log).unwrap()),
                _ => drop(index.follow_archive(log).unwrap()),
            }
            fixture.log.head_height.set(height);
            let query = draw_query(&mut random, &fixture.log);
            for result in [
                fixture.check_history(query),
                fixture.check_balance(query.account, random.random_range(0..height)),
            ] {
                match result {
                    Ok(()) => success_count += 1,
                    Err(error) => {
                        assert!(matches!(error, HistoryError::NotIndexed { .. }), "seed {seed}: {error}")
                    }
                }
            }
        }
        assert!(success_count > 500, "seed {seed}: {success_count} successful reads");
        // A query makes the node index archived blocks below its runs.
        let _ = fixture.check_balance(FEE_ACCOUNT, 0);
        fixture.finish_all_work();
        assert_eq!(fixture.index.list_gaps(100..fixture.log.get_head().get_end_position()), []);
        fixture.check_accounts(ALL_TIMES).unwrap();
    }
}

#[test]
fn balance_needs_a_final_time_and_an_opened_account() {
    let fixture = Fixture::new_indexed(None);
    for height in [0, OPENING_HEIGHT - 1, OPENING_HEIGHT, BLOCK_COUNT - 1] {
        ACCOUNTS.iter().for_each(|account| fixture.check_balance(*account, height).unwrap());
    }
    let read_balance = |time_us| fixture.index.read_balance(&fixture.log, FEE_ACCOUNT, time_us);
    assert!(matches!(read_balance(get_timestamp_us(0) - 1), Err(HistoryError::BeforeGenesis)));
    assert!(matches!(read_balance(get_timestamp_us(BLOCK_COUNT)), Err(HistoryError::NotFinal { .. })));
}

#[test]
fn runs_of_a_replaced_log_are_rebuilt() {
    for restored_height in [20, BLOCK_COUNT] {
        let mut fixture = Fixture::new_indexed(None);
        fixture.merge_all_runs();
        fixture.log = MemoryLog::generate(2, None);
        fixture.log.head_height.set(restored_height);
        fixture.reopen_index();
        fixture.log.head_height.set(BLOCK_COUNT);
        fixture.index_all_entries();
        fixture.check_accounts(ALL_TIMES).unwrap();
    }
}

#[test]
fn a_short_lag_is_read_from_the_log_and_a_long_one_fails() {
    let fixture = Fixture::new(None);
    let height =
        fixture.log.headers.partition_point(|it| it.get_end_position() <= CONFIG.max_scanned_entries) as u64;
    fixture.log.head_height.set(height - 1);
    fixture.check_accounts(ALL_TIMES).unwrap();
    fixture.log.head_height.set(height);
    let result = fixture.check_accounts(ALL_TIMES);
    assert!(matches!(result, Err(HistoryError::NotIndexed { first_position: 0, .. })), "{result:?}");
}

#[test]
fn a_gap_fails_the_earlier_periods_until_its_backfill() {
    let fixture = Fixture::new(None);
    fixture.log.head_height.set(100);
    fixture.index_all_entries();
    fixture.log.head_height.set(500);
    for gap_end in [400, 250, 103] {
        fixture.log.missing_heights.replace(101..gap_end);
        fixture.finish_all_work();
        let gaps = fixture.index.list_gaps(0..fixture.log.get_head().get_end_position());
        assert_eq!(gaps, [fixture.log.get_positions(101..gap_end)]);
        fixture.check_accounts(get_timestamp_us(gap_end) + 1..u64::MAX).unwrap();
        for times_us in [ALL_TIMES, 0..get_timestamp_us(100)] {
            let result = fixture.check_accounts(times_us);
            assert!(
                matches!(result, Err(HistoryError::NotIndexed { .. } | HistoryError::Log(_))),
                "{result:?}"
            );
        }
    }
    fixture.log.missing_heights.replace(0..0);
    fixture.index_all_entries();
    fixture.check_accounts(ALL_TIMES).unwrap();
}

#[test]
fn entries_before_a_lost_range_have_no_balances() {
    let fixture = Fixture::new(None);
    fixture.log.head_height.set(BLOCK_COUNT);
    fixture.log.missing_heights.replace(300..350);
    fixture.log.is_missing_lost.set(true);
    fixture.finish_all_work();
    let page = fixture
        .index
        .read_page(&fixture.log, &HistoryQuery::new(FEE_ACCOUNT, HistoryOrder::Ascending, 5))
        .unwrap();
    assert!(
        page.entries.iter().eq(fixture.log.histories[&FEE_ACCOUNT][..5].iter().map(|(logged, _)| logged))
    );
    assert_eq!(page.balances, None);
    assert!(matches!(fixture.check_balance(FEE_ACCOUNT, 100), Err(HistoryError::Pruned { .. })));
    fixture.check_accounts(get_timestamp_us(350) + 1..u64::MAX).unwrap();
}

#[test]
fn retention_without_an_archive_removes_runs_and_refuses_pruned_periods() {
    let fixture = Fixture::new_indexed(None);
    let oldest_path = fixture.list_files("").remove(0);
    fixture.log.pruned_height.set(300);
    fixture.merge_all_runs();
    assert!(!oldest_path.exists() && !fixture.index.index_entries(&fixture.log).unwrap());
    for order in ORDERS {
        let message =
            fixture.check_history(HistoryQuery::new(MISSING_ACCOUNT, order, 50)).unwrap_err().to_string();
        assert!(message.ends_with("history after 2027-01-01T00:00:00.301000Z"), "{message}");
    }
    fixture.check_accounts(get_timestamp_us(301) + 1..u64::MAX).unwrap();
}

#[test]
fn an_account_that_was_opened_after_the_pruned_period_needs_no_start() {
    let fixture = Fixture::new_indexed(None);
    let read_page =
        |order| fixture.index.read_page(&fixture.log, &HistoryQuery::new(NEW_ACCOUNT, order, 10_000));
    fixture.log.pruned_height.set(OPENING_HEIGHT - 1);
    fixture.finish_all_work();
    let mut expected = fixture.log.histories[&NEW_ACCOUNT].clone();
    expected.retain(|(logged, _)| logged.height >= OPENING_HEIGHT);
    for order in ORDERS {
        let page = read_page(order).unwrap();
        assert_eq!(page.next_position, None);
        assert_eq!(Vec::from_iter(page.entries.into_iter().zip(page.balances.unwrap())), expected);
        expected.reverse();
    }
    fixture.log.pruned_height.set(OPENING_HEIGHT);
    fixture.finish_all_work();
    for order in ORDERS {
        assert!(matches!(read_page(order), Err(HistoryError::Pruned { .. })));
    }
}

#[test]
fn a_page_may_have_one_bound_or_its_next_entry_in_the_pruned_period() {
    let fixture = Fixture::new(None);
    fixture.log.head_height.set(BLOCK_COUNT);
    fixture.log.pruned_height.set(300);
    fixture.finish_all_work();
    let retained =
        Vec::from_iter(fixture.log.histories[&u64::MAX].iter().filter(|(logged, _)| logged.height > 301));
    let (query, first) = (HistoryQuery::new(u64::MAX, HistoryOrder::Ascending, 1), retained[0].0);
    fixture
        .check_history(HistoryQuery {
            from_us: get_timestamp_us(100),
            from_position: first.position,
            ..query
        })
        .unwrap();
    fixture.check_history(HistoryQuery { from_us: first.timestamp_us, from_position: 1, ..query }).unwrap();
    let query = HistoryQuery::new(u64::MAX, HistoryOrder::Descending, retained.len() as u32);
    assert_eq!(
        fixture.index.read_page(&fixture.log, &query).unwrap().next_position,
        Some(first.position - 1)
    );
}

#[test]
fn a_merge_of_files_takes_no_run_that_the_indexing_thread_may_replace() {
    let fixture = Fixture::new(None);
    for height in 1..=BLOCK_COUNT {
        let (paths, positions) = (fixture.list_files(""), fixture.log.get_positions(height..height + 1));
        fixture.log.head_height.set(height);
        fixture.index_all_entries();
        let ends_whole_run =
            positions.start / CONFIG.whole_run_entries != positions.end / CONFIG.whole_run_entries;
        if fixture.list_files("") == paths && !ends_whole_run {
            assert!(!fixture.index.maintain_runs(&fixture.log).unwrap(), "height {height}");
        }
        fixture.merge_all_runs();
    }
    assert!(fixture.list_files("")[0].to_str().unwrap().contains("0000000000000000-0000000000002500-"));
}

#[test]
fn a_crash_during_a_merge_duplicates_nothing() {
    let mut fixture = Fixture::new_indexed(None);
    let inputs =
        Vec::from_iter(fixture.list_files("").into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    fixture.merge_all_runs();
    let outputs = fixture.list_files("");
    assert!(outputs.len() * 3 < inputs.len(), "{} runs became {}", inputs.len(), outputs.len());
    inputs.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    fs::write(fixture.directory.path().join(".tmpAb12Cd"), "an unfinished run").unwrap();

    fixture.reopen_index();
    assert_eq!(fixture.list_files(""), outputs);
    fixture.index_all_entries();
    fixture.check_accounts(ALL_TIMES).unwrap();
}

#[test]
fn damaged_runs_are_never_believed_and_are_rebuilt() {
    let damages: [fn(&mut Vec<u8>); 4] = [
        |bytes| bytes[20] ^= 1,
        |bytes| *bytes.last_mut().unwrap() ^= 1,
        |bytes| bytes.rotate_left(4096),
        |bytes| bytes.truncate(bytes.len() - 4096),
    ];
    for apply_damage in damages {
        let mut fixture = Fixture::new_indexed(None);
        fixture.merge_all_runs();
        let path = fixture.list_files("").remove(0);
        let mut bytes = fs::read(&path).unwrap();
        apply_damage(&mut bytes);
        fs::write(&path, bytes).unwrap();

        fixture.reopen_index();
        fixture.check_accounts(0..get_timestamp_us(20)).unwrap_err();
        fixture.finish_all_work();
        fixture.check_accounts(ALL_TIMES).unwrap();
    }
}

#[test]
fn a_merge_of_a_damaged_run_fails_and_the_run_is_rebuilt() {
    let fixture = Fixture::new_indexed(None);
    let path = fixture.list_files("").remove(1);
    fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    let result = std::iter::repeat_with(|| fixture.index.maintain_runs(&fixture.log))
        .find(|it| !matches!(it, Ok(true)));
    assert!(matches!(result, Some(Err(HistoryError::Damaged { .. }))), "{result:?}");
    fixture.finish_all_work();
    fixture.check_accounts(ALL_TIMES).unwrap();
}

#[test]
fn a_run_with_several_levels_of_directories_is_searched_in_both_orders() {
    let mut fixture = Fixture::new(None);
    fixture.log = MemoryLog::generate_with_block_size(3, None, 400);
    let config = HistoryConfig { max_step_entries: 20_000, whole_run_entries: 80_000, ..CONFIG };
    fixture.index = HistoryIndex::open(&fixture.log, fixture.directory.path(), config).unwrap();
    fixture.log.head_height.set(BLOCK_COUNT);
    fixture.finish_all_work();
    assert!(fixture.list_files("")[0].to_str().unwrap().contains("0000000000000000-0000000000080000-"));
    fixture.check_accounts(ALL_TIMES).unwrap();
    (1..=256).for_each(|rank: u64| fixture.check_balance(rank.saturating_mul(1 << 56), 2 * rank).unwrap());
}
