//! Compares the equations with curve25519-dalek. Each test runs with every instruction set that the processor has.

use attestlog_ed25519::{Equation, InstructionSet, KeyTable};
use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Includes the points of small order, every encoding that is not canonical, and points with a torsion component.
fn list_encodings(random: &mut StdRng) -> Vec<[u8; 32]> {
    let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
    for (fill, high) in [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)] {
        encodings.extend((0..=255).map(|low| {
            let mut bytes = [fill; 32];
            (bytes[0], bytes[31]) = (low, high);
            bytes
        }));
    }
    encodings.extend((0..500).map(|_| random.random::<[u8; 32]>()));
    encodings
}

/// Half of the scalars consist of digits that are zero or at the limit of a sign.
fn generate_scalar(random: &mut StdRng) -> Scalar {
    match random.random_range(0..8) {
        0 => [Scalar::ZERO, Scalar::ONE, -Scalar::ONE][random.random_range(0..3)],
        1..4 => {
            let digit_bits = [6, 12][random.random_range(0..2)];
            let half = 1u64 << (digit_bits - 1);
            let extremes = [0, 1, half - 1, half, half + 1, 2 * half - 1];
            (0..252 / digit_bits).fold(Scalar::ZERO, |scalar, _| {
                scalar * Scalar::from(2 * half) + Scalar::from(extremes[random.random_range(0..6)])
            })
        }
        _ => Scalar::from_bytes_mod_order(random.random()),
    }
}

#[test]
fn table_exists_exactly_for_a_curve_point() {
    for encoding in list_encodings(&mut StdRng::seed_from_u64(1)) {
        let expected = CompressedEdwardsY(encoding).decompress().is_some();
        for instructions in InstructionSet::iter_supported() {
            assert_eq!(
                instructions.create_table(&encoding).is_some(),
                expected,
                "{instructions:?}, {encoding:?}"
            );
        }
    }
}

#[test]
fn equation_holds_exactly_for_the_canonical_encoding_of_the_result() {
    InstructionSet::iter_supported().for_each(compare_equations);
}

fn compare_equations(instructions: InstructionSet) {
    let mut random = StdRng::seed_from_u64(2);
    let keys: Vec<(KeyTable, EdwardsPoint)> = list_encodings(&mut random)
        .into_iter()
        .filter_map(|encoding| {
            instructions.create_table(&encoding).zip(CompressedEdwardsY(encoding).decompress())
        })
        .collect();
    for count in (0..=40).chain([255, 256, 257, 20_000]) {
        let generate_case = |index: usize| {
            let (key, point) = &keys[if count > keys.len() { index % keys.len() } else { index + count }];
            let (response, challenge) = (generate_scalar(&mut random), generate_scalar(&mut random));
            let result = response * ED25519_BASEPOINT_POINT - challenge * point;
            let mut commitment = result.compress().0;
            match random.random_range(0..6) {
                0 => commitment[random.random_range(0..32)] ^= 1 << random.random_range(0..8),
                1 => commitment[31] ^= 0x80,
                2 => commitment = (result + EIGHT_TORSION[random.random_range(1..8)]).compress().0,
                _ => {}
            }
            (Equation { key, commitment, response, challenge }, commitment == result.compress().0)
        };
        let (equations, expected): (Vec<_>, Vec<_>) = (0..count).map(generate_case).unzip();
        assert_eq!(instructions.check_equations(&equations), expected, "{instructions:?}, {count} equations");
    }
}
