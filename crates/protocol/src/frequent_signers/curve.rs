//! Sums of public points of secp256k1. libsecp256k1 adds points only in constant time, which takes twice as long.

use ruint::aliases::{U256, U512};
use ruint::uint;
use secp256k1::PublicKey;

use super::field::Element;

/// The curve's endomorphism: a point `(x, y)` times the scalar λ is `(BETA * x, y)`.
const BETA: Element =
    Element(uint!(0x7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee_U256));
/// `A1 - MINUS_B1 * λ` and `A2 + A1 * λ` are both multiples of the curve's order.
const A1: U256 = uint!(0x3086d221a7d46bcde86c90e49284eb15_U256);
const MINUS_B1: U256 = uint!(0xe4437ed6010e88286f547fa90abfe4c3_U256);
const A2: U256 = uint!(0x114ca50f7a8e2f3f657c1108d9d44cfd8_U256);
/// Each half that [`split`] gives lies between -2^130 and 2^130.
pub(super) const HALF_BITS: usize = 131;

/// Gives `[plain, twisted]` in two's complement, such that `scalar = plain + twisted * λ`.
/// This is the method of Gallant, Lambert and Vanstone (GLV). It divides by 2^256 in place of the order.
pub(super) fn split(scalar: U256) -> [U256; 2] {
    let quotient = |factor: U256| {
        let product: U512 = scalar.widening_mul(factor);
        U256::from(product >> U256::BITS) + U256::from(product.bit(U256::BITS - 1))
    };
    let (first, second) = (quotient(A1), quotient(MINUS_B1));
    // These operators wrap around.
    [scalar - first * A1 - second * A2, first * MINUS_B1 - second * A1]
}

/// A point in affine coordinates. It fills one cache line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(align(64))]
pub(super) struct Point {
    pub(super) x: Element,
    pub(super) y: Element,
}

impl Point {
    pub(super) fn negated_if(self, is_negative: bool) -> Point {
        Point { y: [self.y, Element::ZERO - self.y][usize::from(is_negative)], ..self }
    }
}

impl From<PublicKey> for Point {
    fn from(key: PublicKey) -> Point {
        let bytes = key.serialize_uncompressed();
        let [x, y] = [&bytes[1..33], &bytes[33..]].map(U256::from_be_slice).map(Element);
        Point { x, y }
    }
}

/// The point `(x / zz, y / zzz)`, in the coordinates that are known as XYZZ.
///
/// Adding a point to itself or to its negation *spoils* a sum: `zz` and `zzz` are zero from then on.
#[derive(Clone, Copy)]
pub(super) struct Sum {
    x: Element,
    y: Element,
    zz: Element,
    zzz: Element,
}

impl From<Point> for Sum {
    fn from(Point { x, y }: Point) -> Sum {
        Sum { x, y, zz: Element::ONE, zzz: Element::ONE }
    }
}

impl Sum {
    pub(super) fn plus(&self, point: &Point) -> Sum {
        let (run, rise) = (point.x * self.zz - self.x, point.y * self.zzz - self.y);
        let run_squared = run * run;
        let (run_cubed, scaled_x) = (run * run_squared, self.x * run_squared);
        let x = rise * rise - run_cubed - scaled_x - scaled_x;
        let y = rise * (scaled_x - x) - self.y * run_cubed;
        Sum { x, y, zz: self.zz * run_squared, zzz: self.zzz * run_cubed }
    }

    /// The sum times λ.
    pub(super) fn twisted(self) -> Sum {
        Sum { x: self.x * BETA, ..self }
    }

    /// Nothing, if the sum is spoilt.
    pub(super) fn point(&self) -> Option<Point> {
        Some(self.scaled(self.zzz.inverse()?))
    }

    /// The same for many sums, with one inversion for all (Montgomery's trick).
    pub(super) fn points(sums: &[Sum]) -> Option<Vec<Point>> {
        let mut products = vec![Element::ONE];
        sums.iter().for_each(|sum| products.push(products[products.len() - 1] * sum.zzz));
        let (mut inverse, mut points) =
            (products.pop()?.inverse()?, Vec::with_capacity(sums.len()));
        for (sum, earlier_product) in sums.iter().zip(products).rev() {
            points.push(sum.scaled(inverse * earlier_product));
            inverse = inverse * sum.zzz;
        }
        points.reverse();
        Some(points)
    }

    fn scaled(&self, inverse_of_zzz: Element) -> Point {
        let inverse_of_z = self.zz * inverse_of_zzz;
        Point { x: self.x * inverse_of_z * inverse_of_z, y: self.y * inverse_of_zzz }
    }
}

#[cfg(test)]
mod tests {
    use secp256k1::SecretKey;

    use super::*;

    #[test]
    fn a_sum_that_meets_its_own_point_or_the_negation_gives_no_point_ever_after() {
        let [oak, ash] =
            [1, 2].map(|it| SecretKey::from_secret_bytes([it; 32]).unwrap().public_key());
        let (sum, both) =
            (Sum::from(Point::from(oak)).plus(&ash.into()), oak.combine(&ash).unwrap());
        assert_eq!(sum.point(), Some(both.into()));
        for is_negative in [false, true] {
            let spoilt = sum.plus(&Point::from(both).negated_if(is_negative));
            assert_eq!(spoilt.point(), None);
            assert_eq!(spoilt.twisted().plus(&oak.into()).point(), None);
        }
    }
}
