//! The members' signatures of a balance sheet, as the bridge's contract checks them.

use std::collections::{BTreeMap, BTreeSet};

use coppice_market::{BalanceSheet, BridgeContract};
use coppice_proof::Address;

use crate::key::address_of;
use crate::{InvalidSignature, Key, Signature};

/// The pending sheet, with one coordinator's signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SheetSignature {
    /// What is signed.
    pub sheet: BalanceSheet,
    /// Those of whom a majority must sign it, ascending. They are not signed.
    pub committee: Vec<Address>,
    /// Nothing, if the coordinator is not among them.
    pub signature: Option<Signature>,
}

/// A sheet that the contract takes, once its parts have been published.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedSheet {
    /// What was signed.
    pub sheet: BalanceSheet,
    /// Those of whom the signers are a majority.
    pub committee: BTreeSet<Address>,
    /// Each signer's signature. The contract takes them in this order.
    pub signatures: BTreeMap<Address, Signature>,
}

impl Key {
    /// Signs a `sheet` for this `contract`, which pays by whatever a majority signs.
    pub fn sign_sheet(&self, contract: &BridgeContract, sheet: &BalanceSheet) -> Signature {
        self.sign_digest(contract.digest_to_sign(sheet).word())
    }
}

impl Signature {
    /// Who has signed this `sheet`. A signature of anything else gives an unrelated address.
    pub fn signer_of_sheet(
        &self,
        contract: &BridgeContract,
        sheet: &BalanceSheet,
    ) -> Result<Address, InvalidSignature> {
        self.recover_key(contract.digest_to_sign(sheet).word()).map(|key| address_of(&key))
    }
}
