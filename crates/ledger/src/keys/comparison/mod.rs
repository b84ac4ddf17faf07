//! Compares designs of the key filter: `cargo test --release -p attestlog-ledger --lib comparison -- --ignored --nocapture`.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, clippy::float_arithmetic)]

mod generations;
mod two_choice;

use std::ops::Range;
use std::time::Instant;

use attestlog_types::tables::KeyFingerprint;
use generations::{FuseFilters, Generations, InterleavedFilters};

use super::PAGE_KEYS;
use super::filter::KeyFilter;
use crate::keyed_hash::KeyedHasher;

const KEY_COUNT: u64 = 3 << 26;
const BATCH_SIZE: u64 = 64;

trait Candidate {
    fn prefetch_first(&self, keys: &[KeyFingerprint]);
    fn prefetch_second(&self, keys: &[KeyFingerprint]);
    fn needs_read(&self, key: &KeyFingerprint, key_count: u64) -> bool;
    fn add_key(&mut self, key: &KeyFingerprint, number: u64);
    fn count_bytes(&self) -> usize;
}

fn get_pages(last_key: u64) -> Range<u64> {
    0..last_key / PAGE_KEYS + 1
}

impl Candidate for KeyFilter {
    fn prefetch_first(&self, keys: &[KeyFingerprint]) {
        self.prefetch_tags(keys.iter().copied());
    }

    fn prefetch_second(&self, keys: &[KeyFingerprint]) {
        std::hint::black_box(keys.iter().filter(|key| self.prefetch_insertion(self.hash_key(key))).count());
    }

    fn needs_read(&self, key: &KeyFingerprint, key_count: u64) -> bool {
        let hash = self.hash_key(key);
        self.may_contain(hash) && !self.find_pages(hash, &get_pages(key_count)).unwrap().is_empty()
    }

    fn add_key(&mut self, key: &KeyFingerprint, number: u64) {
        self.insert_hash(self.hash_key(key), number / PAGE_KEYS, &get_pages(number));
    }

    fn count_bytes(&self) -> usize {
        self.get_allocated_bytes()
    }
}

impl Candidate for two_choice::KeyFilter {
    fn prefetch_first(&self, keys: &[KeyFingerprint]) {
        self.prefetch_keys(keys.iter().copied());
    }

    fn prefetch_second(&self, keys: &[KeyFingerprint]) {
        std::hint::black_box(keys.iter().filter(|key| self.may_contain(key)).count());
    }

    fn needs_read(&self, key: &KeyFingerprint, key_count: u64) -> bool {
        self.may_contain(key) && !self.find_pages(key, &get_pages(key_count)).is_empty()
    }

    fn add_key(&mut self, key: &KeyFingerprint, number: u64) {
        self.insert_key(key, number / PAGE_KEYS, &get_pages(number));
    }

    fn count_bytes(&self) -> usize {
        self.get_allocated_bytes()
    }
}

fn list_keys(first: u64) -> [KeyFingerprint; BATCH_SIZE as usize] {
    std::array::from_fn(|index| zerocopy::transmute!([(first + index as u64) as u32, 3, 7]))
}

/// Times the second half of the insertions, and then counts the reads for absent keys.
fn measure_candidate(name: &str, mut filter: impl Candidate) {
    let (mut start, mut read_count) = (Instant::now(), 0);
    for first in (0..KEY_COUNT).step_by(BATCH_SIZE as usize) {
        if first == KEY_COUNT / 2 {
            (start, read_count) = (Instant::now(), 0);
        }
        let keys = list_keys(first);
        filter.prefetch_first(&list_keys(first + BATCH_SIZE));
        filter.prefetch_second(&keys);
        for (number, key) in (first..).zip(&keys) {
            read_count += u64::from(filter.needs_read(key, number));
            filter.add_key(key, number);
        }
    }
    let nanoseconds = start.elapsed().as_nanos() / u128::from(KEY_COUNT / 2);
    assert!(
        (0..KEY_COUNT).step_by(100_003).all(|number| filter.needs_read(&list_keys(number)[0], KEY_COUNT))
    );
    let bytes = filter.count_bytes() as f64 / KEY_COUNT as f64;
    println!(
        "{name}: {nanoseconds} ns and {bytes:.1} bytes a key, a read for 1 in {}",
        KEY_COUNT / 2 / read_count.max(1)
    );
}

#[test]
#[ignore = "a measurement"]
fn compare_filters() {
    let hasher = KeyedHasher::new([1; 4]);
    let selection = std::env::var("CANDIDATES").unwrap_or("abcde".into());
    let generation_keys = |count: usize| KEY_COUNT as usize / count;
    for candidate in selection.chars() {
        match candidate {
            'a' => measure_candidate("two choices", two_choice::KeyFilter::new(hasher)),
            'b' => measure_candidate("linear probing", KeyFilter::new(hasher)),
            'c' => measure_candidate(
                "8 generations",
                Generations::new(FuseFilters::default(), generation_keys(8)),
            ),
            'd' => measure_candidate(
                "32 generations",
                Generations::new(FuseFilters::default(), generation_keys(32)),
            ),
            _ => measure_candidate(
                "32 interleaved generations",
                Generations::new(InterleavedFilters::new(generation_keys(32)), generation_keys(32)),
            ),
        }
    }
}
