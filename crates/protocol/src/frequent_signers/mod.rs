//! Checks the signatures of keys that sign often, at about 40% of the cost of a recovery, by a [`table`] for each.
//!
//! A table can only confirm a signature. Any other signature is recovered, so the answer never depends on
//! which keys a node has tables for. Nothing here is secret, so nothing has to take constant time.

mod curve;
mod field;
mod table;

use std::collections::HashMap;
use std::fmt;
use std::sync::{Arc, OnceLock};

use coppice_proof::Address;
use parking_lot::Mutex;

use self::table::Table;
use crate::key::address_of;
use crate::{NetworkId, Purpose, Signature};

/// Signers are counted afresh after so many genuine signatures.
const SIGNATURES_PER_PERIOD: u32 = 1 << 16;
/// A key gets a table at so many signatures in one period. Their recoveries have cost more than the
/// table does, so signers that stop there can at most double a node's work.
const SIGNATURES_FOR_A_TABLE: u32 = 64;
/// A key with fewer signatures in a period loses its table.
const SIGNATURES_TO_KEEP_A_TABLE: u32 = 16;
/// These take 46 MB.
const MAX_TABLES: usize = 1_024;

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
    table: Option<Arc<OnceLock<Table>>>,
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
            Some(table) => table.key,
            None => match signature.recover_key(digest) {
                Ok(key) if address_of(&key) == signer => key,
                _ => return false,
            },
        };
        let to_fill = self.0.lock().count(signer);
        to_fill.inspect(|table| _ = table.set(Table::of_signer(key)));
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
    fn count(&mut self, signer: Address) -> Option<Arc<OnceLock<Table>>> {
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

#[cfg(test)]
mod tests {
    use coppice_proof::Digest;

    use super::*;
    use crate::Key;

    const NETWORK: NetworkId = NetworkId(Digest::ZERO);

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
