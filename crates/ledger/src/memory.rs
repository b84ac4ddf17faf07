//! Large arrays backed by anonymous mappings, and the prefetch hint.

use std::io;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use memmap2::{MmapMut, MmapOptions};
use rayon::ThreadPool;
use rayon::prelude::*;
use zerocopy::{FromBytes, Immutable, IntoBytes};

const PAGE_BYTES: usize = 4 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const CACHE_LINE_BYTES: usize = 64;

pub(crate) trait Element: FromBytes + IntoBytes + Immutable + Copy {}

impl<T: FromBytes + IntoBytes + Immutable + Copy> Element for T {}

/// An array that reserves address space for its capacity once, so growth never copies it.
///
/// Elements at and beyond `len` are zero.
pub(crate) struct MappedArray<T> {
    mapping: MmapMut,
    len: usize,
    element: PhantomData<T>,
}

impl<T: Element> MappedArray<T> {
    /// Creates an empty array. No physical memory is used until an element is written.
    pub fn with_capacity(capacity: usize) -> io::Result<Self> {
        let byte_count = (capacity * size_of::<T>()).max(1).next_multiple_of(PAGE_BYTES);
        let mapping = MmapOptions::new().len(byte_count).no_reserve_swap().map_anon()?;
        // The first 2 MiB keep small pages, so that a small ledger stays small. The advice only affects speed, and
        // kernels without transparent huge pages refuse it.
        #[cfg(target_os = "linux")]
        if let Some(length) = byte_count.checked_sub(HUGE_PAGE_BYTES) {
            let _ = mapping.advise_range(memmap2::Advice::HugePage, HUGE_PAGE_BYTES, length);
        }
        Ok(Self { mapping, len: 0, element: PhantomData })
    }

    /// Sets the length. New elements are zero.
    pub fn resize(&mut self, len: usize) {
        assert!(len * size_of::<T>() <= self.mapping.len(), "length {len} exceeds the reserved capacity");
        if len < self.len {
            self[len..].fill(T::new_zeroed());
        }
        self.len = len;
    }

    /// Removes the elements from `len` on, which must be zero, without touching their pages.
    pub fn truncate_zeros(&mut self, len: usize) {
        self.len = self.len.min(len);
    }

    /// Returns the bytes in groups of `N`, the last one padded with zeros. `N` must divide the page size.
    pub fn as_padded_groups<const N: usize>(&self) -> &[[u8; N]] {
        self.mapping[..(self.len * size_of::<T>()).next_multiple_of(N)].as_chunks().0
    }

    /// Like `resize`, and takes the page faults of the new elements on all threads of `pool`.
    pub fn resize_and_prefault(&mut self, len: usize, pool: Option<&ThreadPool>) {
        let start = self.len.min(len);
        self.resize(len);
        let bytes = self[start..].as_mut_bytes();
        if let Some(pool) = pool.filter(|_| bytes.len() > HUGE_PAGE_BYTES) {
            let touch_pages =
                |bytes: &mut [u8]| bytes.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 0);
            pool.install(|| bytes.par_chunks_mut(HUGE_PAGE_BYTES).for_each(touch_pages));
        }
    }
}

impl<T: Element> Deref for MappedArray<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        let bytes = &self.mapping[..self.len.wrapping_mul(size_of::<T>())];
        <[T]>::ref_from_bytes(bytes).expect("a mapping is page-aligned")
    }
}

impl<T: Element> DerefMut for MappedArray<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        let bytes = &mut self.mapping[..self.len.wrapping_mul(size_of::<T>())];
        <[T]>::mut_from_bytes(bytes).expect("a mapping is page-aligned")
    }
}

/// Starts loading `count` elements of `values` from `index` into the cache. `index` may be out of bounds.
#[inline(always)]
pub(crate) fn prefetch<T>(values: &[T], index: usize, count: usize) {
    let start = values.as_ptr().wrapping_add(index).cast::<i8>();
    for line in 0..(count * size_of::<T>()).div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
}

/// Starts loading the elements of `values` at `indexes`, which may be out of bounds.
///
/// A prefetch that misses the TLB does not retire before its page walk ends, so only the walks within the reorder buffer
/// overlap. Keep `indexes` to a few instructions each, and pass 64 or more at once. See `journal/staged-execution.md`.
#[inline(always)]
pub(crate) fn prefetch_all<T>(values: &[T], indexes: impl Iterator<Item = usize>) {
    indexes.for_each(|index| prefetch(values, index, 1));
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
#[allow(unsafe_code)]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: SSE is part of the x86-64 baseline, and a prefetch neither dereferences `address` nor faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const i8) {}
