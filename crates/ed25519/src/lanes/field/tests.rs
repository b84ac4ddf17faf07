use num_bigint::BigUint;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use zerocopy::{IntoBytes, transmute};

use super::*;
use crate::InstructionSet;
use crate::lanes::point::Point;

/// Access to the limbs of an implementation.
trait RawField<const N: usize>: Field<N> {
    const WIDTHS: &[usize];
    /// Otherwise every value is reduced.
    const HAS_MAGNITUDES: bool;

    fn from_limbs(limbs: &[[u64; N]]) -> Self;

    fn list_limbs(&self) -> Vec<[u64; N]>;

    fn get_max_limb(width: usize, magnitude: u64) -> u64 {
        ((1 << width) + (1 << 18) - 1) * if Self::HAS_MAGNITUDES { magnitude } else { 1 }
    }

    /// Most limbs are extremes, because random values would practically never reach a rare carry.
    fn generate(random: &mut StdRng, magnitude: u64) -> Self {
        let uniform_choice = random.random_range(0..10);
        let generate_limb = |(index, &width): (usize, &usize)| {
            let (mask, max_limb) = ((1 << width) - 1, Self::get_max_limb(width, magnitude));
            let extremes = [0, 1, mask - 19, mask - 18, mask, mask, mask + 1, max_limb];
            std::array::from_fn(|lane| {
                let choice = if lane == 0 && index > 0 { uniform_choice } else { random.random_range(0..10) };
                extremes.get(choice).copied().unwrap_or(random.random_range(0..=max_limb))
            })
        };
        Self::from_limbs(&Vec::from_iter(Self::WIDTHS.iter().enumerate().map(generate_limb)))
    }

    /// Panics if a limb exceeds `magnitude`.
    fn convert_lane(&self, lane: usize, magnitude: u64) -> BigUint {
        self.list_limbs().iter().zip(Self::WIDTHS).rev().fold(BigUint::ZERO, |value, (limb, &width)| {
            assert!(limb[lane] <= Self::get_max_limb(width, magnitude), "{limb:?} at magnitude {magnitude}");
            (value << width) + limb[lane]
        })
    }
}

impl RawField<8> for IfmaField {
    const WIDTHS: &[usize] = &[51; 5];
    const HAS_MAGNITUDES: bool = false;

    fn from_limbs(limbs: &[[u64; 8]]) -> Self {
        Self(transmute!(<[_; 5]>::try_from(limbs).unwrap()))
    }

    fn list_limbs(&self) -> Vec<[u64; 8]> {
        self.0.map(|limb| transmute!(limb)).into()
    }
}

impl RawField<4> for Avx2Field {
    const WIDTHS: &[usize] = &[26, 25, 26, 25, 26, 25, 26, 25, 26, 25];
    const HAS_MAGNITUDES: bool = true;

    fn from_limbs(limbs: &[[u64; 4]]) -> Self {
        Self(transmute!(<[_; 10]>::try_from(limbs).unwrap()))
    }

    fn list_limbs(&self) -> Vec<[u64; 4]> {
        self.0.map(|limb| transmute!(limb)).into()
    }
}

fn compare_with_integers<F: RawField<N>, const N: usize>() {
    let (modulus, mut random) = ((BigUint::from(1u8) << 255) - 19u8, StdRng::seed_from_u64(1));
    for _ in 0..20_000 {
        let [large, medium, reduced] = [8, 3, 1].map(|magnitude| F::generate(&mut random, magnitude));
        let (mask, encodings) = (random.random::<u8>(), reduced.encode_lanes());
        for lane in 0..N {
            let [a, b, c] = [large, medium, reduced].map(|value| value.convert_lane(lane, 8));
            let cases: [(F, u64, BigUint); 8] = [
                (reduced, 1, c.clone()),
                (F::load_lanes(encodings.each_ref()), 1, c.clone()),
                (large.reduce(), 1, a.clone()),
                (medium.add(&reduced), 4, &b + &c),
                (medium.subtract(&reduced), 5, &b + &modulus * 2u8 - &c),
                (large.multiply(&medium), 1, &a * &b),
                (medium.square(), 1, &b * &b),
                (medium.blend(mask, &reduced), 3, if mask >> lane & 1 == 1 { c } else { b }),
            ];
            for (index, (result, magnitude, expected)) in cases.into_iter().enumerate() {
                let expected = expected % &modulus;
                assert_eq!(result.convert_lane(lane, magnitude) % &modulus, expected, "operation {index}");
                if magnitude == 1 {
                    assert_eq!(BigUint::from_bytes_le(result.encode_lanes()[lane].as_bytes()), expected);
                }
            }
        }
    }
}

#[test]
fn operations_equal_those_of_integers_and_keep_the_limb_bounds() {
    for instructions in InstructionSet::iter_supported() {
        match instructions.has_ifma {
            true => compare_with_integers::<IfmaField, _>(),
            false => compare_with_integers::<Avx2Field, _>(),
        }
    }
    if InstructionSet::iter_supported().count() < 2 {
        // The test runner has no status for a skip at run time, and captures `eprintln!`.
        let notice = b"skipped: some tests of the vector arithmetic need a processor with AVX-512 IFMA\n";
        std::io::Write::write_all(&mut std::io::stderr(), notice).unwrap();
    }
}

/// Tracks only the magnitude, and panics where `Field` does not accept it. Every value encodes as zero.
#[derive(Clone, Copy)]
struct Magnitude(u64);

impl Magnitude {
    #[track_caller]
    fn require_at_most(&self, limit: u64) -> Self {
        assert!(self.0 <= limit, "the magnitude {} exceeds {limit}", self.0);
        Self(1)
    }
}

impl Field<1> for Magnitude {
    fn load_lanes(_: [&Words; 1]) -> Self {
        Self(1)
    }

    fn split_lanes(&self) -> [Limbs; 1] {
        self.require_at_most(1);
        [[0; 5]]
    }

    fn add(&self, other: &Self) -> Self {
        Self(self.0 + other.0)
    }

    fn subtract(&self, other: &Self) -> Self {
        other.require_at_most(1);
        Self(self.0 + 2)
    }

    fn reduce(&self) -> Self {
        self.require_at_most(8)
    }

    fn set_product(&mut self, left: &Self, right: &Self) {
        right.require_at_most(3);
        *self = left.require_at_most(8);
    }

    fn square(&self) -> Self {
        self.require_at_most(3)
    }

    fn blend(&self, _: u8, other: &Self) -> Self {
        Self(self.0.max(other.0))
    }
}

#[test]
fn formulas_respect_the_magnitudes() {
    for last_byte in [0, 0x80] {
        let mut point = Point::<Magnitude, 1>::decode(&[last_byte; 32]).unwrap();
        let addend = Point::prepare_addends(&[point]).next().unwrap();
        for field in [addend.half_sum, addend.half_difference, addend.product] {
            field.require_at_most(1);
        }
        for doubling_count in [0, 0, 2, 0] {
            point.double(doubling_count);
            Point::encode_all(&[point]);
            point.add(&addend, 1);
        }
    }
}
