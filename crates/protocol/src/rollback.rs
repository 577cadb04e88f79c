//! A majority's decision that a restore from backups stands, though it has lost changes of members.
//!
//! Anybody can replay the [`Promotion`] of a lost change, and so stop the restored nodes. A rollback
//! voids every change between the era that it keeps and its `next_serial`, known or not. The next
//! change takes that serial, so no later change has the digest of a lost one.
//!
//! The serial comes from the wall clock, because a counter would be restored with the machines.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use coppice_market::{Membership, Proposal, Quorum};
use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::{Anchor, Key, Malformed, NetworkId, Promotion, Purpose, Signature, codec};

const PURPOSE: Purpose = Purpose("Coppice rollback v1\n");
const HEADER: &str = "\
# A rollback of a Coppice network: its signers give up every change of members after the one below,
# and all that was acknowledged since their backups. `coppice coordinator rollback` signs and installs it.
";

/// Signed offline, and in force only on the nodes whose operators have installed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollback {
    network: NetworkId,
    next_serial: u64,
    kept: Proposal,
    signatures: BTreeMap<Address, Bytes>,
}

impl Rollback {
    /// An unsigned rollback to the present era of `anchor`, decided at this time.
    pub fn new(anchor: &Anchor, unix_seconds: u64) -> Rollback {
        Rollback::keeping(anchor.present().clone(), anchor, unix_seconds)
    }

    /// The same to any era of `anchor`. It voids the anchor's later changes, whatever the time.
    pub fn keeping(kept: Proposal, anchor: &Anchor, unix_seconds: u64) -> Rollback {
        let strides = unix_seconds.max(anchor.latest().serial / Proposal::ROLLBACK_STRIDE + 2);
        let next_serial = strides.saturating_mul(Proposal::ROLLBACK_STRIDE);
        Rollback { network: anchor.network(), next_serial, kept, signatures: BTreeMap::new() }
    }

    /// The era from which the network goes on.
    pub fn kept(&self) -> &Proposal {
        &self.kept
    }

    /// The serial of the first change that counts again.
    pub fn next_serial(&self) -> u64 {
        self.next_serial
    }

    fn payload(&self) -> Bytes {
        codec::encode(&(self.kept.digest(), self.next_serial))
    }

    /// Adds the signature of `key`.
    pub fn sign(&mut self, key: &Key) {
        let signature = key.sign(PURPOSE, self.network, &self.payload());
        self.signatures.insert(key.address(), Bytes::copy_from_slice(&signature.0));
    }

    /// The members of the kept era who have signed.
    pub fn signers(&self) -> BTreeSet<Address> {
        let payload = self.payload();
        let signer = |member: &Address| {
            let signature = Signature(self.signatures.get(member)?[..].try_into().ok()?);
            signature.recover(PURPOSE, self.network, &payload).ok()
        };
        self.kept.addresses().into_iter().filter(|it| signer(it) == Some(*it)).collect()
    }

    /// Whether a majority of the kept era has signed.
    pub fn is_agreed(&self) -> bool {
        let signers = self.signers();
        Quorum::of([self.kept.addresses()]).is_met(|member| signers.contains(&member))
    }

    /// Whether it is of the network of `anchor`, and keeps one of that anchor's eras.
    pub fn fits(&self, anchor: &Anchor) -> bool {
        self.network == anchor.network()
            && self.kept.may_precede(self.next_serial)
            && anchor.membership().eras.iter().any(|era| era.agreement.proposal == self.kept)
    }

    /// Whether the change with this `serial` is one of those that are given up.
    pub fn voids(&self, serial: u64) -> bool {
        self.kept.serial < serial && serial < self.next_serial
    }

    /// The `anchor` without the changes that are given up, if it ends in one.
    pub fn undo_in(&self, anchor: &Anchor) -> Option<Anchor> {
        anchor.back_at(self.kept.serial).filter(|_| self.voids(anchor.latest().serial))
    }

    /// Whether `chain` goes beyond `anchor`, and only by changes that are given up.
    pub fn voids_chain(&self, chain: &Membership, anchor: &Anchor) -> bool {
        let next = Promotion::after(chain, anchor.latest().serial);
        next.is_some_and(|it| self.voids(it.proposal.serial))
            && chain.latest().serial < self.next_serial
    }

    /// The text of its file.
    pub fn to_toml(&self) -> String {
        format!("{HEADER}\n{}", toml::to_string(self).expect("a rollback has a TOML form"))
    }

    /// Reads its file. Nothing is checked.
    pub fn from_toml(text: &str) -> Result<Rollback, Malformed> {
        toml::from_str(text).map_err(|error| Malformed::new(error.message()))
    }
}
