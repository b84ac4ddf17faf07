//! Memory that direct I/O accepts.

use super::PAGE_BYTES;

/// A reusable buffer that starts at a multiple of [`PAGE_BYTES`].
#[derive(Default)]
pub(crate) struct AlignedBuffer {
    allocation: Vec<u8>,
}

impl AlignedBuffer {
    /// Returns the first `length` bytes. They keep their content unless the buffer has to grow.
    pub fn get_slice(&mut self, length: usize) -> &mut [u8] {
        if self.allocation.len() < length + PAGE_BYTES {
            self.allocation = vec![0; length + PAGE_BYTES];
        }
        let start = self.allocation.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        &mut self.allocation[start..start + length]
    }
}
