//! Evaluates one equation in each lane of a vector: 65 additions and 18 doublings, and a shared inversion.
//!
//! The generic functions of the hot path are `inline(always)`, so that they get the target features of their caller.

mod field;
mod point;
mod table;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use once_cell::race::OnceBox;

use crate::Equation;
use field::{Avx2Field, Field, IfmaField};
use point::Point;
use table::{Multiples, ROW_BITS, Selection};

const KEY_DIGIT_BITS: usize = 6;
/// All keys share the base point's table, so it can take 2 MiB.
const BASE_DIGIT_BITS: usize = 12;
/// Bounds the points that wait for their inversion.
const MAX_EQUATIONS_PER_INVERSION: usize = 256;
/// An entry is requested from memory this many additions before its use.
const PREFETCH_DISTANCE: usize = 3;

type BaseTable = Multiples<BASE_DIGIT_BITS>;

/// 34 KiB of multiples of a public key. Every instruction set creates the same table.
pub struct KeyTable(Multiples<KEY_DIGIT_BITS>);

/// A value exists only if the processor supports these instructions.
#[derive(Clone, Copy, Debug)]
pub struct InstructionSet {
    has_ifma: bool,
}

impl InstructionSet {
    /// The fastest comes first.
    pub fn iter_supported() -> impl Iterator<Item = Self> {
        let has_ifma = is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma");
        let avx2 = is_x86_feature_detected!("avx2").then_some(Self { has_ifma: false });
        has_ifma.then_some(Self { has_ifma }).into_iter().chain(avx2)
    }

    /// Returns `None` if `key` is not a curve point.
    pub fn create_table(self, key: &[u8; 32]) -> Option<KeyTable> {
        self.create_multiples(key).map(KeyTable)
    }

    fn create_multiples<const DIGIT_BITS: usize>(self, point: &[u8; 32]) -> Option<Multiples<DIGIT_BITS>> {
        match self.has_ifma {
            true => Multiples::new::<IfmaField, _>(point),
            false => Multiples::new::<Avx2Field, _>(point),
        }
    }

    /// Returns, for each of `equations`, whether it holds.
    #[expect(unsafe_code, reason = "the instructions are selected at run time")]
    pub fn check_equations(self, equations: &[Equation]) -> Vec<bool> {
        // It has no lock, which a child of `fork` could inherit from a thread that the child lacks.
        static BASE: OnceBox<BaseTable> = OnceBox::new();
        let create_base =
            || self.create_multiples(&ED25519_BASEPOINT_COMPRESSED.0).expect("the base is a point");
        let mut verdicts = Vec::with_capacity(equations.len());
        for equations in equations.chunks(MAX_EQUATIONS_PER_INVERSION) {
            let base = BASE.get_or_init(|| create_base().into());
            // SAFETY: `iter_supported` has detected the function's target features.
            let encodings = unsafe {
                if self.has_ifma {
                    evaluate_with_ifma(base, equations)
                } else {
                    evaluate_with_avx2(base, equations)
                }
            };
            verdicts.extend(
                equations.iter().zip(encodings).map(|(equation, actual)| equation.commitment == actual),
            );
        }
        verdicts
    }
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn evaluate_with_ifma(base: &BaseTable, equations: &[Equation]) -> Vec<[u8; 32]> {
    evaluate_equations::<IfmaField, _>(base, equations)
}

#[target_feature(enable = "avx2")]
fn evaluate_with_avx2(base: &BaseTable, equations: &[Equation]) -> Vec<[u8; 32]> {
    evaluate_equations::<Avx2Field, _>(base, equations)
}

/// Returns the encoding of `response * B - challenge * A` for each of `equations`, and some more for unused lanes.
#[inline(always)]
fn evaluate_equations<F: Field<N>, const N: usize>(
    base: &BaseTable,
    equations: &[Equation],
) -> Vec<[u8; 32]> {
    let (mut points, mut selections) = (Vec::with_capacity(equations.len().div_ceil(N)), Vec::new());
    for equations in equations.chunks(N) {
        let equations: [_; N] = std::array::from_fn(|lane| equations.get(lane).unwrap_or(&equations[0]));
        let challenges = equations.map(|equation| equation.key.0.recode_scalar(&equation.challenge));
        let responses = equations.map(|equation| base.recode_scalar(&equation.response));
        // A round adds the digits that lie `shift` bits above the start of a row.
        selections.clear();
        for shift in (0..ROW_BITS).step_by(KEY_DIGIT_BITS).rev() {
            Selection::select_round(&challenges, shift, true, &mut selections);
            Selection::select_round(&responses, shift, false, &mut selections);
        }
        let (mut sum, mut shift) = (Point::<F, N>::create_identity(), selections[0].shift);
        selections[..PREFETCH_DISTANCE].iter().for_each(Selection::prefetch_entries);
        for (index, selection) in selections.iter().enumerate() {
            if let Some(later) = selections.get(index + PREFETCH_DISTANCE) {
                later.prefetch_entries();
            }
            sum.double(shift - selection.shift);
            shift = selection.shift;
            sum.add(&selection.load_addend(), selection.negation_mask);
        }
        points.push(sum);
    }
    Point::encode_all(&points)
}
