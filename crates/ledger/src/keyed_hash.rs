//! The hash function of the in-memory tables. Its output decides only their layout, never a result.

/// Fractional digits of pi. They keep a seed with few set bits from producing a weak multiplier.
const SEED_MASK: [u64; 4] =
    [0x243f_6a88_85a3_08d3, 0x1319_8a2e_0370_7344, 0xa409_3822_299f_31d0, 0x082e_fa98_ec4e_6c89];

/// Two rounds of folded multiplication under a secret key, because clients choose the ids.
#[derive(Clone, Copy)]
pub(crate) struct KeyedHasher([u64; 4]);

impl KeyedHasher {
    pub fn new(seed: [u64; 4]) -> Self {
        Self(std::array::from_fn(|index| seed[index] ^ SEED_MASK[index]))
    }

    #[inline(always)]
    pub fn hash_words(&self, low: u64, high: u64) -> u32 {
        (self.hash_words_wide(low, high) >> 32) as u32
    }

    #[inline(always)]
    pub fn hash_words_wide(&self, low: u64, high: u64) -> u64 {
        let [first, second, third, fourth] = self.0;
        let mixed = multiply_folded(low ^ first, high ^ second);
        multiply_folded(mixed ^ third, fourth | 1)
    }
}

#[inline(always)]
fn multiply_folded(left: u64, right: u64) -> u64 {
    let product = u128::from(left).wrapping_mul(u128::from(right));
    product as u64 ^ (product >> 64) as u64
}

/// Maps `hash` to `0..capacity`, preserving order. `capacity` need not be a power of two.
#[inline(always)]
pub(crate) fn scale_hash(hash: u32, capacity: usize) -> usize {
    (u64::from(hash).wrapping_mul(capacity as u64) >> 32) as usize
}

/// Returns the cell that follows `cell` in a linear-probing table of `capacity` cells.
#[inline(always)]
pub(crate) fn get_next_cell(cell: usize, capacity: usize) -> usize {
    let next = cell.wrapping_add(1);
    if next == capacity { 0 } else { next }
}
