//! Eight points of edwards25519 at once, with the complete formulas of RFC 8032, section 5.1.4.

use super::field::{Field, LANE_COUNT, Limbs, ONE, decode_limbs};

const CURVE_D: Limbs =
    [929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575];
const SQRT_MINUS_ONE: Limbs =
    [1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133];

/// Extended coordinates. The formulas are complete, so `z` is never zero.
#[derive(Clone, Copy)]
pub struct Point {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

#[derive(Clone, Copy)]
pub struct AffinePoint {
    x: Field,
    y: Field,
}

/// The form of a point that is cheapest to add.
#[derive(Clone, Copy)]
pub struct Addend {
    pub y_plus_x: Field,
    pub y_minus_x: Field,
    /// `2 * d * x * y`.
    pub product: Field,
}

impl Point {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn create_identity() -> Self {
        let (zero, one) = (Field::broadcast([0; 5]), Field::broadcast(ONE));
        Self { x: zero, y: one, z: one, t: zero }
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn complete_formula(e: Field, f: Field, g: Field, h: Field) -> Self {
        Self { x: e.multiply(f), y: g.multiply(h), z: f.multiply(g), t: e.multiply(h) }
    }

    /// Subtracts `addend` in the lanes whose bits are set in `negation_mask`, and adds it in the others.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, addend: &Addend, negation_mask: u8) -> Self {
        let a = self.y.subtract(self.x).multiply(addend.y_minus_x.blend(negation_mask, addend.y_plus_x));
        let b = self.y.add(self.x).multiply(addend.y_plus_x.blend(negation_mask, addend.y_minus_x));
        let (c, d) = (self.t.multiply(addend.product), self.z.add(self.z));
        let (difference, sum) = (d.subtract(c), d.add(c));
        let (f, g) = (difference.blend(negation_mask, sum), sum.blend(negation_mask, difference));
        Self::complete_formula(b.subtract(a), f, g, b.add(a))
    }

    /// Returns `2^count` times the point.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn double(mut self, count: usize) -> Self {
        for _ in 0..count {
            let (a, b, z_squared) = (self.x.square(), self.y.square(), self.z.square());
            let (g, h) = (a.subtract(b), a.add(b));
            let (e, f) = (h.subtract(self.x.add(self.y).square()), z_squared.add(z_squared).add(g));
            self = Self::complete_formula(e, f, g, h);
        }
        self
    }

    /// Takes the lanes of `other` whose bits are set in `mask`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn blend(&self, mask: u8, other: &Self) -> Self {
        Self {
            x: self.x.blend(mask, other.x),
            y: self.y.blend(mask, other.y),
            z: self.z.blend(mask, other.z),
            t: self.t.blend(mask, other.t),
        }
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn normalize_all(points: &[Self]) -> Vec<AffinePoint> {
        let mut inverses: Vec<_> = points.iter().map(|point| point.z).collect();
        Field::invert_all(&mut inverses);
        let normalize = |(point, inverse): (&Self, Field)| AffinePoint {
            x: point.x.multiply(inverse),
            y: point.y.multiply(inverse),
        };
        points.iter().zip(inverses).map(normalize).collect()
    }
}

impl AffinePoint {
    /// Decodes one point into every lane. Like ZIP-215, it accepts encodings that are not canonical.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn decode(bytes: &[u8; 32]) -> Option<Self> {
        let (y, one) = (Field::broadcast(decode_limbs(bytes)), Field::broadcast(ONE));
        let (u, v) = (y.square().subtract(one), y.square().multiply(Field::broadcast(CURVE_D)).add(one));
        let candidate = u.multiply(u.multiply(v).compute_root_power());
        let is_root = |x: &Field| v.multiply(x.square()).encode_lanes() == u.encode_lanes();
        let x =
            [candidate, candidate.multiply(Field::broadcast(SQRT_MINUS_ONE))].into_iter().find(is_root)?;
        let has_sign = x.encode_lanes()[0][0] & 1 == bytes[31] >> 7;
        Some(Self { x: if has_sign { x } else { x.negate() }, y })
    }

    /// Returns the canonical encoding of each lane.
    pub fn encode_lanes(&self) -> [[u8; 32]; LANE_COUNT] {
        let mut encodings = self.y.encode_lanes();
        for (encoding, x) in encodings.iter_mut().zip(self.x.encode_lanes()) {
            encoding[31] |= x[0] << 7;
        }
        encodings
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn prepare_addend(&self) -> Addend {
        let product = self.x.multiply(self.y).multiply(Field::broadcast(CURVE_D));
        Addend {
            y_plus_x: self.y.add(self.x),
            y_minus_x: self.y.subtract(self.x),
            product: product.add(product),
        }
    }
}
