//! The field of secp256k1's coordinates. Its time depends on the values, so it must never see a secret.

#![expect(clippy::suspicious_arithmetic_impl, reason = "each operation is made of others on limbs")]

use std::ops::{Mul, Sub};

use ruint::aliases::U256;
use secp256k1::constants::FIELD_SIZE;

const PRIME: U256 = U256::from_be_bytes(FIELD_SIZE);
/// 2^256 less the prime.
const EXCESS: u64 = 0x1_0000_03d1;

/// A number below the prime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Element(pub(super) U256);

impl Element {
    pub(super) const ZERO: Element = Element(U256::ZERO);
    pub(super) const ONE: Element = Element(U256::ONE);

    /// Zero has none.
    pub(super) fn inverse(self) -> Option<Element> {
        self.0.inv_mod(PRIME).map(Element)
    }
}

impl Sub for Element {
    type Output = Element;

    #[inline(always)]
    fn sub(self, other: Element) -> Element {
        let (difference, has_wrapped) = self.0.overflowing_sub(other.0);
        let excess = EXCESS & u64::from(has_wrapped).wrapping_neg();
        Element(difference.wrapping_sub(U256::from_limbs([excess, 0, 0, 0])))
    }
}

impl Mul for Element {
    type Output = Element;

    #[inline(always)]
    fn mul(self, other: Element) -> Element {
        let (left, right, mut wide) = (self.0.as_limbs(), other.0.as_limbs(), [0; 8]);
        for (row, factor) in left.iter().enumerate() {
            let mut carry = 0;
            for (limb, &other) in wide[row..].iter_mut().zip(right) {
                (*limb, carry) = factor.carrying_mul_add(other, *limb, carry);
            }
            wide[row + 4] = carry;
        }
        reduce(wide)
    }
}

/// Replaces each multiple of 2^256 by that multiple of [`EXCESS`], twice. The rest is below twice the prime.
#[inline(always)]
fn reduce(wide: [u64; 8]) -> Element {
    let (mut low, mut carry) = ([0; 4], 0);
    for place in 0..4 {
        (low[place], carry) = wide[place + 4].carrying_mul_add(EXCESS, wide[place], carry);
    }
    let (first, second) = carry.carrying_mul(EXCESS, 0);
    let (rest, has_wrapped) =
        U256::from_limbs(low).overflowing_add(U256::from_limbs([first, second, 0, 0]));
    if has_wrapped || (rest.as_limbs()[3] == u64::MAX && rest >= PRIME) {
        std::hint::cold_path();
        return Element(rest.wrapping_sub(PRIME));
    }
    Element(rest)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use ruint::aliases::U512;

    use super::*;

    /// Random limbs would almost never reach the last carries.
    fn limb() -> impl Strategy<Value = u64> {
        let near = |edge: u64| (-2..=2_i64).prop_map(move |step| edge.wrapping_add_signed(step));
        prop_oneof![any::<u64>(), Just(0), Just(u64::MAX), near(0), near(EXCESS.wrapping_neg())]
    }

    fn element() -> impl Strategy<Value = Element> {
        [limb(), limb(), limb(), limb()].prop_map(|limbs| Element(U256::from_limbs(limbs) % PRIME))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn agrees_with_long_division(one in element(), other in element()) {
            prop_assert_eq!((one * other).0, one.0.mul_mod(other.0, PRIME));
            prop_assert_eq!((one - other).0, one.0.add_mod(PRIME - other.0, PRIME));
            let product = one.inverse().map(|inverse| inverse * one);
            prop_assert_eq!(product, (one != Element::ZERO).then_some(Element::ONE));
        }
    }

    #[test]
    fn every_pattern_of_extreme_limbs_is_reduced() {
        let extremes = [0, 1, EXCESS.wrapping_neg(), u64::MAX];
        for pattern in 0..1 << 16 {
            let wide = std::array::from_fn(|place| extremes[pattern >> (2 * place) & 3]);
            assert_eq!(U512::from(reduce(wide).0), U512::from_limbs(wide) % U512::from(PRIME));
        }
    }
}
