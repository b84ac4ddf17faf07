//! Four elements of ten limbs, which have 26 and 25 bits in turn. Each limb is in 64 bits.
//!
//! At the magnitude `m`, a limb of `w` bits is at most `m * (2^w + 2^18)`. The multiplier reads 32 bits of each operand,
//! which hold 19 times a limb up to the magnitude 3. A column of a product is below `127 * 2^52` times both magnitudes,
//! so with 8 and 3 it stays below `0.75 * 2^64`.

use std::arch::x86_64::*;
use std::hint::black_box;

use zerocopy::transmute;

use super::{Limbs, Words};

#[derive(Clone, Copy)]
pub struct Avx2Field(pub(super) [__m256i; 10]);

super::impl_field!(Avx2Field, 4);

/// Returns the array of `$body` for each `$index` from 0 to 9. The compiler leaves loops of this size rolled.
macro_rules! map_limbs {
    ($index:ident, $body:expr) => {
        map_limbs!($index, $body, 0 1 2 3 4 5 6 7 8 9)
    };
    ($index:ident, $body:expr, $($value:literal)*) => {
        [$({
            let $index: usize = $value;
            $body
        }),*]
    };
}

const fn get_limb_mask(index: usize) -> i64 {
    (1 << (26 - index % 2)) - 1
}

#[inline]
#[target_feature(enable = "avx2")]
fn mask_limb(limb: __m256i, index: usize) -> __m256i {
    _mm256_and_si256(limb, _mm256_set1_epi64x(get_limb_mask(index)))
}

#[inline]
#[target_feature(enable = "avx2")]
fn load_lanes(lanes: [&Words; 4]) -> Avx2Field {
    let load_halves = |low: usize, high: usize, offset: usize| {
        let load_half = |lane: usize| transmute!([lanes[lane][offset], lanes[lane][offset + 1]]);
        _mm256_set_m128i(load_half(high), load_half(low))
    };
    let (lower, upper) =
        ([load_halves(0, 2, 0), load_halves(1, 3, 0)], [load_halves(0, 2, 2), load_halves(1, 3, 2)]);
    let (a, b) = (_mm256_unpacklo_epi64(lower[0], lower[1]), _mm256_unpackhi_epi64(lower[0], lower[1]));
    let (c, d) = (_mm256_unpacklo_epi64(upper[0], upper[1]), _mm256_unpackhi_epi64(upper[0], upper[1]));
    Avx2Field([
        mask_limb(a, 0),
        mask_limb(_mm256_srli_epi64::<26>(a), 1),
        mask_limb(_mm256_or_si256(_mm256_srli_epi64::<51>(a), _mm256_slli_epi64::<13>(b)), 2),
        mask_limb(_mm256_srli_epi64::<13>(b), 3),
        _mm256_srli_epi64::<38>(b),
        mask_limb(c, 5),
        mask_limb(_mm256_srli_epi64::<25>(c), 6),
        mask_limb(_mm256_or_si256(_mm256_srli_epi64::<51>(c), _mm256_slli_epi64::<13>(d)), 7),
        mask_limb(_mm256_srli_epi64::<12>(d), 8),
        _mm256_srli_epi64::<38>(d),
    ])
}

#[target_feature(enable = "avx2")]
fn split_lanes(value: &Avx2Field) -> [Limbs; 4] {
    let limbs: [[[u64; 4]; 2]; 5] = transmute!(value.0);
    std::array::from_fn(|lane| limbs.map(|[low, high]| low[lane] + (high[lane] << 26)))
}

#[inline]
#[target_feature(enable = "avx2")]
fn add(left: &Avx2Field, right: &Avx2Field) -> Avx2Field {
    Avx2Field(map_limbs!(i, _mm256_add_epi64(left.0[i], right.0[i])))
}

/// Adds `2 * p` first, whose limbs exceed those of `right`.
#[inline]
#[target_feature(enable = "avx2")]
fn subtract(left: &Avx2Field, right: &Avx2Field) -> Avx2Field {
    Avx2Field(map_limbs!(i, {
        let offset = _mm256_set1_epi64x(2 * (get_limb_mask(i) - if i == 0 { 18 } else { 0 }));
        _mm256_sub_epi64(_mm256_add_epi64(left.0[i], offset), right.0[i])
    }))
}

/// Carries in two chains at once. Only limbs 1 and 5 end above their width, by less than `2^18`.
macro_rules! carry_limbs {
    ($limbs:ident) => {{
        carry_limbs!($limbs, 0 4 1 5 2 6 3 7 4 8);
        // The last carry exceeds 32 bits, so shifts multiply it by 19.
        let carry = _mm256_srli_epi64::<25>($limbs[9]);
        let (carry_2, carry_16) = (_mm256_add_epi64(carry, carry), pin_register(_mm256_slli_epi64::<4>(carry)));
        $limbs[0] = _mm256_add_epi64(_mm256_add_epi64($limbs[0], carry_16), _mm256_add_epi64(pin_register(carry), carry_2));
        $limbs[9] = mask_limb($limbs[9], 9);
        carry_limbs!($limbs, 0);
        Avx2Field(map_limbs!(i, $limbs[i]))
    }};
    ($limbs:ident, $($index:literal)*) => {
        $(
            let carry = _mm256_srli_epi64::<{ 26 - $index % 2 }>($limbs[$index]);
            $limbs[$index + 1] = _mm256_add_epi64($limbs[$index + 1], carry);
            $limbs[$index] = mask_limb($limbs[$index], $index);
        )*
    };
}

/// Returns `value`, and hides its origin from the compiler, which would otherwise reorder the sums and spill their terms.
#[inline]
#[target_feature(enable = "avx2")]
#[expect(unsafe_code, reason = "only assembly is opaque to the optimizer and stays in a register")]
fn pin_register(mut value: __m256i) -> __m256i {
    // SAFETY: the template has no instruction.
    unsafe { std::arch::asm!("/* {} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}

#[inline]
#[target_feature(enable = "avx2")]
fn reduce(value: &Avx2Field) -> Avx2Field {
    let mut limbs = value.0;
    carry_limbs!(limbs)
}

#[inline]
#[target_feature(enable = "avx2")]
fn multiply_by_19(value: &Avx2Field) -> [__m256i; 10] {
    // The compiler would otherwise emit a 64-bit multiplication, which takes five instructions.
    map_limbs!(i, pin_register(_mm256_mul_epu32(value.0[i], _mm256_set1_epi64x(19))))
}

/// A product of two odd limbs counts twice, and one beyond the last column counts 19 times in the first ones.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn set_product(output: &mut Avx2Field, left: &Avx2Field, right: &Avx2Field) {
    let wrapped = multiply_by_19(right);
    let mut columns = [_mm256_setzero_si256(); 10];
    map_limbs!(i, {
        // Each row reads its operands from memory again, which leaves the registers to the columns.
        let (right, wrapped) = (black_box(right), black_box(&wrapped));
        let factors = [left.0[i], _mm256_add_epi32(left.0[i], left.0[i])];
        map_limbs!(j, {
            let product =
                _mm256_mul_epu32(factors[i * j % 2], if i + j < 10 { right.0[j] } else { wrapped[j] });
            columns[(i + j) % 10] = pin_register(_mm256_add_epi64(columns[(i + j) % 10], product));
        });
    });
    *output = carry_limbs!(columns);
}

/// Like `set_product`, with each product of two different limbs once and doubled.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn square(value: &Avx2Field) -> Avx2Field {
    let wrapped = multiply_by_19(value);
    let mut columns = [_mm256_setzero_si256(); 10];
    map_limbs!(i, {
        let (value, wrapped) = (black_box(value), black_box(&wrapped));
        let doubled = _mm256_add_epi32(value.0[i], value.0[i]);
        let factors = [value.0[i], doubled, _mm256_add_epi32(doubled, doubled)];
        map_limbs!(j, {
            if j >= i {
                let factor = factors[i * j % 2 + usize::from(j > i)];
                let product = _mm256_mul_epu32(factor, if i + j < 10 { value.0[j] } else { wrapped[j] });
                columns[(i + j) % 10] = pin_register(_mm256_add_epi64(columns[(i + j) % 10], product));
            }
        });
    });
    carry_limbs!(columns)
}

#[inline]
#[target_feature(enable = "avx2")]
fn blend(value: &Avx2Field, mask: u8, other: &Avx2Field) -> Avx2Field {
    let bits = _mm256_setr_epi64x(1, 2, 4, 8);
    let mask = _mm256_cmpeq_epi64(_mm256_and_si256(_mm256_set1_epi64x(mask.into()), bits), bits);
    Avx2Field(map_limbs!(i, _mm256_blendv_epi8(value.0[i], other.0[i], mask)))
}
