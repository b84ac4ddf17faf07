use attestlog_types::manifest::RUN_KEYS;

use super::shard::{Layout, OverflowList, ShardWriter};
use super::*;
use crate::keys::RUN_PAGES;

fn create_filter() -> KeyFilter {
    KeyFilter::new(KeyedHasher::new([1; 4]))
}

fn hash_number(number: u64) -> FilterHash {
    create_filter().hash_key(&zerocopy::transmute!([number as u32, (number >> 32) as u32, 7]))
}

/// Like `KeyQueue::find_key`, it reads the words only if the tags may match.
fn look_up(filter: &KeyFilter, hash: FilterHash, live_pages: &Range<u64>) -> Result<Vec<u64>, ChecksumError> {
    if filter.may_contain(hash) { filter.find_pages(hash, live_pages) } else { Ok(Vec::new()) }
}

fn contains_keys(filter: &KeyFilter, mut keys: Range<u64>) -> bool {
    let live_pages = keys.start / PAGE_KEYS..keys.end.div_ceil(PAGE_KEYS);
    keys.all(|key| look_up(filter, hash_number(key), &live_pages).unwrap().contains(&(key / PAGE_KEYS)))
}

#[test]
fn live_keys_are_found_across_the_wrap_of_page_numbers_and_released_ones_free_their_cells() {
    const LIVE_KEY_COUNT: u64 = 1 << 21;
    let (mut filter, end_key) = (create_filter(), (PAGE_KEYS << 32) + LIVE_KEY_COUNT / 2);
    let first_key = end_key - 4 * LIVE_KEY_COUNT;
    let get_live_pages = |key: u64| first_key.max(key - LIVE_KEY_COUNT) / PAGE_KEYS..key / PAGE_KEYS + 1;
    for key in first_key..end_key {
        filter.insert_hash(hash_number(key), key / PAGE_KEYS, &get_live_pages(key));
    }
    assert!(contains_keys(&filter, end_key - LIVE_KEY_COUNT..end_key) && !filter.is_damaged());
    let is_found =
        |key: &u64| !look_up(&filter, hash_number(*key), &get_live_pages(end_key)).unwrap().is_empty();
    let false_positive_count = (0..LIVE_KEY_COUNT).filter(is_found).count();
    assert!(false_positive_count < 3, "{false_positive_count} false positives");
    let byte_count = filter.get_allocated_bytes();
    assert!(byte_count < 11 * LIVE_KEY_COUNT as usize, "{byte_count} bytes");
}

#[test]
fn shard_keeps_every_hash_and_page_while_it_grows_to_the_largest_size() {
    let (mut buckets, mut overflow) = (Vec::new(), OverflowList::default());
    // The hashes at the ends wrap around the shard, and 600 copies fill every bucket that their hash may use.
    let mut hashes = [[0; 600], [u32::MAX; 600], [1 << 31; 600]].concat();
    for bucket_count in [1, 3, 16, 17, 31, 32, 100, 1023, 1024, 9000, 22_400] {
        let layout = Layout::new(bucket_count);
        let mut new_buckets = vec![zerocopy::FromZeros::new_zeroed(); bucket_count];
        let old_overflow = std::mem::take(&mut overflow);
        let mut writer = ShardWriter { layout, buckets: &mut new_buckets, overflow: &mut overflow };
        // As many pages as the keys of all shards fill.
        let get_page = |index: usize| (1 << 32) - 1000 + index.saturating_sub(1700) as u64 * 64;
        let old_count = if buckets.is_empty() { 0 } else { hashes.len() };
        if old_count > 0 {
            let live_pages = get_page(0)..get_page(old_count);
            assert_eq!(writer.copy_live_cells((&buckets, &old_overflow), &live_pages), Ok(old_count));
        }
        hashes
            .extend((hashes.len()..bucket_count * 25).map(|index| hash_number(index as u64).get_low_bits()));
        (old_count..hashes.len()).for_each(|index| writer.insert_cell(hashes[index], get_page(index)));
        buckets = new_buckets;
        let live_pages = get_page(0)..get_page(hashes.len());
        for (index, hash) in hashes.iter().enumerate().step_by(7) {
            let pages = layout.find_pages((&buckets, &overflow), *hash, &live_pages).unwrap();
            assert!(
                layout.may_contain(&buckets, *hash) && pages.contains(&get_page(index)),
                "key {index} with {bucket_count} buckets"
            );
        }
    }
}

#[test]
fn runs_that_were_inserted_in_parallel_stay_when_the_filter_is_sized_for_more() {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
    let list_runs = |runs: Range<u64>| {
        Vec::from_iter(
            runs.map(|run| (run, (run * RUN_KEYS..(run + 1) * RUN_KEYS).map(hash_number).collect())),
        )
    };
    let (mut filter, old_pages, new_pages) =
        (create_filter(), 0..20 * RUN_PAGES, 5 * RUN_PAGES..60 * RUN_PAGES);
    filter.reserve_pages(&(0..0), &old_pages, 20 * RUN_KEYS as usize);
    filter.insert_runs(&list_runs(0..20), Some(&pool));
    filter.reserve_pages(&old_pages, &new_pages, 40 * RUN_KEYS as usize);
    filter.insert_runs(&list_runs(20..60), Some(&pool));
    assert!(contains_keys(&filter, 5 * RUN_KEYS..60 * RUN_KEYS));
    assert_eq!(look_up(&filter, hash_number(0), &(0..60 * RUN_PAGES)), Ok(Vec::new()));
}

#[test]
fn each_flipped_bit_is_reported_by_the_lookup_of_its_key_and_by_the_sweep() {
    let (mut filter, hash, live_pages) = (create_filter(), hash_number(1), 0..32);
    // The bucket takes 30 copies, and the overflow list the others.
    live_pages.clone().for_each(|page| filter.insert_hash(hash, page, &live_pages));
    let bucket_bit_count = 8 * size_of::<Bucket>();
    let flip_bit = |filter: &mut KeyFilter, bit: usize| match bit.checked_sub(bucket_bit_count) {
        None => filter.corrupt_home(hash, bit),
        Some(bit) => {
            let overflow = &mut filter.table.as_mut().unwrap().overflow_lists[hash.get_shard()];
            overflow.get_cells_mut()[bit / 64] ^= 1 << (bit % 64);
        }
    };
    for bit in 0..bucket_bit_count + 2 * 64 {
        assert_eq!(look_up(&filter, hash, &live_pages), Ok(live_pages.clone().collect()));
        flip_bit(&mut filter, bit);
        assert_eq!(look_up(&filter, hash, &live_pages), Err(ChecksumError), "bit {bit}");
        flip_bit(&mut filter, bit);
    }
    flip_bit(&mut filter, 0);
    filter.reserve_pages(&live_pages, &live_pages, 1 << 20);
    assert!(filter.is_damaged());
}

#[test]
fn key_with_a_flipped_tag_does_not_count_as_absent_after_later_insertions() {
    let (mut filter, hash) = (create_filter(), hash_number(1));
    filter.insert_hash(hash, 0, &(0..1));
    filter.corrupt_home(hash, 0);
    filter.insert_hash(FilterHash(hash.0 ^ 1 << 25), 0, &(0..1));
    assert_eq!(look_up(&filter, hash, &(0..1)), Err(ChecksumError));
}
