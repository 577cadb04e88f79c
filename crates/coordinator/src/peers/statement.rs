//! Signatures on what consensus says of a node and has others pass on: its incarnation.

use bytes::Bytes;
use coppice_consensus::NodeId;
use coppice_protocol::{Key, NetworkId, Purpose, Signature};

use super::node_id;

const PURPOSE: Purpose = Purpose("Coppice incarnation v1\n");

pub(super) fn sign(key: &Key, network: NetworkId, statement: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&key.sign(PURPOSE, network, statement).0)
}

pub(super) fn signer(network: NetworkId, statement: &[u8], signature: &[u8]) -> Option<NodeId> {
    Signature(signature.try_into().ok()?).recover(PURPOSE, network, statement).ok().map(node_id)
}

#[cfg(test)]
mod tests {
    use coppice_proof::Digest;

    use super::*;

    #[test]
    fn a_signature_names_its_node_for_one_statement_only() {
        let (key, network) = (Key::from_seed(b"node"), NetworkId(Digest::ZERO));
        let (signature, own) = (sign(&key, network, b"1"), Some(node_id(key.address())));
        assert_eq!(signer(network, b"1", &signature), own);
        assert_ne!(signer(network, b"2", &signature), own);
        assert_eq!(signer(network, b"1", &[]), None);
    }
}
