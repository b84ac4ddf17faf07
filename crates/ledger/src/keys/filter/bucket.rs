//! A bucket of the key filter: one cache line of tags and two of words, each with its own checksum.
//!
//! A checksum is the XOR of the other lanes of its line. An insertion only adds its own change to it, so earlier damage
//! stays visible.

use std::ops::BitXor;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::memory::prefetch;

const LINE_WORDS: usize = 15;
pub(super) const BUCKET_CELLS: usize = 2 * LINE_WORDS;
const LENGTH_LANE: usize = BUCKET_CELLS;
const CHECKSUM_LANE: usize = BUCKET_CELLS + 1;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Bucket {
    tags: [u16; BUCKET_CELLS + 2],
    words: [[u32; LINE_WORDS + 1]; 2],
}

impl Bucket {
    #[inline(always)]
    pub fn get_length(&self) -> usize {
        self.tags[LENGTH_LANE].into()
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.get_length() >= BUCKET_CELLS
    }

    /// Returns whether any lane of the first line equals `tag`. It has no branches, so that it is vectorized.
    #[inline(always)]
    pub fn may_have_tag(&self, tag: u16) -> bool {
        self.tags.iter().fold(0u16, |matches, lane| matches | u16::from(*lane == tag).wrapping_neg()) != 0
    }

    #[inline(always)]
    pub fn are_tags_intact(&self) -> bool {
        self.tags.into_iter().fold(0, u16::bitxor) == 0
    }

    #[inline(always)]
    pub fn is_intact(&self) -> bool {
        self.are_tags_intact() && self.words.iter().all(|line| line.iter().fold(0, u32::bitxor) == 0)
    }

    /// Calls `visit` with the tag and the word of each cell.
    #[inline(always)]
    pub fn visit_cells(&self, mut visit: impl FnMut(u16, u32)) {
        let words = self.words.as_flattened();
        for index in 0..self.get_length().min(BUCKET_CELLS) {
            visit(self.tags[index], words[index + usize::from(index >= LINE_WORDS)]);
        }
    }

    /// Returns false if the bucket is full.
    #[inline(always)]
    pub fn push_cell(&mut self, tag: u16, word: u32) -> bool {
        let length @ ..BUCKET_CELLS = self.get_length() else { return false };
        let line_index = usize::from(length >= LINE_WORDS);
        // The loads come first, so that they do not wait for the addresses of the stores.
        let tag_checksum = self.tags[CHECKSUM_LANE] ^ tag ^ (length ^ (length + 1)) as u16;
        let line = &mut self.words[line_index];
        line[LINE_WORDS] ^= word;
        line[length.wrapping_sub(line_index * LINE_WORDS) % (LINE_WORDS + 1)] = word;
        (self.tags[LENGTH_LANE], self.tags[CHECKSUM_LANE]) = (length as u16 + 1, tag_checksum);
        self.tags[length] = tag;
        true
    }

    /// Starts loading the line of tags of `buckets[index]`.
    #[inline(always)]
    pub fn prefetch_tags(buckets: &[Self], index: usize) {
        prefetch(Self::as_lines(buckets), index.wrapping_mul(3), 1);
    }

    /// Starts loading the other lines that an insertion with the home `buckets[index]` will probably write.
    #[inline(always)]
    pub fn prefetch_insertion(buckets: &[Self], index: usize) {
        // A bucket's first or second line of words, or else the tags of the next bucket and its second line of words.
        let line = 3 * index + 1 + buckets[index].get_length() / LINE_WORDS;
        prefetch(Self::as_lines(buckets), line, 1);
        prefetch(Self::as_lines(buckets), line + 2 * usize::from(buckets[index].is_full()), 1);
    }

    #[inline(always)]
    fn as_lines(buckets: &[Self]) -> &[[u8; 64]] {
        buckets.as_bytes().as_chunks().0
    }
}
