//! A client checks who the coordinators are, trusting none of them.

use coppice_market::{
    Agreement, Consent, Endorsement, Era, Membership, Proposal, Stage, Timestamp, Transition,
};
use coppice_protocol::log::endorse;
use coppice_protocol::{Anchor, GenesisFile, Key, Member, SignedRequest};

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

fn endorsed(
    genesis: &GenesisFile,
    proposal: &Proposal,
    stage: Stage,
    signers: &[u8],
) -> Vec<Endorsement> {
    signers.iter().map(|it| endorse(&key(*it), genesis.id(), proposal.digest(), stage)).collect()
}

/// An era whose change every key has endorsed.
fn era(genesis: &GenesisFile, since: Timestamp, agreement: Agreement) -> Era {
    let by_all = |stage| endorsed(genesis, &agreement.proposal, stage, &Vec::from_iter(0..10));
    let endorsements = [Stage::Learning, Stage::Joint].map(by_all).concat();
    Era { since, corrected_since: None, agreement, given_up: Vec::new(), endorsements }
}

/// Its members, who consented, and when.
type Change<'a> = (&'a [u8], &'a [u8], u64);

fn chain(genesis: &GenesisFile, changes: &[Change]) -> Membership {
    let mut membership = Membership::founded_by(genesis.coordinators.clone());
    for &(members, signers, time) in changes {
        let proposal = membership.propose(members.iter().copied().map(member).collect());
        let (signed_at, lease_time) = (Timestamp(time), Default::default());
        let consent = Consent { proposal: proposal.clone(), signed_at, lease_time };
        let sign =
            |key: Key| SignedRequest::new(&key, genesis.id(), key.address(), consent.clone());
        let consents = signers.iter().map(|signer| sign(key(*signer)).encode()).collect();
        membership.eras.push(era(genesis, signed_at, Agreement { proposal, consents }));
    }
    membership
}

#[test]
fn consents_alone_give_a_newcomer_no_vote_and_begin_no_era() {
    let genesis = GenesisFile::new("grove", [0, 1, 2].map(member).into());
    let founders = Anchor::of_founders(&genesis);
    let propose = |members: [u8; 3]| founders.membership().propose(members.map(member).into());
    let (proposal, rival) = (propose([0, 3, 4]), propose([0, 3, 5]));
    let (signed_at, lease_time) = Default::default();
    let consent = Consent { proposal: proposal.clone(), signed_at, lease_time };
    let sign = |key: Key| SignedRequest::new(&key, genesis.id(), key.address(), consent.clone());
    let consents = [0, 1].map(|signer| sign(key(signer)).encode()).into();
    let agreement = Agreement { proposal: proposal.clone(), consents };
    let by = |stage, signers: &[u8]| endorsed(&genesis, &proposal, stage, signers);
    let under_way = |endorsements| {
        let (agreement, stage) = (agreement.clone(), Stage::Joint);
        let change = Transition { agreement, stage, ready: vec![], given_up: vec![], endorsements };
        founders
            .advanced_to(&Membership { transition: Some(change), ..founders.membership() })
            .unwrap()
    };
    let completed = |proof: [&[Endorsement]; 2]| {
        let mut chain = founders.membership();
        chain.eras.push(Era {
            endorsements: proof.concat(),
            ..era(&genesis, signed_at, agreement.clone())
        });
        founders.advanced_to(&chain)
    };

    let (promotion, completion) = (by(Stage::Learning, &[1, 2]), by(Stage::Joint, &[3, 4]));
    let promoted = under_way(promotion.clone());
    assert!(promoted.has_vote(key(3).address()) && promoted.removed().is_empty());
    assert_eq!(Anchor::from_toml(&promoted.to_toml(), &genesis), Ok(promoted.clone()));
    assert_eq!(promoted.advanced_to(&founders.membership()), Some(promoted));
    assert!(completed([&promotion, &completion]).is_some());
    assert_eq!(completed([&promotion, &by(Stage::Joint, &[1, 2, 3])]), None);

    let relabel = |word| Endorsement { stage: Stage::Learning, ..word };
    for forgery in [
        vec![],
        by(Stage::Learning, &[0, 0, 3, 4]),
        endorsed(&genesis, &rival, Stage::Learning, &[1, 2]),
        by(Stage::Joint, &[1, 2]).into_iter().map(relabel).collect(),
    ] {
        assert_eq!(completed([&forgery, &completion]), None);
        assert_eq!(under_way(forgery), founders);
    }
}

#[test]
fn a_made_up_branch_that_skips_a_serial_ranks_below_the_true_one() {
    let genesis = GenesisFile::new("grove", [0, 1, 2].map(member).into());
    let founders = Anchor::of_founders(&genesis);
    let shared: Change = (&[0, 3, 4], &[0, 1], 1);
    let genuine = chain(&genesis, &[shared, (&[0, 5, 6], &[0, 3], 2)]);

    let mut forged = chain(&genesis, &[shared]);
    let proposal = Proposal {
        serial: Proposal::ROLLBACK_STRIDE,
        ..forged.propose([0, 3, 7].map(member).into())
    };
    let (signed_at, lease_time) = (Timestamp(2), Default::default());
    let consent = Consent { proposal: proposal.clone(), signed_at, lease_time };
    let sign = |key: Key| SignedRequest::new(&key, genesis.id(), key.address(), consent.clone());
    let consents = [3, 4].map(|signer| sign(key(signer)).encode()).into();
    let by_thieves = |stage| endorsed(&genesis, &proposal, stage, &[3, 4, 7]);
    let endorsements = [Stage::Learning, Stage::Joint].map(by_thieves).concat();
    let agreement = Agreement { proposal, consents };
    forged.eras.push(Era { endorsements, ..era(&genesis, signed_at, agreement) });

    let [genuine, forged] = [genuine, forged].map(|it| founders.advanced_to(&it).unwrap());
    assert!(founders.compare_branches(key(0).address(), &genuine, &forged).is_gt());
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
        membership.eras.push(era(&genesis, Timestamp(2), agreement));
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

#[test]
fn an_anchor_gives_way_to_no_other_branch() {
    let genesis = GenesisFile::new("grove", [0, 1, 2, 3, 4].map(member).into());
    let changed = |members: &[u8], signers: [u8; 3], time| {
        let mut membership = Membership::founded_by(genesis.coordinators.clone());
        let proposal = membership.propose(members.iter().copied().map(member).collect());
        let (signed_at, lease_time) = (Timestamp(time), Default::default());
        let consent = Consent { proposal: proposal.clone(), signed_at, lease_time };
        let sign =
            |key: Key| SignedRequest::new(&key, genesis.id(), key.address(), consent.clone());
        let consents = signers.map(|signer| sign(key(signer)).encode()).into();
        membership.eras.push(era(&genesis, signed_at, Agreement { proposal, consents }));
        membership
    };
    let lost = changed(&[0, 1, 5], [0, 1, 2], 10);
    let anchor = Anchor::of_founders(&genesis).advanced_to(&lost).unwrap();

    assert_eq!(anchor.advanced_to(&changed(&[0, 1, 6], [0, 1, 2], 20)), None);
    // By removed keys, by those and one member, and with consents from before.
    for (signers, time) in [([2, 3, 4], 20), ([1, 2, 3], 20), ([0, 1, 2], 10)] {
        assert_eq!(anchor.advanced_to(&changed(&[2, 3, 4], signers, time)), None);
    }
    assert_eq!(anchor.advanced_to(&Membership::founded_by(genesis.coordinators.clone())), None);
}

#[test]
fn removed_keys_cannot_graft_a_true_change_onto_a_branch_of_their_own() {
    let genesis = GenesisFile::new("grove", [0, 1, 2, 3, 4].map(member).into());
    let after = |changes: &[Change]| chain(&genesis, changes);
    let first = (&[0, 1, 5][..], &[0, 1, 2][..], 10);
    let second = (&[0, 1, 6][..], &[0, 1][..], 20);
    let anchor = Anchor::of_founders(&genesis).advanced_to(&after(&[first])).unwrap();
    assert!(anchor.advanced_to(&after(&[first, second])).is_some());

    // A consent names no era before it, so those to the second change fit here too.
    let grafted = after(&[(&[0, 1, 2], &[2, 3, 4], 10), second]);
    genesis.check_membership(&grafted).unwrap();
    assert!(anchor.advanced_to(&grafted).is_none(), "the anchor left the true history");
}

/// A market on an empty disk starts with the founder, and takes whatever changes that has signed.
#[test]
fn an_anchor_vouches_for_no_branch_that_a_former_majority_and_one_member_have_signed() {
    let genesis = GenesisFile::new("grove", vec![member(0)]);
    let after = |changes: &[Change]| chain(&genesis, changes);
    let first: Change = (&[1, 2, 3], &[0], 10);
    let second: Change = (&[1, 2, 3, 4, 5], &[1, 2], 20);
    let anchor = Anchor::of_founders(&genesis).advanced_to(&after(&[first, second])).unwrap();
    let (third, after_a_restore) =
        ((&[1, 6][..], &[1, 2, 3][..], 30), (&[1, 2, 7][..], &[1, 2][..], 30));
    for changes in [&[][..], &[first], &[first, second, third]] {
        assert!(anchor.vouches_for(&after(changes)));
    }
    assert!(!anchor.vouches_for(&after(&[first, after_a_restore])));

    let mut forged = after(&[(&[0, 5], &[0], 30), (&[5, 9], &[0, 5], 40)]);
    genesis.check_membership(&forged).unwrap();
    assert!(!anchor.vouches_for(&forged));
    forged.eras.pop();
    let Era { agreement, endorsements, given_up, .. } = forged.eras.pop().unwrap();
    forged.transition =
        Some(Transition { agreement, stage: Stage::Joint, ready: vec![], given_up, endorsements });
    assert!(!anchor.vouches_for(&forged));
}

#[test]
fn a_promotion_that_a_membership_shows_must_be_signed() {
    let genesis = GenesisFile::new("grove", vec![member(0)]);
    let mut shown = chain(&genesis, &[(&[0, 1], &[0], 10)]);
    let Era { agreement, mut endorsements, given_up, .. } = shown.eras.pop().unwrap();
    endorsements[0].signature = endorsements[1].signature.clone();
    shown.transition =
        Some(Transition { agreement, stage: Stage::Joint, ready: vec![], given_up, endorsements });
    genesis.check_membership(&shown).unwrap_err();
}
