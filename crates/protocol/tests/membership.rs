//! A client checks who the coordinators are, trusting none of them.

use coppice_market::{Agreement, Consent, Era, Membership, Timestamp};
use coppice_protocol::{GenesisFile, Key, Member, SignedRequest};

fn key(number: u8) -> Key {
    Key::from_seed(&[number])
}

fn member(number: u8) -> Member {
    Member {
        address: key(number).address(),
        rpc_url: "http://host:1".into(),
        peer: "host:2".into(),
    }
}

#[test]
fn each_era_needs_the_signatures_of_a_majority_of_the_one_before() {
    let genesis = GenesisFile::new("grove", [0, 1, 2].map(member).into());
    let then = |mut membership: Membership, members: &[u8], signers: &[u8]| {
        let proposal = membership.propose(members.iter().copied().map(member).collect());
        let consent = Consent {
            proposal: proposal.clone(),
            signed_at: Timestamp(1),
            lease_time: Default::default(),
        };
        let sign =
            |key: Key| SignedRequest::new(&key, genesis.id(), key.address(), consent.clone());
        let consents = signers.iter().map(|signer| sign(key(*signer)).encode()).collect();
        let agreement = Agreement { proposal, consents };
        membership.eras.push(Era {
            since: Timestamp(2),
            corrected_since: None,
            agreement,
            given_up: Vec::new(),
        });
        membership
    };
    let founded = || Membership::founded_by(genesis.coordinators.clone());
    let changed = || then(founded(), &[2, 3, 4], &[0, 1]);
    let mut redirected = changed();
    redirected.eras[1].agreement.proposal.members[0].rpc_url = "http://trap:1".into();
    // A first change, signed by these, is given up for a second.
    let cancelled = |signers: &[u8]| {
        let mut membership = then(then(founded(), &[0, 1, 2, 3], signers), &[0, 1, 2], &[0, 1]);
        let given_up = membership.eras.remove(1).agreement;
        membership.eras[1].given_up.push(given_up);
        membership
    };
    let mut hushed_up = cancelled(&[0, 1]);
    hushed_up.eras[1].given_up.clear();

    assert_eq!(genesis.check_membership(&cancelled(&[0, 1])), Ok(()));
    assert_eq!(genesis.check_membership(&then(changed(), &[5], &[3, 4])), Ok(()));
    for forgery in [
        then(founded(), &[0], &[0, 0]),
        then(founded(), &[3, 4], &[3, 4]),
        then(changed(), &[0, 1], &[0, 1]),
        then(then(founded(), &[], &[0, 1]), &[9], &[]),
        redirected,
        cancelled(&[0]),
        hushed_up,
        Membership::founded_by(vec![member(9)]),
        Membership { eras: Vec::new(), ..founded() },
    ] {
        assert!(genesis.check_membership(&forgery).is_err(), "{forgery:?}");
    }
}
