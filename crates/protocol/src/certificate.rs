//! A majority's signed word that a batch is final, in a form that the EVM checks cheaply.
//!
//! Each member signs a [`FinalBatch`] as EIP-712 typed data. The domain's salt is the network's id, and
//! it names no chain, since a batch is final on all of them. `contracts/vectors.json` has examples.

use std::collections::{BTreeMap, BTreeSet};

use coppice_market::BatchRecord;
use coppice_proof::{Address, Digest, Profile, RollupName, Sequence, Settings, State, SystemName};
use sha3::{Digest as _, Keccak256};

use crate::key::address_of;
use crate::{InvalidSignature, Key, NetworkId, Signature};

const DOMAIN_TYPE: &str = "EIP712Domain(string name,string version,bytes32 salt)";
const BATCH_TYPE: &str = "FinalBatch(string rollup,uint64 sequence,string system,bytes settings,\
                          bytes32 data,bytes32 stateBefore,bytes32 stateAfter)";

/// What a certificate states. It has no epoch, since only one batch becomes final under a number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalBatch {
    /// The network on which it is final.
    pub network: NetworkId,
    /// Its rollup.
    pub rollup: RollupName,
    /// Its number.
    pub sequence: Sequence,
    /// The proof system that proved it.
    pub system: SystemName,
    /// The settings under which it was proved. They name the rollup's program.
    pub settings: Settings,
    /// The digest of its data.
    pub data: Digest,
    /// The rollup's state before it.
    pub state_before: State,
    /// The rollup's state after it.
    pub state_after: State,
}

/// One member's part of a certificate, with what the batch's record lacks for checking it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchSignature {
    /// The profile under which the batch was proved.
    pub profile: Profile,
    /// The present members, or those whom the network's bridge names, ascending. They are not signed.
    pub members: Vec<Address>,
    /// Its signature of the [`FinalBatch`].
    pub signature: Signature,
}

/// A majority's word, and not a proof, that a batch is final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    /// What was signed.
    pub batch: FinalBatch,
    /// The members of whom the signers are a majority.
    pub members: BTreeSet<Address>,
    /// Each signer's signature. A contract takes them in this order.
    pub signatures: BTreeMap<Address, Signature>,
}

impl FinalBatch {
    /// Nothing, unless the batch of this `record` is final. It was proved under `profile`.
    pub fn of(network: NetworkId, record: &BatchRecord, profile: &Profile) -> Option<Self> {
        let admission = record.admission;
        record.finality.map(|_| Self {
            network,
            rollup: admission.batch.rollup,
            sequence: admission.batch.sequence,
            system: profile.system,
            settings: profile.settings.clone(),
            data: record.data.digest,
            state_before: admission.start,
            state_after: admission.end,
        })
    }

    /// The hash that is signed.
    pub fn digest(&self) -> [u8; 32] {
        let salt = *self.network.0.as_bytes();
        let domain = [keccak(DOMAIN_TYPE), keccak("Coppice"), keccak("1"), salt];
        let mut sequence = [0; 32];
        sequence[24..].copy_from_slice(&self.sequence.0.to_be_bytes());
        let batch = [
            keccak(BATCH_TYPE),
            keccak(self.rollup.as_str()),
            sequence,
            keccak(self.system.as_str()),
            keccak(self.settings.as_bytes()),
            *self.data.as_bytes(),
            *self.state_before.0.as_bytes(),
            *self.state_after.0.as_bytes(),
        ];
        let (domain, batch) = (keccak(domain.as_flattened()), keccak(batch.as_flattened()));
        keccak([&[0x19, 0x01][..], &domain, &batch].concat())
    }

    /// Signs it with a member's `key`.
    pub fn sign(&self, key: &Key) -> Signature {
        key.sign_digest(self.digest())
    }

    /// Who has signed it. A signature of anything else gives an unrelated address.
    pub fn signer(&self, signature: &Signature) -> Result<Address, InvalidSignature> {
        signature.recover_key(self.digest()).map(|key| address_of(&key))
    }
}

fn keccak(bytes: impl AsRef<[u8]>) -> [u8; 32] {
    Keccak256::digest(bytes).into()
}
