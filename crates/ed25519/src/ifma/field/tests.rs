use num_bigint::BigUint;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const MAX_LIMB: u64 = (1 << 51) + (1 << 18) - 1;

fn convert_limbs(limbs: Limbs) -> BigUint {
    limbs.iter().rev().fold(BigUint::ZERO, |value, limb| (value << 51) + limb)
}

/// Most limbs are extremes, because random values would practically never reach a rare carry.
fn generate_field(random: &mut StdRng) -> Field {
    const EXTREMES: [u64; 8] =
        [0, 1, LIMB_MASK - 19, LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, 1 << 51, MAX_LIMB];
    let mut generate_limb =
        || EXTREMES.get(random.random_range(0..10)).copied().unwrap_or(random.random_range(0..=MAX_LIMB));
    let mut limbs = [[0; LANE_COUNT]; 5].map(|lanes: [u64; LANE_COUNT]| lanes.map(|_| generate_limb()));
    let uniform_limb = generate_limb();
    limbs[1..].iter_mut().for_each(|lanes| lanes[0] = uniform_limb);
    Field(transmute!(limbs))
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn compare_with_integers() {
    let (modulus, mut random) = ((BigUint::from(1u8) << 255) - 19u8, StdRng::seed_from_u64(1));
    for _ in 0..20_000 {
        let (left, right) = (generate_field(&mut random), generate_field(&mut random));
        let results = [left, left.add(right), left.subtract(right), left.multiply(right)];
        for lane in 0..LANE_COUNT {
            let operands = [left, right].map(|operand| operand.split_lanes()[lane]);
            let [a, b] = operands.map(convert_limbs);
            let expected_values: [BigUint; 4] = [a.clone(), &a + &b, &a + &modulus * 2u8 - &b, &a * &b];
            for (result, expected) in results.iter().zip(expected_values) {
                assert!(result.split_lanes()[lane].iter().all(|limb| *limb <= MAX_LIMB), "{operands:?}");
                let encoding = result.encode_lanes()[lane];
                assert_eq!(BigUint::from_bytes_le(&encoding), expected % &modulus, "{operands:?}");
                assert_eq!(convert_limbs(decode_limbs(&encoding)), BigUint::from_bytes_le(&encoding));
            }
        }
    }
}

#[test]
#[expect(unsafe_code, reason = "the instructions are selected at run time")]
fn operations_equal_those_of_integers_and_keep_the_limb_bound() {
    if crate::is_supported() {
        // SAFETY: `is_supported` has detected the function's target features.
        unsafe { compare_with_integers() }
    } else {
        // The test runner has no status for a skip at run time, and captures `eprintln!`.
        let notice = b"skipped: the tests of the vector arithmetic need a processor with AVX-512 IFMA\n";
        std::io::Write::write_all(&mut std::io::stderr(), notice).unwrap();
    }
}
