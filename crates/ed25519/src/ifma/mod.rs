//! Evaluates one equation in each of eight lanes: 96 additions and 12 doublings, and a shared inversion.

mod field;
mod point;
mod table;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use once_cell::race::OnceBox;

use crate::Equation;
use field::LANE_COUNT;
use point::Point;
use table::{Multiples, ROW_BITS, ROW_COUNT, Selection};

const KEY_DIGIT_BITS: usize = 4;
/// All keys share the base point's table, so it can take 256 KiB.
const BASE_DIGIT_BITS: usize = 8;
const ROUND_COUNT: usize = ROW_BITS / KEY_DIGIT_BITS;
/// Bounds the points that wait for their inversion.
const MAX_EQUATIONS_PER_INVERSION: usize = 16 * LANE_COUNT;

pub type KeyMultiples = Multiples<KEY_DIGIT_BITS>;

#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn check_equations(equations: &[Equation]) -> Vec<bool> {
    // It has no lock, which a child of `fork` could inherit from a thread that the child lacks.
    static BASE: OnceBox<Multiples<BASE_DIGIT_BITS>> = OnceBox::new();
    let base = BASE
        .get_or_init(|| Multiples::new(&ED25519_BASEPOINT_COMPRESSED.0).expect("the base is a point").into());
    let mut verdicts = Vec::with_capacity(equations.len());
    for equations in equations.chunks(MAX_EQUATIONS_PER_INVERSION) {
        let points: Vec<_> = equations.chunks(LANE_COUNT).map(|lanes| evaluate_lanes(base, lanes)).collect();
        let encodings = Point::normalize_all(&points).into_iter().flat_map(|point| point.encode_lanes());
        verdicts
            .extend(equations.iter().zip(encodings).map(|(equation, actual)| equation.commitment == actual));
    }
    verdicts
}

/// Returns `response * B - challenge * A` for each of up to eight `equations`.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn evaluate_lanes(base: &Multiples<BASE_DIGIT_BITS>, equations: &[Equation]) -> Point {
    // Round `i` adds the digits that lie `KEY_DIGIT_BITS * i` bits above the start of a row: first those of the
    // challenge, then those of the response.
    let mut rounds = [[Selection::create_identity(); 2 * ROW_COUNT]; ROUND_COUNT];
    let get_round = |offset: usize| offset % ROW_BITS / KEY_DIGIT_BITS;
    for (lane, equation) in equations.iter().enumerate() {
        equation.key.0.select_entries(&equation.challenge, |offset, entry, is_negative| {
            rounds[get_round(offset)][offset / ROW_BITS].set_lane(lane, entry, !is_negative);
        });
        base.select_entries(&equation.response, |offset, entry, is_negative| {
            rounds[get_round(offset)][ROW_COUNT + offset / ROW_BITS].set_lane(lane, entry, is_negative);
        });
    }
    let mut sum = Point::create_identity();
    for (round, selections) in rounds.iter().enumerate().rev() {
        let has_base_digits = (round * KEY_DIGIT_BITS).is_multiple_of(BASE_DIGIT_BITS);
        let selections = if has_base_digits { &selections[..] } else { &selections[..ROW_COUNT] };
        for (index, selection) in selections.iter().enumerate() {
            selections.get(index + 2).inspect(|later| later.prefetch_entries());
            sum = sum.add(&selection.load_addend(), selection.negation_mask);
        }
        sum = sum.double(if round > 0 { KEY_DIGIT_BITS } else { 0 });
    }
    sum
}
