//! A key's multiples, with which its signatures are checked by additions alone.
//!
//! A signature `(r, s, v)` on the digest `z` recovers to the key `Q` exactly if `(z/s) G + (r/s) Q` is the
//! point whose x is `r` and whose y has the parity `v`. With tables of the multiples of `G` and `Q`, that
//! point is a sum of 66 entries at most, and needs no doubling and no square root.

use std::iter;
use std::sync::LazyLock;

use ruint::aliases::U256;
use secp256k1::{PublicKey, SecretKey, constants};

use super::curve::{HALF_BITS, Point, Sum, split};
use crate::Signature;

const CURVE_ORDER: U256 = U256::from_be_bytes(constants::CURVE_ORDER);
/// A signer's table takes 45 kB, and about a millisecond to make.
const SIGNER_WINDOW_BITS: usize = 6;
/// The one table of the generator takes 1.4 MB.
const GENERATOR_WINDOW_BITS: usize = 12;
const MAX_TERMS: usize = 2 * (rows(SIGNER_WINDOW_BITS) + rows(GENERATOR_WINDOW_BITS));

static GENERATOR: LazyLock<Table> = LazyLock::new(|| {
    let one = SecretKey::from_secret_bytes(constants::ONE).expect("one is a secret key");
    Table::of(one.public_key(), GENERATOR_WINDOW_BITS)
});

/// The last row has room for a carry.
const fn rows(window_bits: usize) -> usize {
    HALF_BITS / window_bits + 1
}

/// A key's multiples by `digit * 2^(row * window_bits)`, for digits from 1 to half of `2^window_bits`.
pub(super) struct Table {
    pub(super) key: PublicKey,
    window_bits: usize,
    points: Vec<Point>,
}

impl Table {
    pub(super) fn of_signer(key: PublicKey) -> Table {
        Table::of(key, SIGNER_WINDOW_BITS)
    }

    fn of(key: PublicKey, window_bits: usize) -> Table {
        let mut doublings = iter::successors(Some(key), |it| it.combine(it).ok()).map(Point::from);
        let mut sums = Vec::new();
        for _ in 0..rows(window_bits) {
            let powers = Vec::from_iter(doublings.by_ref().take(window_bits));
            let from_two =
                iter::successors(Some(Sum::from(powers[1])), |it| Some(it.plus(&powers[0])));
            sums.extend(iter::once(powers[0].into()).chain(from_two).take(1 << (window_bits - 1)));
        }
        Table { key, window_bits, points: Sum::points(&sums).expect("the group has prime order") }
    }

    /// Entries whose sum is the key times `half`, each with whether it has to be negated first.
    fn terms(&self, mut half: U256) -> impl Iterator<Item = (&Point, bool)> {
        let (base, mut carry) = (1_usize << self.window_bits, false);
        self.points.chunks(base / 2).filter_map(move |row| {
            let window = (half.as_limbs()[0] as usize & (base - 1)) + usize::from(carry);
            half >>= self.window_bits;
            carry = window > base / 2;
            Some((&row[window.min(base - window).checked_sub(1)?], carry))
        })
    }

    /// True only if the `signature` on `digest` recovers to this table's key. The converse holds too,
    /// unless the key's owner has chosen a signature that spoils the [`Sum`].
    pub(super) fn confirms(&self, signature: &Signature, digest: [u8; 32]) -> bool {
        let Ok(signature) = signature.canonical() else { return false };
        let (parity, compact) = signature.serialize_compact();
        let [r, s] = [&compact[..32], &compact[32..]].map(U256::from_be_slice);
        let Some(inverse) = s.inv_mod(CURVE_ORDER) else { return false };
        let [of_generator, of_key] =
            [U256::from_be_bytes(digest), r].map(|it| it.mul_mod(inverse, CURVE_ORDER));
        sum_of_products([(self, of_key), (&GENERATOR, of_generator)])
            .is_some_and(|Point { x, y }| x.0 == r && u8::from(y.0.bit(0)) == parity.to_u8())
    }
}

/// Adds up each table's key times its scalar.
fn sum_of_products(products: [(&Table, U256); 2]) -> Option<Point> {
    let products = products.map(|(table, scalar)| (table, split(scalar)));
    let mut terms = Vec::with_capacity(MAX_TERMS);
    products.iter().for_each(|(table, [_, twisted])| terms.extend(table.terms(*twisted)));
    let twisted_terms = terms.len();
    products.iter().for_each(|(table, [plain, _])| terms.extend(table.terms(*plain)));
    // All are read before any is added, so that their cache misses overlap.
    std::hint::black_box(terms.iter().fold(0, |bits, (point, _)| bits ^ point.x.0.as_limbs()[0]));

    let add = |sum: Option<Sum>, &(point, is_negative): &(&Point, bool)| {
        let point = point.negated_if(is_negative);
        Some(sum.map_or_else(|| point.into(), |sum| sum.plus(&point)))
    };
    let (twisted, plain) = terms.split_at(twisted_terms);
    plain.iter().fold(twisted.iter().fold(None, add).map(Sum::twisted), add)?.point()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Key;

    fn times_generator(scalar: U256) -> Option<PublicKey> {
        Some(SecretKey::from_secret_bytes(scalar.to_be_bytes()).ok()?.public_key())
    }

    #[test]
    fn a_table_multiplies_as_the_library_does_whatever_the_carries() {
        let repeated = (0..=u8::MAX).map(|byte| U256::from_be_bytes([byte; 32]) % CURVE_ORDER);
        let powers = (0..U256::BITS).map(|bit| U256::ONE << bit);
        let near = powers.flat_map(|it| [it - U256::ONE, it, it + U256::ONE, CURVE_ORDER - it]);
        let narrow = Table::of_signer(GENERATOR.key);
        for scalar in repeated.chain(near) {
            let is_short = |half: U256| half.min(half.wrapping_neg()).bit_len() < HALF_BITS;
            assert!(split(scalar).into_iter().all(is_short));
            for table in [&narrow, &*GENERATOR] {
                let product = sum_of_products([(table, scalar), (table, U256::ZERO)]);
                assert_eq!(product, times_generator(scalar).map(Point::from));
            }
        }
    }

    /// The signature itself, its malleable twin, and copies with a flipped bit or an extreme half.
    fn variants(signature: Signature) -> Vec<Signature> {
        let with = |at: usize, bytes: &[u8], mut signature: Signature| {
            signature.0[at..at + bytes.len()].copy_from_slice(bytes);
            signature
        };
        let high_s = (CURVE_ORDER - U256::from_be_slice(&signature.0[32..64])).to_be_bytes::<32>();
        let other_parity = with(64, &[27 + 28 - signature.0[64]], signature);
        let mut all = vec![signature, other_parity, with(32, &high_s, other_parity)];
        all.extend((0..65).map(|at| with(at, &[signature.0[at] ^ (1 << (at % 8))], signature)));
        for half in [constants::ZERO, constants::ONE, constants::CURVE_ORDER, [u8::MAX; 32]] {
            all.extend([0, 32].map(|at| with(at, &half, signature)));
        }
        all
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn a_table_confirms_exactly_what_recovers_to_its_key(seed: [u8; 32], digest: [u8; 32]) {
            let key = Key::from_seed(&seed);
            let point = times_generator(U256::from_be_bytes(*key.secret())).unwrap();
            let table = Table::of_signer(point);
            for digest in [digest, constants::ZERO, constants::CURVE_ORDER, [u8::MAX; 32]] {
                prop_assert!(table.confirms(&key.sign_digest(digest), digest));
                let strangers = [Key::from_seed(b"ash").sign_digest(digest), key.sign_digest(seed)];
                for signature in variants(key.sign_digest(digest)).into_iter().chain(strangers) {
                    let recovers = signature.recover_key(digest) == Ok(point);
                    prop_assert_eq!(table.confirms(&signature, digest), recovers);
                }
            }
        }
    }
}
