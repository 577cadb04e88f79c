//! ECDSA recovery with OpenVM's instructions for modular arithmetic and for curves.
//!
//! Their results are only congruent to the true ones, and the prover chooses which representative.
//! So each result is required to be reduced before its bytes are read.

extern crate alloc;

use std::ops::Neg;

use alloy_primitives::{Signature, U256, uint};
use openvm_algebra_guest::moduli_macros::{moduli_declare, moduli_init};
use openvm_algebra_guest::{DivUnsafe, IntMod, Sqrt};
use openvm_ecc_guest::Group;
use openvm_ecc_guest::sw_macros::{sw_declare, sw_init};
use openvm_ecc_guest::weierstrass::{CachedMulTable, IntrinsicCurve, WeierstrassPoint};

// The field's modulus, then the group's order, as in the backend's configuration of the VM.
moduli_declare! {
    Coordinate { modulus = "0xfffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f" },
    Scalar { modulus = "0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141" },
}
moduli_init! {
    "0xfffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f",
    "0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141"
}
sw_declare! { Secp256k1Point { mod_type = Coordinate, b = B } }
sw_init! { "Secp256k1Point" }

const B: Coordinate = coordinate(uint!(7_U256));
const GENERATOR: Secp256k1Point = Secp256k1Point {
    x: coordinate(uint!(0x79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798_U256)),
    y: coordinate(uint!(0x483ada7726a3c4655da4fbfc0e1108a8fd17b448a68554199c47d08ffb10d4b8_U256)),
};
/// In bits. The vendor's own `k256` uses the same.
const WINDOW: usize = 4;

const fn coordinate(value: U256) -> Coordinate {
    Coordinate::from_const_bytes(value.to_le_bytes())
}

struct Secp256k1;

impl IntrinsicCurve for Secp256k1 {
    type Scalar = Scalar;
    type Point = Secp256k1Point;

    fn msm(scalars: &[Scalar], points: &[Secp256k1Point]) -> Secp256k1Point {
        scalars.iter().for_each(Scalar::assert_reduced);
        CachedMulTable::<Self>::new_with_prime_order(points, WINDOW).windowed_mul(scalars)
    }
}

/// A [`coppice_evm::Recover`]: `(s R - hash G) / r`.
pub(crate) fn recover(signature: &Signature, hash: U256) -> Option<[u8; 64]> {
    let x = coordinate(signature.r());
    // `sqrt` checks the prover's hint either way: a root, or a proof that there is none.
    let root = (&x * &x * &x + &B).sqrt()?;
    root.assert_reduced();
    let is_odd = root.as_le_bytes()[0] & 1 == 1;
    let y = if is_odd == signature.v() { root } else { -root };
    y.assert_reduced();

    let scalar = |value: U256| Scalar::from_const_bytes(value.to_le_bytes());
    let [r, s, hash] = [signature.r(), signature.s(), hash].map(scalar);
    let scalars = [(-hash).div_unsafe(&r), s.div_unsafe(&r)];
    let key = Secp256k1::msm(&scalars, &[GENERATOR, Secp256k1Point { x, y }]);
    key.x().assert_reduced();
    key.y().assert_reduced();
    if key.is_identity() {
        return None;
    }
    [key.x().to_be_bytes(), key.y().to_be_bytes()].as_flattened().try_into().ok()
}
