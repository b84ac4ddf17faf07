//! One point of edwards25519 in each lane, with the complete formulas of RFC 8032, section 5.1.4.

use zerocopy::transmute;

use super::field::{Field, ONE, Words};

const CURVE_D: Words = [0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73];
const SQRT_MINUS_ONE: Words =
    [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];

/// Extended coordinates, which are reduced. The formulas are complete, so `z` is never zero.
#[derive(Clone, Copy)]
pub struct Point<F, const N: usize> {
    x: F,
    y: F,
    z: F,
    t: F,
}

/// The form of an affine point that is cheapest to add. It is half of the usual one, which saves doubling `z`.
pub struct Addend<F> {
    /// `(y + x) / 2`.
    pub half_sum: F,
    /// `(y - x) / 2`.
    pub half_difference: F,
    /// `d * x * y`.
    pub product: F,
}

impl<F: Field<N>, const N: usize> Point<F, N> {
    pub fn create_identity() -> Self {
        let (zero, one) = (F::broadcast([0; 4]), F::broadcast(ONE));
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// Decodes one point into every lane. Like ZIP-215, it accepts encodings that are not canonical.
    pub fn decode(bytes: &[u8; 32]) -> Option<Self> {
        let mut words: Words = transmute!(*bytes);
        words[3] &= u64::MAX >> 1;
        let (y, one) = (F::broadcast(words), F::broadcast(ONE));
        let (u, v) =
            (y.square().subtract(&one).reduce(), y.square().multiply(&F::broadcast(CURVE_D)).add(&one));
        let candidate = u.multiply(&u.multiply(&v).compute_root_power());
        let is_root = |x: &F| v.multiply(&x.square()).encode_lanes() == u.encode_lanes();
        let x = [candidate, candidate.multiply(&F::broadcast(SQRT_MINUS_ONE))].into_iter().find(is_root)?;
        let has_sign = x.encode_lanes()[0][0] & 1 == u64::from(bytes[31] >> 7);
        let x = if has_sign { x } else { F::broadcast([0; 4]).subtract(&x).reduce() };
        Some(Self { x, y, z: one, t: x.multiply(&y) })
    }

    /// Adds `addend`, with its `product` negated in the lanes whose bits are set in `negation_mask`. To subtract a
    /// point, the caller also swaps `half_sum` and `half_difference` in those lanes.
    #[inline(always)]
    pub fn add(&mut self, addend: &Addend<F>, negation_mask: u8) {
        let c = self.t.multiply(&addend.product);
        // Until they get their results, `x` and `y` hold the terms `A` and `B` of the formula, which saves two copies.
        let (y_minus_x, y_plus_x) = (self.y.subtract(&self.x), self.y.add(&self.x));
        self.x.set_product(&y_minus_x, &addend.half_difference);
        self.y.set_product(&y_plus_x, &addend.half_sum);
        let (difference, sum) = (self.z.subtract(&c), self.z.add(&c));
        self.z.set_product(&difference, &sum);
        let (f, g) = (difference.blend(negation_mask, &sum), sum.blend(negation_mask, &difference));
        let (e, h) = (self.y.subtract(&self.x), self.y.add(&self.x));
        self.x.set_product(&f, &e);
        self.y.set_product(&g, &h);
        self.t.set_product(&e, &h);
    }

    /// Multiplies the point by `2^count`. A doubling does not read `t`, so only the last one computes it.
    #[inline(always)]
    pub fn double(&mut self, count: usize) {
        for remaining_count in (0..count).rev() {
            let (a, b, z_squared) = (self.x.square(), self.y.square(), self.z.square());
            let (g, h) = (a.subtract(&b), a.add(&b));
            let (e, f) =
                (h.subtract(&self.x.add(&self.y).square()).reduce(), z_squared.add(&z_squared).add(&g));
            self.z.set_product(&f, &g);
            self.y.set_product(&g, &h);
            self.x.set_product(&f, &e);
            if remaining_count == 0 {
                self.t.set_product(&e, &h);
            }
        }
    }

    /// Takes the lanes of `other` whose bits are set in `mask`.
    pub fn blend(&self, mask: u8, other: &Self) -> Self {
        Self {
            x: self.x.blend(mask, &other.x),
            y: self.y.blend(mask, &other.y),
            z: self.z.blend(mask, &other.z),
            t: self.t.blend(mask, &other.t),
        }
    }

    /// Returns `x` and `y` of each of `points`, divided by its `get_divisor`.
    fn divide_all(points: &[Self], get_divisor: impl Fn(&Self) -> F) -> impl Iterator<Item = (F, F)> {
        let mut inverses: Vec<_> = points.iter().map(get_divisor).collect();
        F::invert_all(&mut inverses);
        points
            .iter()
            .zip(inverses)
            .map(|(point, inverse)| (point.x.multiply(&inverse), point.y.multiply(&inverse)))
    }

    /// Returns the canonical encoding of each lane of each of `points`.
    pub fn encode_all(points: &[Self]) -> Vec<[u8; 32]> {
        let mut encodings = Vec::with_capacity(N * points.len());
        for (x, y) in Self::divide_all(points, |point| point.z) {
            for (x, mut y) in x.encode_lanes().into_iter().zip(y.encode_lanes()) {
                y[3] |= x[0] << 63;
                encodings.push(transmute!(y));
            }
        }
        encodings
    }

    /// Their fields are reduced.
    pub fn prepare_addends(points: &[Self]) -> impl Iterator<Item = Addend<F>> {
        let curve_d = F::broadcast(CURVE_D);
        Self::divide_all(points, |point| point.z.add(&point.z)).map(move |(x, y)| Addend {
            half_sum: y.add(&x).reduce(),
            half_difference: y.subtract(&x).reduce(),
            product: x.add(&x).multiply(&y.add(&y)).multiply(&curve_d),
        })
    }
}
