//! The part of a [`Generation`](crate::Generation) that gives up changes of members. Its format is
//! frozen, since a backup may run an earlier release, which reads this and nothing else.
//!
//! Anybody can replay the [`Promotion`] of a lost change, and so stop the restored nodes. A rollback
//! voids every change between the era that it keeps and its `next_serial`, known or not. The next
//! change takes that serial, so no later change has the digest of a lost one.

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
    /// An unsigned rollback to the present era of `kept`.
    pub(crate) fn new(kept: &Anchor, next_serial: u64) -> Rollback {
        let (network, kept) = (kept.network(), kept.present().clone());
        Rollback { network, next_serial, kept, signatures: BTreeMap::new() }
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
    pub(crate) fn sign(&mut self, key: &Key) {
        let signature = key.sign(PURPOSE, self.network, &self.payload());
        self.signatures.insert(key.address(), Bytes::copy_from_slice(&signature.0));
    }

    /// The members of the kept era who have signed.
    fn signers(&self) -> BTreeSet<Address> {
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
    fn voids(&self, serial: u64) -> bool {
        self.kept.serial < serial && serial < self.next_serial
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
