//! ECDSA recovery with SP1's instructions for modular products and for curves.

use alloy_primitives::{Signature, U256, uint};
use sp1_lib::{io, secp256k1::Secp256k1Point as Point, sys_bigint, utils::AffinePoint};

const MODULUS: U256 =
    uint!(0xfffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f_U256);
const ORDER: U256 = uint!(0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141_U256);
const B: U256 = uint!(7_U256);
/// Not a square modulo `MODULUS`. So of `a` and `3 a`, exactly one is a square unless `a` is zero.
const NON_SQUARE: U256 = uint!(3_U256);
/// How SP1's hook for recovery names secp256k1.
const CURVE: u8 = 1;

/// A [`coppice_evm::Recover`]: `(s R - hash G) / r`.
pub(crate) fn recover(signature: &Signature, hash: U256) -> Option<[u8; 64]> {
    let (r, s) = (signature.r(), signature.s());
    let (y, inverse) = checked_hints(r, signature.v())?;
    let (of_generator, of_point) =
        (product(ORDER - hash, inverse, ORDER), product(s, inverse, ORDER));

    // Shamir's trick: one pass of doublings for both multiples.
    let point = Point::new([*r.as_limbs(), *y.as_limbs()].as_flattened().try_into().ok()?);
    let mut both = point;
    both.complete_add_assign(&Point::GENERATOR_T);
    let mut key = Point::identity();
    for bit in (0..U256::BITS).rev() {
        key.double();
        match (of_generator.bit(bit), of_point.bit(bit)) {
            (true, true) => key.complete_add_assign(&both),
            (true, false) => key.complete_add_assign(&Point::GENERATOR_T),
            (false, true) => key.complete_add_assign(&point),
            (false, false) => {}
        }
    }
    if key.is_identity() {
        return None;
    }
    let (x, y) = key.limbs_ref().split_at(4);
    [x, y].map(|it| U256::from_limbs_slice(it).to_be_bytes::<32>()).as_flattened().try_into().ok()
}

/// The `y` of the point whose `x` is `r`, and `1 / r`. The prover supplies them, or else a root
/// that shows that there is no such point. A false hint ends the execution.
fn checked_hints(r: U256, is_odd: bool) -> Option<(U256, U256)> {
    let square = |value| product(value, value, MODULUS);
    // This is never zero: a point with `y = 0` has order 2, and the group's order is odd.
    let y_squared = product(square(r), r, MODULUS).add_mod(B, MODULUS);
    let [r_bytes, y_squared_bytes] = [r, y_squared].map(|it| it.to_be_bytes::<32>());
    let request = [&[CURVE | u8::from(is_odd) << 7][..], &r_bytes, &y_squared_bytes].concat();
    io::write(io::FD_ECRECOVER_HOOK, &request);

    let hint = || U256::from_be_slice(&io::read_vec());
    if hint().is_zero() {
        let root = hint();
        assert!(root < MODULUS && square(root) == product(y_squared, NON_SQUARE, MODULUS));
        return None;
    }
    let (y, inverse) = (hint(), hint());
    assert!(y < MODULUS && y.bit(0) == is_odd && square(y) == y_squared);
    assert!(inverse < ORDER && product(r, inverse, ORDER) == U256::ONE);
    Some((y, inverse))
}

/// The instruction's result is reduced.
fn product(left: U256, right: U256, modulus: U256) -> U256 {
    let mut result = [0; 4];
    // SAFETY: each pointer is to four aligned limbs.
    unsafe { sys_bigint(&mut result, 0, left.as_limbs(), right.as_limbs(), modulus.as_limbs()) };
    U256::from_limbs(result)
}
