//! Checks the signatures of keys that sign often, at about 60% of the cost of a recovery.
//!
//! A signature `(r, s, v)` on the digest `z` recovers to the key `Q` exactly if `(z/s) G + (r/s) Q` is the
//! point whose x is `r` and whose y has the parity `v`. With tables of the multiples of `G` and `Q`, that
//! point is a sum of about 80 entries, and needs no doubling and no square root. libsecp256k1 adds them.
//!
//! A table can only confirm a signature. Any other signature is recovered, so the answer never depends on
//! which keys a node has tables for. Nothing here is secret, so nothing has to take constant time.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, OnceLock};
use std::{fmt, iter};

use coppice_proof::Address;
use parking_lot::Mutex;
use ruint::aliases::U256;
use secp256k1::{PublicKey, SecretKey, constants};

use crate::key::address_of;
use crate::{NetworkId, Purpose, Signature};

const CURVE_ORDER: U256 = U256::from_be_bytes(constants::CURVE_ORDER);
/// A signer's table takes 53 kB, and about 2 ms to make.
const SIGNER_WINDOW_BITS: usize = 5;
/// The one table of the generator takes 850 kB.
const GENERATOR_WINDOW_BITS: usize = 10;
/// Signers are counted afresh after so many genuine signatures.
const SIGNATURES_PER_PERIOD: u32 = 1 << 16;
/// A key gets a table at so many signatures in one period. Their recoveries have cost as much as the
/// table does, so signers that stop there can at most double a node's work.
const SIGNATURES_FOR_A_TABLE: u32 = 64;
/// A key with fewer signatures in a period loses its table.
const SIGNATURES_TO_KEEP_A_TABLE: u32 = 16;
/// These take 54 MB.
const MAX_TABLES: usize = 1_024;

static GENERATOR: LazyLock<Multiples> = LazyLock::new(|| {
    let one = SecretKey::from_secret_bytes(constants::ONE).expect("one is a secret key");
    Multiples::of(one.public_key(), GENERATOR_WINDOW_BITS)
});

/// Always gives the same answer as [`Signature::recover`].
#[derive(Default)]
pub(crate) struct FrequentSigners(Mutex<Period>);

#[derive(Default)]
struct Period {
    signers: HashMap<Address, Signer>,
    signatures: u32,
    /// Those that are being made count too.
    tables: usize,
}

#[derive(Default)]
struct Signer {
    signatures: u32,
    table: Option<Arc<OnceLock<Multiples>>>,
}

impl FrequentSigners {
    /// Whether the `signature` on `payload` recovers to `signer`.
    pub(crate) fn is_genuine(
        &self,
        signer: Address,
        signature: &Signature,
        (purpose, network, payload): (Purpose, NetworkId, &[u8]),
    ) -> bool {
        let digest = purpose.digest(network, payload);
        let table = self.0.lock().signers.get(&signer).and_then(|it| it.table.clone());
        let table = table.as_ref().and_then(|table| table.get());
        let key = match table.filter(|table| table.confirms(signature, digest)) {
            Some(table) => table.point(),
            None => match signature.recover_key(digest) {
                Ok(key) if address_of(&key) == signer => key,
                _ => return false,
            },
        };
        let to_fill = self.0.lock().count(signer);
        to_fill.inspect(|table| _ = table.set(Multiples::of(key, SIGNER_WINDOW_BITS)));
        true
    }
}

impl fmt::Debug for FrequentSigners {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} frequent signers", self.0.lock().tables)
    }
}

impl Period {
    /// Counts a genuine signature. Gives an empty table if its signer has just earned one.
    fn count(&mut self, signer: Address) -> Option<Arc<OnceLock<Multiples>>> {
        if self.signatures == SIGNATURES_PER_PERIOD {
            self.signers.retain(|_, it| {
                let signatures = std::mem::take(&mut it.signatures);
                it.table.is_some() && signatures >= SIGNATURES_TO_KEEP_A_TABLE
            });
            (self.signatures, self.tables) = (0, self.signers.len());
        }
        self.signatures += 1;
        let signer = self.signers.entry(signer).or_default();
        signer.signatures += 1;
        let has_earned = signer.table.is_none() && signer.signatures >= SIGNATURES_FOR_A_TABLE;
        (has_earned && self.tables < MAX_TABLES).then(|| {
            self.tables += 1;
            signer.table.insert(Arc::default()).clone()
        })
    }
}

/// A point's multiples by `digit * 2^(row * window_bits)`, for digits from 1 to half of `2^window_bits`.
struct Multiples {
    window_bits: usize,
    points: Vec<PublicKey>,
}

impl Multiples {
    fn of(mut point: PublicKey, window_bits: usize) -> Multiples {
        let sum = |one: &PublicKey, other| one.combine(&other).expect("the group has prime order");
        // The last row has room for a carry.
        let (rows, row_length) = (U256::BITS / window_bits + 1, 1 << (window_bits - 1));
        let mut points = Vec::with_capacity(rows * row_length);
        for _ in 0..rows {
            points.push(point);
            for _ in 1..row_length {
                points.push(sum(&point, points[points.len() - 1]));
            }
            point = sum(&points[points.len() - 1], points[points.len() - 1]);
        }
        Multiples { window_bits, points }
    }

    fn point(&self) -> PublicKey {
        self.points[0]
    }

    /// Entries whose sum is the point times `scalar`, each with whether it has to be negated first.
    fn terms(&self, mut scalar: U256) -> impl Iterator<Item = (&PublicKey, bool)> {
        let (base, mut carry) = (1_usize << self.window_bits, false);
        self.points.chunks(base / 2).filter_map(move |row| {
            let window = (scalar.as_limbs()[0] as usize & (base - 1)) + usize::from(carry);
            scalar >>= self.window_bits;
            carry = window > base / 2;
            let digit = if carry { base - window } else { window };
            Some((&row[digit.checked_sub(1)?], carry))
        })
    }

    /// Whether the `signature` on `digest` recovers to this table's point.
    fn confirms(&self, signature: &Signature, digest: [u8; 32]) -> bool {
        let Ok(signature) = signature.canonical() else { return false };
        let (parity, compact) = signature.serialize_compact();
        let [r, s] = [&compact[..32], &compact[32..]].map(U256::from_be_slice);
        let Some(inverse) = s.inv_mod(CURVE_ORDER) else { return false };
        let [of_generator, of_key] =
            [U256::from_be_bytes(digest), r].map(|it| it.mul_mod(inverse, CURVE_ORDER));
        let mut terms = Vec::with_capacity(U256::BITS / 3);
        terms.extend(iter::chain(self.terms(of_key), GENERATOR.terms(of_generator)));
        // All are copied before any is used, so that their cache misses overlap.
        let mut terms = Vec::from_iter(terms.iter().map(|&(point, negated)| (*point, negated)));
        terms.iter_mut().filter(|it| it.1).for_each(|(point, _)| *point = point.negate());
        let sum = PublicKey::combine_keys(&Vec::from_iter(terms.iter().map(|(point, _)| point)));
        // A compressed point is 2 plus the parity of its y, and then its x.
        sum.map(|sum| sum.serialize())
            .is_ok_and(|[tag, x @ ..]| tag == 2 + parity.to_u8() && x == compact[..32])
    }
}

#[cfg(test)]
mod tests {
    use coppice_proof::Digest;
    use proptest::prelude::*;

    use super::*;
    use crate::Key;

    const NETWORK: NetworkId = NetworkId(Digest::ZERO);

    fn times_generator(scalar: U256) -> Option<PublicKey> {
        Some(SecretKey::from_secret_bytes(scalar.to_be_bytes()).ok()?.public_key())
    }

    #[test]
    fn a_table_multiplies_as_the_library_does_whatever_the_carries() {
        let repeated = (0..=u8::MAX).map(|byte| U256::from_be_bytes([byte; 32]) % CURVE_ORDER);
        let powers = (0..U256::BITS).map(|bit| U256::ONE << bit);
        let near = powers.flat_map(|it| [it - U256::ONE, it, it + U256::ONE, CURVE_ORDER - it]);
        let narrow = Multiples::of(GENERATOR.point(), SIGNER_WINDOW_BITS);
        for scalar in repeated.chain(near) {
            for table in [&narrow, &*GENERATOR] {
                let signed =
                    |(&it, negated): (&PublicKey, _)| if negated { it.negate() } else { it };
                let terms = Vec::from_iter(table.terms(scalar).map(signed));
                let product = PublicKey::combine_keys(&Vec::from_iter(&terms)).ok();
                assert_eq!(product, times_generator(scalar));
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
            let table = Multiples::of(point, SIGNER_WINDOW_BITS);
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

    #[test]
    fn only_genuine_signatures_earn_a_table_and_it_vouches_for_no_other_key() {
        let (oak, ash) = (Key::from_seed(b"oak"), Key::from_seed(b"ash"));
        let signers = FrequentSigners::default();
        let passes_as_oak = |key: &Key| {
            let signature = key.sign(Purpose::REQUEST, NETWORK, b"pay");
            signers.is_genuine(oak.address(), &signature, (Purpose::REQUEST, NETWORK, b"pay"))
        };
        assert!((0..2 * SIGNATURES_FOR_A_TABLE).all(|_| !passes_as_oak(&ash)));
        assert!(signers.0.lock().signers.is_empty());
        assert!((0..2 * SIGNATURES_FOR_A_TABLE).all(|_| passes_as_oak(&oak)));
        assert_eq!(signers.0.lock().tables, 1);
        assert!(!passes_as_oak(&ash));
    }

    #[test]
    fn tables_are_bounded_and_go_to_the_keys_that_sign_now() {
        let mut period = Period::default();
        let address = |number: u32| Address(std::array::from_fn(|at| number.to_be_bytes()[at % 4]));
        for number in 0..5 * MAX_TABLES as u32 {
            (0..SIGNATURES_FOR_A_TABLE).for_each(|_| _ = period.count(address(number)));
            let tables = period.signers.values().filter(|it| it.table.is_some()).count();
            assert!(tables == period.tables && tables <= MAX_TABLES);
        }
        (0..=2 * SIGNATURES_PER_PERIOD).for_each(|_| _ = period.count(address(u32::MAX)));
        assert!(period.signers.len() == 1 && period.signers[&address(u32::MAX)].table.is_some());
    }
}
