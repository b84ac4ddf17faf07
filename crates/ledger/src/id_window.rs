//! The ids that have an outcome and could still enter a block, in buckets by each id's own time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};

use attestlog_types::key_lookup::is_keyed_attempt;
use attestlog_types::protocol_version::UNUSED_IDS_VERSION;
use attestlog_types::{Genesis, Operation, ResultCode, TransferId};

use crate::error::ChecksumError;
use crate::id_bucket::{BUCKET_TIME_BITS, BucketKey, IdBucket, PagePool};
use crate::keyed_hash::KeyedHasher;
use crate::{ExecutionPath, LoggedOutcome};

/// A new bucket is sized like the fullest of this many preceding ones, so under steady load it never grows.
const SIZING_BUCKET_COUNT: u64 = 3;

fn get_bucket_number(id: &TransferId) -> u64 {
    id.get_time_ms() >> BUCKET_TIME_BITS
}

fn compute_key(id: &TransferId, hasher: &KeyedHasher) -> BucketKey {
    BucketKey::from_uuid(u128::from_be_bytes(*id.as_bytes()), hasher)
}

/// Decides which operations of one block are `out_of_window`.
pub struct AdmittedTimes {
    times_ms: RangeInclusive<u64>,
    protocol_version: u16,
}

impl AdmittedTimes {
    pub(crate) fn new(genesis: &Genesis, protocol_version: u16, timestamp_us: u64) -> Self {
        Self { times_ms: genesis.get_admitted_id_times(timestamp_us), protocol_version }
    }

    /// Returns the id of each of `operations`, which are whole groups, or `None` if it is `out_of_window`.
    pub fn iter_admitted_ids(self, operations: &[Operation]) -> impl Iterator<Item = Option<TransferId>> {
        operations.split_inclusive(|operation| !operation.linked).flat_map(move |group| {
            let (is_expired, times_ms) = (self.is_group_expired(group), self.times_ms.clone());
            group
                .iter()
                .map(move |it| (!is_expired && times_ms.contains(&it.id.get_time_ms())).then_some(it.id))
        })
    }

    /// The request of a keyed group goes on under replacement ids, and keeps those that are still valid.
    fn is_group_expired(&self, group: &[Operation]) -> bool {
        is_keyed_attempt(&group[0])
            && self.protocol_version >= UNUSED_IDS_VERSION
            && self.has_expired_id(group)
    }

    fn has_expired_id(&self, operations: &[Operation]) -> bool {
        operations.iter().any(|operation| operation.id.get_time_ms() < *self.times_ms.start())
    }
}

pub(crate) struct IdWindow {
    hasher: KeyedHasher,
    buckets: BTreeMap<u64, IdBucket>,
    pool: PagePool,
    damage: DamageFlag,
}

/// Set permanently once an id has not matched its checksum. Answers since then are void.
#[derive(Default)]
struct DamageFlag(AtomicBool);

impl DamageFlag {
    /// Sets the flag if `result` is an error, and then returns the default.
    #[inline(always)]
    fn unwrap_checked<T: Default>(&self, result: Result<T, ChecksumError>) -> T {
        result.inspect_err(|_| self.0.store(true, Ordering::Relaxed)).unwrap_or_default()
    }
}

impl IdWindow {
    pub fn new(hasher: KeyedHasher) -> Self {
        Self { hasher, buckets: BTreeMap::new(), pool: PagePool::default(), damage: DamageFlag::default() }
    }

    pub fn is_damaged(&self) -> bool {
        self.damage.0.load(Ordering::Relaxed)
    }

    pub fn find_position(&self, id: &TransferId) -> Option<u64> {
        let bucket = self.buckets.get(&get_bucket_number(id))?;
        self.damage.unwrap_checked(bucket.find_position(compute_key(id, &self.hasher)))
    }

    pub fn prefetch_id(&self, id: &TransferId) {
        if let Some(bucket) = self.buckets.get(&get_bucket_number(id)) {
            bucket.prefetch_key(compute_key(id, &self.hasher));
        }
    }

    /// Appends `OutOfWindow`, `Duplicate` or, for an id that is now remembered, `Committed` to `results`.
    ///
    /// This can precede the rules, because an id is remembered whatever its outcome. `operations` are whole groups.
    pub fn admit_groups(
        &mut self,
        operations: &[Operation],
        mut position: u64,
        admitted: &AdmittedTimes,
        path: ExecutionPath,
        results: &mut Vec<ResultCode>,
    ) {
        if !admitted.has_expired_id(operations) {
            return self.admit_ids(operations, position, &admitted.times_ms, path, results);
        }
        for group in operations.split_inclusive(|operation| !operation.linked) {
            match admitted.is_group_expired(group) {
                true => results.extend(std::iter::repeat_n(ResultCode::OutOfWindow, group.len())),
                false => self.admit_ids(group, position, &admitted.times_ms, path, results),
            }
            position += group.len() as u64;
        }
    }

    fn admit_ids(
        &mut self,
        operations: &[Operation],
        first_position: u64,
        admitted_times: &RangeInclusive<u64>,
        path: ExecutionPath,
        results: &mut Vec<ResultCode>,
    ) {
        let hasher = self.hasher;
        let classify = |operation: &Operation| {
            admitted_times.contains(&operation.id.get_time_ms()).then(|| get_bucket_number(&operation.id))
        };
        let mut position = first_position;
        for run in operations.chunk_by(|left, right| classify(left) == classify(right)) {
            match classify(&run[0]) {
                None => results.extend(std::iter::repeat_n(ResultCode::OutOfWindow, run.len())),
                Some(bucket_number) => {
                    let (bucket, pool, damage) = self.reserve_bucket(bucket_number, run.len());
                    if path == ExecutionPath::Tuned {
                        run.iter()
                            .for_each(|operation| bucket.prefetch_key(compute_key(&operation.id, &hasher)));
                    }
                    results.extend(run.iter().zip(position..).map(|(operation, position)| {
                        let key = compute_key(&operation.id, &hasher);
                        let is_new = damage.unwrap_checked(bucket.insert(key, position, pool));
                        if is_new { ResultCode::Committed } else { ResultCode::Duplicate }
                    }));
                }
            }
            position += run.len() as u64;
        }
    }

    pub fn restore_outcomes(&mut self, outcomes: &[LoggedOutcome]) {
        const BATCH_SIZE: usize = 64;
        let hasher = self.hasher;
        let share_bucket = |left: &LoggedOutcome, right: &LoggedOutcome| {
            get_bucket_number(&left.0) == get_bucket_number(&right.0)
        };
        for run in outcomes.chunks(BATCH_SIZE).flat_map(|batch| batch.chunk_by(share_bucket)) {
            let (bucket, pool, damage) = self.reserve_bucket(get_bucket_number(&run[0].0), run.len());
            run.iter().for_each(|(id, _)| bucket.prefetch_key(compute_key(id, &hasher)));
            for (id, position) in run {
                damage.unwrap_checked(bucket.insert(compute_key(id, &hasher), *position, pool));
            }
        }
    }

    /// Forgets the ids at `position` and above. Rollback is rare, so it rebuilds buckets and needs no undo log.
    pub fn truncate(&mut self, position: u64) {
        for bucket in self.buckets.values_mut().filter(|bucket| bucket.get_max_position() >= position) {
            self.damage.unwrap_checked(bucket.truncate(position, &self.hasher));
        }
        // `release_before` would never reach the buckets of a block with a future timestamp.
        for (_, bucket) in self.buckets.extract_if(.., |_, bucket| bucket.len() == 0) {
            self.pool.recycle_bucket(bucket);
        }
    }

    /// Frees the buckets whose ids all have a time below `time_ms`.
    pub fn release_before(&mut self, time_ms: u64) {
        let first_retained = time_ms >> BUCKET_TIME_BITS;
        while let Some(entry) = self.buckets.first_entry().filter(|entry| *entry.key() < first_retained) {
            self.pool.recycle_bucket(entry.remove());
        }
    }

    /// Flips `bit` of the oldest entry of the bucket of `id`, and returns whether there is one.
    #[cfg(feature = "fault-injection")]
    pub fn corrupt_first_entry(&mut self, id: &TransferId, bit: u32) -> bool {
        self.buckets.get_mut(&get_bucket_number(id)).map(|bucket| bucket.corrupt_entry(0, bit)).is_some()
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.buckets.values().map(IdBucket::get_allocated_bytes).sum()
    }

    /// Returns the bucket, with capacity for `additional` more ids.
    fn reserve_bucket(
        &mut self,
        number: u64,
        additional: usize,
    ) -> (&mut IdBucket, &mut PagePool, &DamageFlag) {
        if !self.buckets.get(&number).is_some_and(|bucket| bucket.can_insert(additional)) {
            self.grow_bucket(number, additional);
        }
        (self.buckets.get_mut(&number).expect("grow_bucket creates the bucket"), &mut self.pool, &self.damage)
    }

    #[cold]
    fn grow_bucket(&mut self, number: u64, additional: usize) {
        let preceding = self.buckets.range(number.saturating_sub(SIZING_BUCKET_COUNT)..number);
        let predicted_len = preceding.map(|(_, bucket)| bucket.len()).max().unwrap_or(0);
        let bucket = self.buckets.entry(number).or_default();
        let expected_len = predicted_len.max((bucket.len() + additional) * 3 / 2);
        self.damage.unwrap_checked(bucket.resize_index(expected_len, &self.hasher));
    }
}
