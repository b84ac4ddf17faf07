//! Multiples of one point, from which a scalar multiplication needs few doublings.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

use curve25519_dalek::Scalar;

use super::field::{Field, Words};
use super::point::{Addend, Point};

/// Row `i` holds multiples of `2^(ROW_BITS * i)` times the point.
pub const ROW_BITS: usize = 24;
/// A scalar is below `2^253`, so with two more bits its last signed digit leaves no carry.
const SCALAR_BITS: usize = 255;
const ROW_COUNT: usize = SCALAR_BITS.div_ceil(ROW_BITS);

/// One lane of an `Addend`, in the order of its fields. It lies in two cache lines.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Entry([Words; 3]);

/// Each row holds the multiples from 0 to `2^(DIGIT_BITS - 1)`, the magnitudes of signed digits.
pub struct Multiples<const DIGIT_BITS: usize>(Vec<Entry>);

/// A scalar plus `2^(DIGIT_BITS - 1)` in each digit, so that subtracting that from a digit gives the signed one.
pub struct RecodedScalar<'a, const DIGIT_BITS: usize> {
    entries: &'a [Entry],
    bytes: [u8; 40],
}

impl<const DIGIT_BITS: usize> Multiples<DIGIT_BITS> {
    const MAX_MAGNITUDE: usize = 1 << (DIGIT_BITS - 1);
    const ROW_LENGTH: usize = Self::MAX_MAGNITUDE + 1;
    const DIGIT_BIAS: [u64; 5] = {
        let (mut words, mut offset) = ([0; 5], 0);
        while offset < SCALAR_BITS {
            offset += DIGIT_BITS;
            words[(offset - 1) / 64] |= 1 << ((offset - 1) % 64);
        }
        words
    };

    /// Returns `None` if `encoding` is not a curve point. Each lane computes one row.
    pub fn new<F: Field<N>, const N: usize>(encoding: &[u8; 32]) -> Option<Self> {
        let mut power = Point::<F, N>::decode(encoding)?;
        let mut row_points = vec![power; ROW_COUNT.div_ceil(N)];
        for row in 1..ROW_COUNT {
            power.double(ROW_BITS);
            row_points[row / N] = row_points[row / N].blend(1 << (row % N), &power);
        }
        let mut entries = vec![Entry::default(); ROW_COUNT * Self::ROW_LENGTH];
        for (rows, addend) in
            entries.chunks_mut(N * Self::ROW_LENGTH).zip(Point::prepare_addends(&row_points))
        {
            let mut multiples = vec![Point::create_identity(); Self::ROW_LENGTH];
            for index in 1..Self::ROW_LENGTH {
                multiples[index] = multiples[index - 1];
                multiples[index].add(&addend, 0);
            }
            for (index, multiple) in Point::prepare_addends(&multiples).enumerate() {
                let fields = [multiple.half_sum, multiple.half_difference, multiple.product]
                    .map(|field| field.encode_lanes());
                for (lane, row) in rows.chunks_mut(Self::ROW_LENGTH).enumerate() {
                    row[index] = Entry(fields.map(|lanes| lanes[lane]));
                }
            }
        }
        Some(Self(entries))
    }

    #[inline(always)]
    pub fn recode_scalar(&self, scalar: &Scalar) -> RecodedScalar<'_, DIGIT_BITS> {
        let (mut bytes, mut carry) = ([0; 40], false);
        bytes[..32].copy_from_slice(scalar.as_bytes());
        for (word, bias) in bytes.as_chunks_mut().0.iter_mut().zip(Self::DIGIT_BIAS) {
            let sum;
            (sum, carry) = u64::from_le_bytes(*word).carrying_add(bias, carry);
            *word = sum.to_le_bytes();
        }
        RecodedScalar { entries: &self.0, bytes }
    }
}

/// One addition: an entry and a sign for each lane. It counts `2^shift` times.
pub struct Selection<'a, const N: usize> {
    entries: [&'a Entry; N],
    pub negation_mask: u8,
    pub shift: usize,
}

impl<'a, const N: usize> Selection<'a, N> {
    /// Appends to `selections` the digits of `scalars` that lie `shift` bits above the start of a row.
    #[inline(always)]
    pub fn select_round<const DIGIT_BITS: usize>(
        scalars: &[RecodedScalar<'a, DIGIT_BITS>; N],
        shift: usize,
        is_subtracted: bool,
        selections: &mut Vec<Self>,
    ) {
        for offset in (shift..SCALAR_BITS).step_by(ROW_BITS).filter(|_| shift.is_multiple_of(DIGIT_BITS)) {
            let (mut negation_mask, bias) = (0, Multiples::<DIGIT_BITS>::MAX_MAGNITUDE);
            let entries = std::array::from_fn(|lane| {
                let RecodedScalar { entries, bytes } = &scalars[lane];
                let word =
                    u32::from_le_bytes(*bytes[offset / 8..].first_chunk().expect("the bytes are padded"));
                let digit = (word >> (offset % 8)) as usize % (1 << DIGIT_BITS);
                negation_mask |= u8::from((digit < bias) != is_subtracted) << lane;
                &entries[offset / ROW_BITS * Multiples::<DIGIT_BITS>::ROW_LENGTH + digit.abs_diff(bias)]
            });
            selections.push(Self { entries, negation_mask, shift });
        }
    }

    #[inline(always)]
    #[expect(unsafe_code, reason = "a generic function cannot have target features")]
    pub fn prefetch_entries(&self) {
        for Entry([first, _, last]) in self.entries {
            // SAFETY: every x86-64 processor has SSE.
            unsafe {
                _mm_prefetch::<_MM_HINT_T0>(first.as_ptr().cast());
                _mm_prefetch::<_MM_HINT_T0>(last.as_ptr().cast());
            }
        }
    }

    /// Returns the argument of `Point::add` for `negation_mask`.
    #[inline(always)]
    pub fn load_addend<F: Field<N>>(&self) -> Addend<F> {
        let get_sign = |lane: usize| usize::from(self.negation_mask >> lane & 1);
        Addend {
            half_sum: F::load_lanes(std::array::from_fn(|lane| &self.entries[lane].0[get_sign(lane)])),
            half_difference: F::load_lanes(std::array::from_fn(|lane| {
                &self.entries[lane].0[get_sign(lane) ^ 1]
            })),
            product: F::load_lanes(std::array::from_fn(|lane| &self.entries[lane].0[2])),
        }
    }
}
