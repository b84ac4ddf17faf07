//! Radix sort of a block's written slots.

const DIGIT_BITS: u32 = 10;
const DIGIT_COUNT: usize = 1 << DIGIT_BITS;
/// Below this length, clearing the histograms costs more than a comparison sort.
const MIN_RADIX_SORT_LENGTH: usize = 256;

/// Sorts `keys` by their upper 32 bits, which are below `slot_count`. The lower bits of `keys` must be ascending.
pub(crate) fn sort_by_slot(keys: &mut Vec<u64>, scratch: &mut Vec<u64>, slot_count: usize) {
    if keys.len() < MIN_RADIX_SORT_LENGTH {
        return keys.sort_unstable();
    }
    scratch.resize(keys.len(), 0);
    let slot_bits = slot_count.next_power_of_two().ilog2();
    for shift in (32..32 + slot_bits).step_by(DIGIT_BITS as usize) {
        let get_digit = |key: u64| (key >> shift) as usize % DIGIT_COUNT;
        let mut offsets = [0u32; DIGIT_COUNT];
        for &key in keys.iter() {
            offsets[get_digit(key)] += 1;
        }
        let mut total = 0;
        for offset in &mut offsets {
            total += std::mem::replace(offset, total);
        }
        for &key in keys.iter() {
            let offset = &mut offsets[get_digit(key)];
            scratch[*offset as usize] = key;
            *offset += 1;
        }
        std::mem::swap(keys, scratch);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_comparison_sort() {
        for (key_count, slot_count) in [(10, 11), (1000, 1009), (5000, 40_000_003)] {
            let mut keys: Vec<u64> =
                (0..key_count).map(|index| (index * 7_368_787 % slot_count) << 32 | index).collect();
            let mut expected = keys.clone();
            expected.sort_unstable();
            sort_by_slot(&mut keys, &mut Vec::new(), slot_count as usize);
            assert_eq!(keys, expected, "slot_count {slot_count}");
        }
    }
}
