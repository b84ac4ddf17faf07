//! Compares the equations with curve25519-dalek. On a processor without the instructions no table exists.

use attestlog_ed25519::{Equation, KeyTable, check_equations, is_supported};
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
    const EXTREME_BYTES: [u8; 8] = [0, 1, 0x7f, 0x80, 0x81, 0x88, 0x78, 0xff];
    match random.random_range(0..8) {
        0 => [Scalar::ZERO, Scalar::ONE, -Scalar::ONE][random.random_range(0..3)],
        1..4 => {
            let mut bytes = [0; 32].map(|_| EXTREME_BYTES[random.random_range(0..8)]);
            bytes[31] &= 0x0f;
            Scalar::from_bytes_mod_order(bytes)
        }
        _ => Scalar::from_bytes_mod_order(random.random()),
    }
}

#[test]
fn table_exists_exactly_for_a_curve_point() {
    for encoding in list_encodings(&mut StdRng::seed_from_u64(1)) {
        let expected = is_supported() && CompressedEdwardsY(encoding).decompress().is_some();
        assert_eq!(KeyTable::new(&encoding).is_some(), expected, "{encoding:?}");
    }
}

#[test]
fn equation_holds_exactly_for_the_canonical_encoding_of_the_result() {
    let mut random = StdRng::seed_from_u64(2);
    let keys: Vec<(KeyTable, EdwardsPoint)> = list_encodings(&mut random)
        .into_iter()
        .filter_map(|encoding| KeyTable::new(&encoding).zip(CompressedEdwardsY(encoding).decompress()))
        .collect();
    for count in (0..=40).chain([127, 128, 129, 20_000]).filter(|_| is_supported()) {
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
        assert_eq!(check_equations(&equations), expected, "{count} equations");
    }
}
