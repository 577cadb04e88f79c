//! What coordinators of two releases say to each other, against the bytes of release 0.1.0.

use coppice_golden::values;
use coppice_market::Membership;
use coppice_proof::Address;
use coppice_protocol::NetworkId;

use super::{Topic, VERSION, node_id, statement};

#[test]
fn the_headers_and_standings_of_the_first_release_are_unchanged() {
    assert!(values::<(u8, Topic)>("peer-header").iter().all(|(version, _)| *version == VERSION));
    values::<[Membership; 2]>("standing");
}

#[test]
fn an_incarnation_that_the_first_release_signed_still_names_its_node() {
    type Signed = (Address, NetworkId, Vec<u8>, Vec<u8>);
    for (address, network, said, signature) in values::<Signed>("incarnation") {
        assert_eq!(statement::signer(network, &said, &signature), Some(node_id(address)));
    }
}
