//! Multiples of one point, from which a scalar multiplication needs almost no doublings.

use std::arch::x86_64::*;

use curve25519_dalek::Scalar;
use zerocopy::transmute;

use super::field::{Field, LANE_COUNT, ONE};
use super::point::{Addend, AffinePoint, Point};

/// Row `i` holds multiples of `2^(ROW_BITS * i)` times the point.
pub const ROW_BITS: usize = 16;
pub const ROW_COUNT: usize = 256 / ROW_BITS;

/// The 15 limbs of one lane of an `Addend`, in two cache lines.
#[derive(Clone, Copy)]
pub struct Entry([__m512i; 2]);

static IDENTITY: Entry = Entry(transmute!([ONE[0], 0, 0, 0, 0, ONE[0], 0, 0, 0, 0, 0, 0, 0, 0, 0, 0u64]));

/// Each row holds the multiples from 1 to `2^(DIGIT_BITS - 1)`, the magnitudes of signed digits.
pub struct Multiples<const DIGIT_BITS: usize>(Vec<Entry>);

impl<const DIGIT_BITS: usize> Multiples<DIGIT_BITS> {
    const ROW_LENGTH: usize = 1 << (DIGIT_BITS - 1);

    /// Returns `None` if `encoding` is not a curve point.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn new(encoding: &[u8; 32]) -> Option<Self> {
        let addend = AffinePoint::decode(encoding)?.prepare_addend();
        let (mut multiple, mut points) = (Point::create_identity(), Vec::new());
        for _ in 0..Self::ROW_LENGTH / LANE_COUNT {
            let mut lanes = multiple;
            for lane in 0..LANE_COUNT {
                multiple = multiple.add(&addend, 0);
                lanes = lanes.blend(1 << lane, &multiple);
            }
            points.push(lanes);
        }
        for index in 0..(ROW_COUNT - 1) * points.len() {
            points.push(points[index].double(ROW_BITS));
        }
        let mut entries = Vec::with_capacity(ROW_COUNT * Self::ROW_LENGTH);
        for point in Point::normalize_all(&points) {
            let Addend { y_plus_x, y_minus_x, product } = point.prepare_addend();
            let fields = [y_plus_x, y_minus_x, product].map(Field::split_lanes);
            entries.extend((0..LANE_COUNT).map(|lane| {
                let mut limbs = [0; 16];
                limbs[..15].copy_from_slice(fields.map(|lanes| lanes[lane]).as_flattened());
                Entry(transmute!(limbs))
            }));
        }
        Some(Self(entries))
    }

    /// Calls `visit(bit offset, entry, is_negative)` for each digit of `scalar`. The sum of the entries, each with its
    /// sign and times `2^(bit offset % ROW_BITS)`, is `scalar` times the point.
    #[inline]
    pub fn select_entries<'a>(&'a self, scalar: &Scalar, mut visit: impl FnMut(usize, &'a Entry, bool)) {
        // A scalar is below `2^253`, so its last digit leaves no carry.
        let mut is_negative = false;
        for offset in (0..256).step_by(DIGIT_BITS) {
            let bits = usize::from(scalar.as_bytes()[offset / 8] >> (offset % 8)) % (1 << DIGIT_BITS);
            let digit = bits + usize::from(is_negative);
            is_negative = digit > Self::ROW_LENGTH;
            let magnitude = digit.min((1 << DIGIT_BITS) - digit);
            let entry = &self.0[offset / ROW_BITS * Self::ROW_LENGTH + magnitude.saturating_sub(1)];
            visit(offset, std::hint::select_unpredictable(magnitude == 0, &IDENTITY, entry), is_negative);
        }
    }
}

/// One addition: an entry and a sign for each lane.
#[derive(Clone, Copy)]
pub struct Selection<'a> {
    entries: [&'a Entry; LANE_COUNT],
    pub negation_mask: u8,
}

impl<'a> Selection<'a> {
    pub fn create_identity() -> Self {
        Self { entries: [&IDENTITY; LANE_COUNT], negation_mask: 0 }
    }

    /// Call it at most once for each lane.
    #[inline]
    pub fn set_lane(&mut self, lane: usize, entry: &'a Entry, is_negative: bool) {
        self.entries[lane] = entry;
        self.negation_mask |= u8::from(is_negative) << lane;
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn prefetch_entries(&self) {
        for line in self.entries.iter().flat_map(|entry| &entry.0) {
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(line).cast());
        }
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn load_addend(&self) -> Addend {
        let [a, b, c, d, e, f, g, h] = self.transpose_lines(0);
        let [i, j, k, l, m, n, o, _] = self.transpose_lines(1);
        Addend {
            y_plus_x: Field([a, b, c, d, e]),
            y_minus_x: Field([f, g, h, i, j]),
            product: Field([k, l, m, n, o]),
        }
    }

    /// Three perfect shuffles transpose an 8 by 8 matrix.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn transpose_lines(&self, line: usize) -> [__m512i; LANE_COUNT] {
        let lower_indexes = _mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11);
        let upper_indexes = _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15);
        let mut rows = self.entries.map(|entry| entry.0[line]);
        for _ in 0..3 {
            let previous = rows;
            for index in 0..4 {
                rows[2 * index] =
                    _mm512_permutex2var_epi64(previous[index], lower_indexes, previous[index + 4]);
                rows[2 * index + 1] =
                    _mm512_permutex2var_epi64(previous[index], upper_indexes, previous[index + 4]);
            }
        }
        rows
    }
}
