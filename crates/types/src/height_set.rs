//! A set of nearby heights, as a bitmap.

use std::io::{Read, Result};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bounded::read_bytes;

/// Holds heights from `first_height`, and below `first_height + CAPACITY`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeightSet {
    first_height: u64,
    /// Bit `i % 8` of byte `i / 8` stands for `first_height + i`. Missing bytes are zero.
    #[borsh(deserialize_with = "read_bitmap")]
    bitmap: Vec<u8>,
}

fn read_bitmap(reader: &mut impl Read) -> Result<Vec<u8>> {
    read_bytes(reader, HeightSet::CAPACITY as usize / 8)
}

impl HeightSet {
    pub const CAPACITY: u64 = 1 << 14;

    pub fn new(first_height: u64) -> Self {
        Self { first_height, bitmap: Vec::new() }
    }

    /// Returns the index of the byte of `height`, and its mask.
    fn find_bit(&self, height: u64) -> Option<(usize, u8)> {
        let offset = height.checked_sub(self.first_height).filter(|offset| *offset < Self::CAPACITY)?;
        Some((offset as usize / 8, 1 << (offset % 8)))
    }

    /// Returns false, and changes nothing, if `height` is out of range.
    pub fn insert(&mut self, height: u64) -> bool {
        let Some((index, mask)) = self.find_bit(height) else { return false };
        self.bitmap.resize(self.bitmap.len().max(index + 1), 0);
        self.bitmap[index] |= mask;
        true
    }

    pub fn contains(&self, height: u64) -> bool {
        self.find_bit(height)
            .is_some_and(|(index, mask)| self.bitmap.get(index).is_some_and(|it| it & mask != 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoded_set_holds_the_inserted_heights_within_its_range() {
        let (mut set, end_height) = (HeightSet::new(10), 10 + HeightSet::CAPACITY);
        let results = [9, 10, 17, 18, end_height - 1, end_height].map(|height| set.insert(height));
        assert_eq!(results, [false, true, true, true, true, false]);
        let decoded: HeightSet = borsh::from_slice(&borsh::to_vec(&set).unwrap()).unwrap();
        let heights = (0..end_height + 9).chain([u64::MAX]).filter(|height| decoded.contains(*height));
        assert_eq!(Vec::from_iter(heights), [10, 17, 18, end_height - 1]);

        set.bitmap.push(0);
        assert!(borsh::from_slice::<HeightSet>(&borsh::to_vec(&set).unwrap()).is_err());
    }
}
