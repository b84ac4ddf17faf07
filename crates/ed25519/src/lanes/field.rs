//! Arithmetic modulo `p = 2^255 - 19` on one element in each of `N` lanes.

mod avx2;
mod ifma;
#[cfg(test)]
mod tests;

pub use avx2::Avx2Field;
pub use ifma::IfmaField;

/// One element below `2^255`, least significant word first.
pub type Words = [u64; 4];
pub const ONE: Words = [1, 0, 0, 0];
/// One element in radix `2^51`.
type Limbs = [u64; 5];
const LIMB_MASK: u64 = (1 << 51) - 1;

/// A **reduced** value has the magnitude 1. Sums and differences have larger ones, which the operations limit.
/// `formulas_respect_the_magnitudes` checks the callers.
///
/// Only the methods of `InstructionSet` may name an implementation, because each needs its instructions.
pub trait Field<const N: usize>: Copy {
    /// The result is reduced.
    fn load_lanes(lanes: [&Words; N]) -> Self;

    /// `self` must be reduced.
    fn split_lanes(&self) -> [Limbs; N];

    /// Adds the magnitudes.
    fn add(&self, other: &Self) -> Self;

    /// `other` must be reduced. Raises the magnitude by 2.
    fn subtract(&self, other: &Self) -> Self;

    /// Accepts a magnitude up to 8.
    fn reduce(&self) -> Self;

    /// Accepts magnitudes up to 8 for `left` and up to 3 for `right`. The result is reduced.
    fn set_product(&mut self, left: &Self, right: &Self);

    /// Accepts a magnitude up to 3. The result is reduced.
    fn square(&self) -> Self;

    /// Takes the lanes of `other` whose bits are set in `mask`.
    fn blend(&self, mask: u8, other: &Self) -> Self;

    /// Like `set_product`. Assigning the result to a field costs a copy.
    #[inline(always)]
    fn multiply(&self, right: &Self) -> Self {
        let mut product = *self;
        product.set_product(self, right);
        product
    }

    fn broadcast(words: Words) -> Self {
        Self::load_lanes([&words; N])
    }

    /// Returns the canonical form of each lane. `self` must be reduced.
    fn encode_lanes(&self) -> [Words; N] {
        self.split_lanes().map(encode_limbs)
    }

    /// Returns `self^(2^count) * factor`.
    fn square_and_multiply(&self, count: usize, factor: &Self) -> Self {
        (0..count).fold(*self, |power, _| power.square()).multiply(factor)
    }

    /// Returns `self^((p - 5) / 8)`. Each `ones_n` is `self^(2^n - 1)`.
    fn compute_root_power(&self) -> Self {
        let ones_2 = self.square_and_multiply(1, self);
        let ones_5 = ones_2.square_and_multiply(2, &ones_2).square_and_multiply(1, self);
        let ones_10 = ones_5.square_and_multiply(5, &ones_5);
        let ones_25 = ones_10.square_and_multiply(10, &ones_10).square_and_multiply(5, &ones_5);
        let ones_50 = ones_25.square_and_multiply(25, &ones_25);
        let ones_100 = ones_50.square_and_multiply(50, &ones_50);
        let ones_250 = ones_100.square_and_multiply(100, &ones_100).square_and_multiply(50, &ones_50);
        ones_250.square_and_multiply(2, self)
    }

    /// Inverts all `values` with one exponentiation. No lane of any may be zero.
    fn invert_all(values: &mut [Self]) {
        let mut product = Self::broadcast(ONE);
        let mut prefixes = Vec::with_capacity(values.len());
        for value in values.iter() {
            prefixes.push(product);
            product = product.multiply(value);
        }
        // `p - 2 = 8 * (p - 5) / 8 + 3`.
        let mut inverse =
            product.compute_root_power().square_and_multiply(3, &product.square().multiply(&product));
        for (value, prefix) in values.iter_mut().zip(&prefixes).rev() {
            (*value, inverse) = (inverse.multiply(prefix), inverse.multiply(value));
        }
    }
}

/// Implements `Field` with the functions of the same names in the calling module, which have target features.
macro_rules! impl_field {
    ($name:ty, $lane_count:literal) => {
        #[expect(unsafe_code, reason = "the instructions are selected at run time")]
        impl super::Field<$lane_count> for $name {
            super::impl_field!(@load_lanes(lanes: [&Words; $lane_count]) -> Self);
            super::impl_field!(@split_lanes(self: &Self) -> [Limbs; $lane_count]);
            super::impl_field!(@add(self: &Self, other: &Self) -> Self);
            super::impl_field!(@subtract(self: &Self, other: &Self) -> Self);
            super::impl_field!(@reduce(self: &Self) -> Self);
            super::impl_field!(@set_product(self: &mut Self, left: &Self, right: &Self) -> ());
            super::impl_field!(@square(self: &Self) -> Self);
            super::impl_field!(@blend(self: &Self, mask: u8, other: &Self) -> Self);
        }
    };
    (@$method:ident($($argument:ident: $type:ty),*) -> $output:ty) => {
        #[inline(always)]
        fn $method($($argument: $type),*) -> $output {
            // SAFETY: every call starts from an `InstructionSet`, which has detected the target features.
            unsafe { $method($($argument),*) }
        }
    };
}
use impl_field;

fn encode_limbs(mut limbs: Limbs) -> Words {
    // The value is below `2 * p`, and it is at least `p` exactly if adding 19 carries into bit 255.
    let mut carry = 19 * limbs.iter().fold(19, |carry, limb| (limb + carry) >> 51);
    for limb in &mut limbs {
        (*limb, carry) = ((*limb + carry) & LIMB_MASK, (*limb + carry) >> 51);
    }
    let [a, b, c, d, e] = limbs;
    [a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12]
}
