//! Arithmetic modulo `p = 2^255 - 19` on eight elements at once.
//!
//! An element is five limbs in radix `2^51`. Every operation ends with `carry_limbs`, so every limb of every value is
//! below `2^51 + 2^18`. The multiplier reads 52 bits of each operand.

use std::arch::x86_64::*;

use zerocopy::transmute;

pub const LANE_COUNT: usize = 8;
const LIMB_MASK: u64 = (1 << 51) - 1;

/// One element, outside the vector registers.
pub type Limbs = [u64; 5];
pub const ONE: Limbs = [1, 0, 0, 0, 0];

#[derive(Clone, Copy)]
pub struct Field(pub [__m512i; 5]);

impl Field {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn broadcast(limbs: Limbs) -> Self {
        let broadcast = |index: usize| _mm512_set1_epi64(limbs[index] as i64);
        Self([broadcast(0), broadcast(1), broadcast(2), broadcast(3), broadcast(4)])
    }

    /// Accepts any 64-bit limbs. A carry is below `2^13`, so 19 times a carry is below `2^18`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn carry_limbs(limbs: [__m512i; 5]) -> Self {
        let get_low = |index: usize| _mm512_and_si512(limbs[index], _mm512_set1_epi64(LIMB_MASK as i64));
        let get_carry = |index: usize| _mm512_srli_epi64::<51>(limbs[index]);
        let add_carry = |index: usize| _mm512_add_epi64(get_low(index), get_carry(index - 1));
        let first = _mm512_madd52lo_epu64(get_low(0), get_carry(4), _mm512_set1_epi64(19));
        Self([first, add_carry(1), add_carry(2), add_carry(3), add_carry(4)])
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(mut self, other: Self) -> Self {
        for (limb, other_limb) in self.0.iter_mut().zip(other.0) {
            *limb = _mm512_add_epi64(*limb, other_limb);
        }
        Self::carry_limbs(self.0)
    }

    /// Adds `2 * p` first, whose limbs exceed those of `other`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn subtract(mut self, other: Self) -> Self {
        for (index, limb) in self.0.iter_mut().enumerate() {
            let offset = 2 * if index == 0 { LIMB_MASK - 18 } else { LIMB_MASK };
            *limb =
                _mm512_sub_epi64(_mm512_add_epi64(*limb, _mm512_set1_epi64(offset as i64)), other.0[index]);
        }
        Self::carry_limbs(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn negate(self) -> Self {
        Self::broadcast([0; 5]).subtract(self)
    }

    /// A product's upper half has the weight `2^52`, so it counts twice in the next column. A column sums at most 15
    /// values below `2^52`, and folding the upper five columns in (`2^255 = 19`) keeps it below `2^61`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply(self, other: Self) -> Self {
        let mut columns = [_mm512_setzero_si512(); 10];
        for (row, left) in self.0.into_iter().enumerate() {
            for (column, right) in columns[row + 1..].iter_mut().zip(other.0) {
                *column = _mm512_madd52hi_epu64(*column, left, right);
            }
        }
        for column in &mut columns {
            *column = _mm512_add_epi64(*column, *column);
        }
        for (row, left) in self.0.into_iter().enumerate() {
            for (column, right) in columns[row..].iter_mut().zip(other.0) {
                *column = _mm512_madd52lo_epu64(*column, left, right);
            }
        }
        let fold = |index: usize| {
            _mm512_add_epi64(columns[index], _mm512_mullo_epi64(columns[index + 5], _mm512_set1_epi64(19)))
        };
        Self::carry_limbs([fold(0), fold(1), fold(2), fold(3), fold(4)])
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn square(self) -> Self {
        self.multiply(self)
    }

    /// Takes the lanes of `other` whose bits are set in `mask`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn blend(mut self, mask: u8, other: Self) -> Self {
        for (limb, other_limb) in self.0.iter_mut().zip(other.0) {
            *limb = _mm512_mask_blend_epi64(mask, *limb, other_limb);
        }
        self
    }

    /// Returns `self^(2^count) * factor`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn square_and_multiply(mut self, count: usize, factor: Self) -> Self {
        for _ in 0..count {
            self = self.square();
        }
        self.multiply(factor)
    }

    /// Returns `self^((p - 5) / 8)`. Each `ones_n` is `self^(2^n - 1)`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn compute_root_power(self) -> Self {
        let ones_2 = self.square_and_multiply(1, self);
        let ones_5 = ones_2.square_and_multiply(2, ones_2).square_and_multiply(1, self);
        let ones_10 = ones_5.square_and_multiply(5, ones_5);
        let ones_25 = ones_10.square_and_multiply(10, ones_10).square_and_multiply(5, ones_5);
        let ones_50 = ones_25.square_and_multiply(25, ones_25);
        let ones_100 = ones_50.square_and_multiply(50, ones_50);
        let ones_250 = ones_100.square_and_multiply(100, ones_100).square_and_multiply(50, ones_50);
        ones_250.square_and_multiply(2, self)
    }

    /// Inverts all `values` with one exponentiation. No lane of any may be zero.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn invert_all(values: &mut [Self]) {
        let mut product = Self::broadcast(ONE);
        let mut prefixes = Vec::with_capacity(values.len());
        for value in values.iter() {
            prefixes.push(product);
            product = product.multiply(*value);
        }
        // `p - 2 = 8 * (p - 5) / 8 + 3`.
        let mut inverse =
            product.compute_root_power().square_and_multiply(3, product.square().multiply(product));
        for (value, prefix) in values.iter_mut().zip(prefixes).rev() {
            (*value, inverse) = (inverse.multiply(prefix), inverse.multiply(*value));
        }
    }

    pub fn split_lanes(self) -> [Limbs; LANE_COUNT] {
        let limbs: [[u64; LANE_COUNT]; 5] = transmute!(self.0);
        std::array::from_fn(|lane| limbs.map(|limb| limb[lane]))
    }

    /// Returns the canonical encoding of each lane.
    pub fn encode_lanes(self) -> [[u8; 32]; LANE_COUNT] {
        self.split_lanes().map(encode_limbs)
    }
}

/// Ignores the highest bit, and accepts a value of `p` or more.
pub fn decode_limbs(bytes: &[u8; 32]) -> Limbs {
    let [a, b, c, d] = <[[u8; 8]; 4]>::map(transmute!(*bytes), u64::from_le_bytes);
    [a, a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39, d >> 12].map(|limb| limb & LIMB_MASK)
}

fn encode_limbs(mut limbs: Limbs) -> [u8; 32] {
    // The value is below `2 * p`, and it is at least `p` exactly if adding 19 carries into bit 255.
    let mut carry = 19 * limbs.iter().fold(19, |carry, limb| (limb + carry) >> 51);
    for limb in &mut limbs {
        (*limb, carry) = ((*limb + carry) & LIMB_MASK, (*limb + carry) >> 51);
    }
    let [a, b, c, d, e] = limbs;
    transmute!([a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12].map(u64::to_le_bytes))
}

#[cfg(test)]
mod tests;
