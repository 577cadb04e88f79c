//! The signature in an [`Endorsement`].

use bytes::Bytes;
use coppice_market::{Endorsement, Stage};
use coppice_proof::Digest;

use crate::{Key, NetworkId, Purpose, Signature, codec};

const PURPOSE: Purpose = Purpose("Coppice endorsement v1\n");

/// Signs that the change with the digest `proposal` is through `stage`.
pub fn endorse(key: &Key, network: NetworkId, proposal: Digest, stage: Stage) -> Endorsement {
    let signature = key.sign(PURPOSE, network, &codec::encode(&(proposal, stage)));
    let signature = Bytes::copy_from_slice(&signature.0);
    Endorsement { coordinator: key.address(), stage, signature }
}

/// Whether whoever `word` names signed it, for this `proposal`.
pub(crate) fn is_genuine(word: &Endorsement, network: NetworkId, proposal: Digest) -> bool {
    let payload = codec::encode(&(proposal, word.stage));
    let signer = |signature| Signature(signature).recover(PURPOSE, network, &payload).ok();
    word.signature[..].try_into().ok().and_then(signer) == Some(word.coordinator)
}
