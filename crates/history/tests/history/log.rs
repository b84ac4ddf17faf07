//! A generated log with its own record of every balance, and an archive in memory.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use attestlog_history::{FinalLog, HistoryError, LostRange, Result, RunArchive, RunId};
use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster};
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{
    Account, AccountKind, Currency, Effect, Entry, Hash, Header, Operation, OperationKind, ResultCode,
    TransferId,
};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const BLOCK_COUNT: u64 = 600;
pub const FEE_ACCOUNT: u64 = 0;
/// Opened at `OPENING_HEIGHT`, and named by rejected transfers before.
pub const NEW_ACCOUNT: u64 = 77 << 56;
pub const OPENING_HEIGHT: u64 = 200;
pub const MISSING_ACCOUNT: u64 = 12345;
const INITIAL_BALANCE: i128 = 1000;

pub fn get_timestamp_us(height: u64) -> u64 {
    GENESIS_TIMESTAMP_US + 1000 * height
}

pub fn create_reference(number: u8) -> [u8; 16] {
    *format!("INV-{number:012}").as_bytes().first_chunk().unwrap()
}

#[derive(Default)]
pub struct MemoryArchive {
    pub runs: Mutex<BTreeMap<String, Vec<u8>>>,
    pub is_writer: bool,
    pub is_down: AtomicBool,
    pub read_entry_count: AtomicU64,
}

pub struct MemoryLog {
    /// From the genesis.
    pub headers: Vec<Header>,
    entries: Vec<LoggedEntry>,
    /// For each account, the entries that name it with its balance after each.
    pub histories: BTreeMap<u64, Vec<(LoggedEntry, i128)>>,
    pub head_height: Cell<u64>,
    pub pruned_height: Cell<u64>,
    pub missing_heights: RefCell<Range<u64>>,
    pub is_missing_lost: Cell<bool>,
    pub archive: Option<MemoryArchive>,
}

/// Returns an entry between `debit` and `credit`, and the amount that it moves.
fn draw_entry(random: &mut SmallRng, height: u64, debit: u64, credit: u64) -> (Entry, u64) {
    let amount = u64::MAX >> random.random_range(8..64);
    let (moved, id) = (random.random_range(0..=amount), TransferId::new(height, random.random()));
    let transfer = Operation::new_transfer(id, debit, credit, amount);
    let resolve_hold = |kind, moved| {
        let effect = Effect::HoldResolved { debit, credit, moved, released: amount - moved };
        (Operation { kind, debit: 0, credit: 0, ..transfer }, ResultCode::Committed, Some(effect), moved)
    };
    let is_valid = debit != credit && (height > OPENING_HEIGHT || ![debit, credit].contains(&NEW_ACCOUNT));
    let (operation, result, effect, moved) = match if is_valid { random.random_range(0..12) } else { 0 } {
        0 => (transfer, ResultCode::InsufficientFunds, None, 0),
        1 => (transfer, ResultCode::Duplicate, None, 0),
        2 => (transfer, ResultCode::DuplicateKey, Some(Effect::DuplicateKey { first_position: 1 }), 0),
        3 => (Operation { kind: OperationKind::Hold, ..transfer }, ResultCode::Committed, None, 0),
        4 => resolve_hold(OperationKind::Capture, moved),
        5 => resolve_hold(OperationKind::Void, 0),
        6 => (transfer, ResultCode::Committed, Some(Effect::Moved { amount: moved }), moved),
        _ => (transfer, ResultCode::Committed, None, amount),
    };
    let operation = Operation { reference: create_reference(random.random_range(0..200)), ..operation };
    (Entry { operation, signer: 0, result, effect }, moved)
}

impl MemoryLog {
    pub fn generate(seed: u64, archive: Option<MemoryArchive>) -> Self {
        Self::generate_with_block_size(seed, archive, 40)
    }

    pub fn generate_with_block_size(
        seed: u64,
        archive: Option<MemoryArchive>,
        max_block_entries: u32,
    ) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut log = Self {
            headers: vec![*TestCluster::new(&[1], 1, 1).genesis.get_header()],
            entries: Vec::new(),
            histories: BTreeMap::new(),
            head_height: 0.into(),
            pruned_height: 0.into(),
            missing_heights: (0..0).into(),
            is_missing_lost: false.into(),
            archive,
        };
        for height in 1..=BLOCK_COUNT {
            let first_position = log.entries.len() as u64;
            for _ in 0..if random.random_ratio(1, 4) { 0 } else { random.random_range(1..max_block_entries) }
            {
                let [debit, credit] =
                    [(); 2].map(|()| random.random_range(1..=256u64).saturating_mul(1 << 56));
                let credit = if random.random_ratio(1, 3) { FEE_ACCOUNT } else { credit };
                let (entry, moved) = draw_entry(&mut random, height, debit, credit);
                log.add_entry(height, entry, [(debit, -i128::from(moved)), (credit, moved.into())].into());
            }
            if height == OPENING_HEIGHT {
                let transfer = Operation::new_transfer(TransferId::new(height, 1), NEW_ACCOUNT, 0, 0);
                let operation = Operation { kind: OperationKind::OpenAccount, ..transfer };
                let entry = Entry { operation, signer: 0, result: ResultCode::Committed, effect: None };
                log.add_entry(height, entry, [(NEW_ACCOUNT, 0)].into());
            }
            log.headers.push(Header {
                height,
                timestamp_us: get_timestamp_us(height),
                first_position,
                entry_count: (log.entries.len() as u64 - first_position) as u32,
                body_hash: Hash(random.random()),
                ..log.headers[0]
            });
        }
        log
    }

    fn add_entry(&mut self, height: u64, entry: Entry, changes: BTreeMap<u64, i128>) {
        let logged = LoggedEntry {
            position: self.entries.len() as u64,
            height,
            timestamp_us: get_timestamp_us(height),
            entry,
        };
        self.entries.push(logged);
        for (account, change) in changes {
            let balance = self.get_balance(account, height).unwrap_or(0) + change;
            self.histories.entry(account).or_default().push((logged, balance));
        }
    }

    pub fn get_balance(&self, account: u64, height: u64) -> Option<i128> {
        let mut history = self.histories.get(&account).into_iter().flatten();
        let balance = history.rfind(|(logged, _)| logged.height <= height).map(|(_, balance)| *balance);
        match account {
            MISSING_ACCOUNT => None,
            NEW_ACCOUNT => balance.filter(|_| height >= OPENING_HEIGHT),
            _ => balance.or(Some(INITIAL_BALANCE)),
        }
    }

    pub fn get_positions(&self, heights: Range<u64>) -> Range<u64> {
        let [start, end] =
            [heights.start, heights.end].map(|it| self.headers[it.max(1) as usize - 1].get_end_position());
        start..end
    }

    fn check_height(&self, height: u64) -> Result<()> {
        let is_pruned = (1..=self.pruned_height.get()).contains(&height);
        if let Some(archive) = self.archive.as_ref().filter(|_| is_pruned) {
            archive.read_entry_count.fetch_add(1, Relaxed);
            return archive.check_availability();
        }
        let timestamp_us = get_timestamp_us(height);
        match self
            .list_lost_ranges()?
            .iter()
            .find(|it| (it.times_us.start + 1..it.times_us.end).contains(&timestamp_us))
        {
            Some(lost) => Err(lost.into()),
            None if self.missing_heights.borrow().contains(&height) => {
                Err(HistoryError::Log("not backfilled".into()))
            }
            None => Ok(()),
        }
    }
}

impl FinalLog for MemoryLog {
    fn get_head(&self) -> Header {
        self.headers[self.head_height.get() as usize]
    }

    fn read_account(&self, id: u64) -> Result<(Header, Option<Account>)> {
        let balance = self.get_balance(id, self.head_height.get());
        Ok((
            self.get_head(),
            balance.map(|balance| Account::new(id, Currency::TEST, AccountKind::Issuer, balance)),
        ))
    }

    fn list_held_ranges(&self) -> Vec<Range<u64>> {
        let (first_height, missing) = (self.pruned_height.get() + 1, self.missing_heights.borrow().clone());
        let heights =
            [first_height..missing.start, missing.end.max(first_height)..self.head_height.get() + 1];
        heights.into_iter().map(|heights| self.get_positions(heights)).filter(|it| !it.is_empty()).collect()
    }

    fn list_lost_ranges(&self) -> Result<Vec<LostRange>> {
        let discarded = self.archive.is_none().then(|| 1..self.pruned_height.get() + 1);
        let lost = self.is_missing_lost.get().then(|| self.missing_heights.borrow().clone());
        let create_range = |heights: Range<u64>| LostRange {
            times_us: get_timestamp_us(heights.start - 1)..get_timestamp_us(heights.end),
            positions: self.get_positions(heights),
        };
        Ok(discarded
            .into_iter()
            .chain(lost)
            .filter(|heights| !heights.is_empty())
            .map(create_range)
            .collect())
    }

    fn get_pruned_position(&self) -> u64 {
        self.headers[self.pruned_height.get() as usize].get_end_position()
    }

    fn visit_entries(&self, positions: Range<u64>, visit: &mut dyn FnMut(u64, &Entry)) -> Result<()> {
        self.read_entries(&Vec::from_iter(positions))?
            .iter()
            .for_each(|logged| visit(logged.position, &logged.entry));
        Ok(())
    }

    fn read_entries(&self, positions: &[u64]) -> Result<Vec<LoggedEntry>> {
        assert!(positions.is_sorted() && positions.iter().all(|it| *it < self.get_head().get_end_position()));
        let entries = positions.iter().map(|position| self.entries[*position as usize]);
        entries.map(|logged| self.check_height(logged.height).map(|()| logged)).collect()
    }

    fn read_header_at(&self, position: u64) -> Result<Header> {
        Ok(self.headers[self.read_entries(&[position])?[0].height as usize])
    }

    fn find_header_by_time(&self, time_us: u64) -> Result<Option<Header>> {
        let header = self.headers.iter().rfind(|header| header.timestamp_us <= time_us);
        header.map(|header| self.check_height(header.height).map(|()| *header)).transpose()
    }

    fn get_archive(&self) -> Option<&dyn RunArchive> {
        Some(self.archive.as_ref()?)
    }
}

impl MemoryArchive {
    fn check_availability(&self) -> Result<()> {
        (!self.is_down.load(Relaxed))
            .then_some(())
            .ok_or_else(|| HistoryError::Log("the archive is down".into()))
    }
}

impl RunArchive for MemoryArchive {
    fn read_run(
        &self,
        id: &RunId,
        bytes: Range<u64>,
        is_valid: &dyn Fn(&[u8]) -> bool,
    ) -> Result<Option<Vec<u8>>> {
        self.check_availability()?;
        let runs = self.runs.lock();
        let bytes =
            runs.get(&id.format_name()).and_then(|run| run.get(bytes.start as usize..bytes.end as usize));
        Ok(bytes.filter(|bytes| is_valid(bytes)).map(<[u8]>::to_vec))
    }

    fn write_run(&self, id: &RunId, read: &dyn Fn(Range<u64>) -> Result<Vec<u8>>) -> Result<()> {
        self.check_availability()?;
        if self.is_writer {
            self.runs.lock().insert(id.format_name(), read(0..id.get_length())?);
        }
        Ok(())
    }

    fn read_back_run(&self, id: &RunId, read: &dyn Fn(Range<u64>) -> Result<Vec<u8>>) -> Result<bool> {
        self.write_run(id, read)?;
        Ok(self.runs.lock().get(&id.format_name()) == Some(&read(0..id.get_length())?))
    }
}
