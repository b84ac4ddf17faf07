//! Sealed generations with static filters. The open generation is in a `KeyFilter`, with a list of its hashes.

use attestlog_types::tables::KeyFingerprint;
use xorf::{BinaryFuse16, Filter as _};

use super::Candidate;
use crate::keyed_hash::{KeyedHasher, scale_hash};
use crate::keys::PAGE_KEYS;
use crate::keys::filter::KeyFilter;
use crate::memory::{MappedArray, prefetch_all};

pub trait SealedGenerations {
    fn prefetch_hashes(&self, hashes: &[u64]);
    /// Returns whether a page must be read.
    fn contains_hash(&self, hash: u64) -> bool;
    /// `hashes` are in the order of their keys.
    fn seal_generation(&mut self, hashes: &[u64]);
    fn count_bytes(&self) -> usize;
}

pub struct Generations<S> {
    pub sealed: S,
    open: KeyFilter,
    hashes: Vec<u64>,
    generation_keys: usize,
}

fn hash_key(key: &KeyFingerprint) -> u64 {
    let [low, middle, high]: [u32; 3] = zerocopy::transmute!(*key);
    KeyedHasher::new([2; 4]).hash_words_wide(u64::from(low) | u64::from(middle) << 32, high.into())
}

impl<S> Generations<S> {
    pub fn new(sealed: S, generation_keys: usize) -> Self {
        let hashes = Vec::with_capacity(generation_keys);
        Self { sealed, open: Self::create_open_filter(generation_keys), hashes, generation_keys }
    }

    fn create_open_filter(key_count: usize) -> KeyFilter {
        let mut filter = KeyFilter::new(KeyedHasher::new([1; 4]));
        filter.reserve_pages(&(0..0), &(0..key_count as u64 / PAGE_KEYS), key_count);
        filter
    }
}

impl<S: SealedGenerations> Candidate for Generations<S> {
    fn prefetch_first(&self, keys: &[KeyFingerprint]) {
        self.open.prefetch_first(keys);
        self.sealed.prefetch_hashes(&Vec::from_iter(keys.iter().map(hash_key)));
    }

    fn prefetch_second(&self, keys: &[KeyFingerprint]) {
        self.open.prefetch_second(keys);
    }

    fn needs_read(&self, key: &KeyFingerprint, _: u64) -> bool {
        self.open.needs_read(key, self.hashes.len() as u64) | self.sealed.contains_hash(hash_key(key))
    }

    fn add_key(&mut self, key: &KeyFingerprint, _: u64) {
        self.open.add_key(key, self.hashes.len() as u64);
        self.hashes.push(hash_key(key));
        if self.hashes.len() == self.generation_keys {
            self.sealed.seal_generation(&self.hashes);
            self.hashes.clear();
            self.open = Self::create_open_filter(self.generation_keys);
        }
    }

    fn count_bytes(&self) -> usize {
        self.open.count_bytes() + self.sealed.count_bytes() + 8 * self.hashes.capacity()
    }
}

/// The library's filters: one for each generation, and one for each run, which are searched after a match.
#[derive(Default)]
pub struct FuseFilters(Vec<(BinaryFuse16, Vec<BinaryFuse16>)>);

impl SealedGenerations for FuseFilters {
    /// The library cannot prefetch, but the misses of a dense loop overlap.
    fn prefetch_hashes(&self, hashes: &[u64]) {
        for (filter, _) in &self.0 {
            std::hint::black_box(hashes.iter().filter(|hash| filter.contains(hash)).count());
        }
    }

    fn contains_hash(&self, hash: u64) -> bool {
        self.0
            .iter()
            .any(|(filter, runs)| filter.contains(&hash) && runs.iter().any(|run| run.contains(&hash)))
    }

    fn seal_generation(&mut self, hashes: &[u64]) {
        let build = |hashes: &[u64]| BinaryFuse16::try_from(hashes).unwrap();
        self.0.push((build(hashes), hashes.chunks(32_768).map(build).collect()));
    }

    fn count_bytes(&self) -> usize {
        self.0
            .iter()
            .map(|(filter, runs)| 2 * (filter.len() + runs.iter().map(|it| it.len()).sum::<usize>()))
            .sum()
    }
}

const SEGMENT_ROWS: usize = 1 << 14;
const LANE_COUNT: usize = 32;

/// Binary fuse filters with the same positions, each in one lane of 64-byte rows. A lookup reads three rows in all.
pub struct InterleavedFilters {
    rows: MappedArray<[u16; LANE_COUNT]>,
    /// By generation and row: a second function, to 8 more bits of the hash and the page in the generation.
    locations: Vec<Vec<[u8; 3]>>,
}

impl InterleavedFilters {
    pub fn new(generation_keys: usize) -> Self {
        let row_count = (generation_keys * 114 / 100).next_multiple_of(SEGMENT_ROWS);
        let mut rows = MappedArray::with_capacity(row_count).unwrap();
        rows.resize(row_count);
        Self { rows, locations: Vec::new() }
    }

    fn locate_rows(row_count: usize, hash: u64) -> [usize; 3] {
        let first = scale_hash((hash >> 32) as u32, row_count - 2 * SEGMENT_ROWS);
        [0, 1, 2].map(|index| {
            (first + index * SEGMENT_ROWS) ^ ((hash << 14 >> (14 * index)) as usize % SEGMENT_ROWS)
        })
    }

    fn compute_tags(hash: u64) -> (u16, u8) {
        let mixed = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((mixed >> 48) as u16, (mixed >> 40) as u8)
    }
}

fn xor_bytes(left: [u8; 3], right: [u8; 3]) -> [u8; 3] {
    std::array::from_fn(|index| left[index] ^ right[index])
}

impl SealedGenerations for InterleavedFilters {
    fn prefetch_hashes(&self, hashes: &[u64]) {
        let rows = Vec::from_iter(hashes.iter().map(|hash| Self::locate_rows(self.rows.len(), *hash)));
        prefetch_all(&self.rows, rows.as_flattened().iter().copied());
    }

    fn contains_hash(&self, hash: u64) -> bool {
        let (indexes, (tag, second_tag)) =
            (Self::locate_rows(self.rows.len(), hash), Self::compute_tags(hash));
        let [first, second, third] = indexes.map(|index| &self.rows[index]);
        let has_tag = |lane: usize| first[lane] ^ second[lane] ^ third[lane] == tag;
        let read_location =
            |rows: &[[u8; 3]]| indexes.map(|index| rows[index]).into_iter().fold([0; 3], xor_bytes);
        (0..LANE_COUNT).fold(false, |is_found, lane| is_found | has_tag(lane))
            && self
                .locations
                .iter()
                .enumerate()
                .any(|(lane, rows)| has_tag(lane) && read_location(rows)[0] == second_tag)
    }

    fn seal_generation(&mut self, hashes: &[u64]) {
        let row_count = self.rows.len();
        // A counting sort by the first row makes the peeling local.
        let mut starts = vec![0; 1025];
        hashes.iter().for_each(|hash| starts[1 + (hash >> 54) as usize] += 1);
        (0..1024).for_each(|index| starts[index + 1] += starts[index]);
        let mut keys = vec![(0, 0); hashes.len()];
        for (index, hash) in hashes.iter().enumerate() {
            keys[starts[(hash >> 54) as usize]] = (*hash, (index as u64 / PAGE_KEYS) as u16);
            starts[(hash >> 54) as usize] += 1;
        }
        // For each row: the number of its keys, and the XOR of their indexes.
        let mut degrees = vec![(0u32, 0u32); row_count];
        for (index, (hash, _)) in (0..).zip(&keys) {
            for row in Self::locate_rows(row_count, *hash) {
                degrees[row] = (degrees[row].0 + 1, degrees[row].1 ^ index);
            }
        }
        let mut ready = Vec::from_iter((0..row_count).filter(|row| degrees[*row].0 == 1));
        let mut order = Vec::with_capacity(keys.len());
        while let Some(row) = ready.pop() {
            let (1, index) = degrees[row] else { continue };
            order.push((index, row as u32));
            for row in Self::locate_rows(row_count, keys[index as usize].0) {
                degrees[row] = (degrees[row].0 - 1, degrees[row].1 ^ index);
                ready.extend((degrees[row].0 == 1).then_some(row));
            }
        }
        assert_eq!(
            order.len(),
            keys.len(),
            "the generations share their positions, so there is no second seed"
        );
        let (mut tags, mut locations) = (vec![0; row_count], vec![[0; 3]; row_count]);
        for (index, row) in order.into_iter().rev() {
            let (hash, page) = keys[index as usize];
            let (indexes, (tag, second_tag)) = (Self::locate_rows(row_count, hash), Self::compute_tags(hash));
            tags[row as usize] = indexes.into_iter().fold(tag, |tag, index| tag ^ tags[index]);
            let location = [second_tag, page as u8, (page >> 8) as u8];
            locations[row as usize] =
                indexes.map(|index| locations[index]).into_iter().fold(location, xor_bytes);
        }
        self.rows.iter_mut().zip(tags).for_each(|(row, tag)| row[self.locations.len()] = tag);
        self.locations.push(locations);
    }

    fn count_bytes(&self) -> usize {
        self.rows.len() * (2 * LANE_COUNT + 3 * self.locations.len())
    }
}
