//! Eight elements of five limbs in radix `2^51`.
//!
//! The multiplier reads 52 bits of each operand, so every operation ends with `carry_limbs`, whatever the magnitudes.
//! Every limb of every value is then below `2^51 + 2^18`.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{LIMB_MASK, Limbs, Words};

#[derive(Clone, Copy)]
pub struct IfmaField(pub(super) [__m512i; 5]);

super::impl_field!(IfmaField, 8);

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn load_lanes(lanes: [&Words; 8]) -> IfmaField {
    let load_pair = |low: usize, high: usize| {
        _mm512_inserti64x4::<1>(_mm512_castsi256_si512(transmute!(*lanes[low])), transmute!(*lanes[high]))
    };
    let pairs = [load_pair(0, 2), load_pair(1, 3), load_pair(4, 6), load_pair(5, 7)];
    let even = [_mm512_unpacklo_epi64(pairs[0], pairs[1]), _mm512_unpacklo_epi64(pairs[2], pairs[3])];
    let odd = [_mm512_unpackhi_epi64(pairs[0], pairs[1]), _mm512_unpackhi_epi64(pairs[2], pairs[3])];
    let (a, c) =
        (_mm512_shuffle_i64x2::<0x88>(even[0], even[1]), _mm512_shuffle_i64x2::<0xdd>(even[0], even[1]));
    let (b, d) = (_mm512_shuffle_i64x2::<0x88>(odd[0], odd[1]), _mm512_shuffle_i64x2::<0xdd>(odd[0], odd[1]));
    let mask = _mm512_set1_epi64(LIMB_MASK as i64);
    let join = |low, high| _mm512_and_si512(_mm512_or_si512(low, high), mask);
    IfmaField([
        _mm512_and_si512(a, mask),
        join(_mm512_srli_epi64::<51>(a), _mm512_slli_epi64::<13>(b)),
        join(_mm512_srli_epi64::<38>(b), _mm512_slli_epi64::<26>(c)),
        join(_mm512_srli_epi64::<25>(c), _mm512_slli_epi64::<39>(d)),
        _mm512_srli_epi64::<12>(d),
    ])
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn split_lanes(value: &IfmaField) -> [Limbs; 8] {
    let limbs: [[u64; 8]; 5] = transmute!(value.0);
    std::array::from_fn(|lane| limbs.map(|limb| limb[lane]))
}

/// Accepts any 64-bit limbs. A carry is below `2^13`, so 19 times a carry is below `2^18`.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn carry_limbs(limbs: [__m512i; 5]) -> IfmaField {
    let get_low = |index: usize| _mm512_and_si512(limbs[index], _mm512_set1_epi64(LIMB_MASK as i64));
    let get_carry = |index: usize| _mm512_srli_epi64::<51>(limbs[index]);
    let add_carry = |index: usize| _mm512_add_epi64(get_low(index), get_carry(index - 1));
    let first = _mm512_madd52lo_epu64(get_low(0), get_carry(4), _mm512_set1_epi64(19));
    IfmaField([first, add_carry(1), add_carry(2), add_carry(3), add_carry(4)])
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn add(left: &IfmaField, right: &IfmaField) -> IfmaField {
    let mut limbs = left.0;
    for (limb, right_limb) in limbs.iter_mut().zip(&right.0) {
        *limb = _mm512_add_epi64(*limb, *right_limb);
    }
    carry_limbs(limbs)
}

/// Adds `2 * p` first, whose limbs exceed those of `right`.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn subtract(left: &IfmaField, right: &IfmaField) -> IfmaField {
    let mut limbs = left.0;
    for (index, limb) in limbs.iter_mut().enumerate() {
        let offset = 2 * if index == 0 { LIMB_MASK - 18 } else { LIMB_MASK };
        *limb = _mm512_sub_epi64(_mm512_add_epi64(*limb, _mm512_set1_epi64(offset as i64)), right.0[index]);
    }
    carry_limbs(limbs)
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn reduce(value: &IfmaField) -> IfmaField {
    *value
}

/// A product's upper half has the weight `2^52`, so it counts twice in the next column. A column sums at most 15
/// values below `2^52`, and folding the upper five columns in (`2^255 = 19`) keeps it below `2^61`.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn multiply(left: &IfmaField, right: &IfmaField) -> IfmaField {
    let mut columns = [_mm512_setzero_si512(); 10];
    for (row, left) in left.0.iter().enumerate() {
        for (column, right) in columns[row + 1..].iter_mut().zip(&right.0) {
            *column = _mm512_madd52hi_epu64(*column, *left, *right);
        }
    }
    for column in &mut columns {
        *column = _mm512_add_epi64(*column, *column);
    }
    for (row, left) in left.0.iter().enumerate() {
        for (column, right) in columns[row..].iter_mut().zip(&right.0) {
            *column = _mm512_madd52lo_epu64(*column, *left, *right);
        }
    }
    let fold = |index: usize| {
        _mm512_add_epi64(columns[index], _mm512_mullo_epi64(columns[index + 5], _mm512_set1_epi64(19)))
    };
    carry_limbs([fold(0), fold(1), fold(2), fold(3), fold(4)])
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn set_product(output: &mut IfmaField, left: &IfmaField, right: &IfmaField) {
    *output = multiply(left, right);
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn square(value: &IfmaField) -> IfmaField {
    multiply(value, value)
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn blend(value: &IfmaField, mask: u8, other: &IfmaField) -> IfmaField {
    let mut limbs = value.0;
    for (limb, other_limb) in limbs.iter_mut().zip(&other.0) {
        *limb = _mm512_mask_blend_epi64(mask, *limb, *other_limb);
    }
    IfmaField(limbs)
}
