//! The trust anchor that a stranger may show to a node.

use std::sync::LazyLock;

use coppice_market::{Agreement, Consent, Era, Member, Membership, Stage, Transition};
use coppice_protocol::log::endorse;
use coppice_protocol::{Anchor, GenesisFile, Key, SignedRequest, codec};

static GENESIS: LazyLock<GenesisFile> = LazyLock::new(|| GenesisFile::new("fuzz", vec![member(0)]));
static TRUTH: LazyLock<[Membership; 3]> = LazyLock::new(stages);

/// No change to an anchor may give a vote, or take one, that the true ones do not.
pub(crate) fn anchor(input: &[u8]) {
    let founders = Anchor::of_founders(&GENESIS);
    if let Some(shown) = codec::decode(input).and_then(|it| founders.advanced_to(&it)) {
        let is_shown = |truth: &Membership| {
            let quorum = shown.membership().quorum();
            truth.present() == shown.present() && truth.quorum() == quorum
        };
        assert!(TRUTH.iter().any(is_shown));
    }
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    TRUTH.iter().map(|truth| codec::encode(truth).to_vec()).collect()
}

fn key(number: u8) -> Key {
    Key::from_seed(&[number])
}

fn member(number: u8) -> Member {
    let (rpc_url, peer) = ("http://host:1".into(), "host:2".into());
    Member { address: key(number).address(), rpc_url, peer }
}

/// A sole founder, before, during and after its replacement.
fn stages() -> [Membership; 3] {
    let (network, founded) = (GENESIS.id(), Anchor::of_founders(&GENESIS).membership());
    let (proposal, (signed_at, lease_time)) =
        (founded.propose(vec![member(1)]), Default::default());
    let sign = |(signer, stage)| endorse(&key(signer), network, proposal.digest(), stage);
    let endorsements = Vec::from([(0, Stage::Learning), (1, Stage::Joint)].map(sign));
    let consent = Consent { proposal: proposal.clone(), signed_at, lease_time };
    let consent = SignedRequest::new(&key(0), network, key(0).address(), consent);
    let agreement = Agreement { proposal, consents: vec![consent.encode()] };

    let change = Transition {
        agreement: agreement.clone(),
        stage: Stage::Joint,
        ready: Vec::new(),
        given_up: Vec::new(),
        endorsements: endorsements.clone(),
    };
    let era = Era { agreement, endorsements, ..founded.eras[0].clone() };
    let promoted = Membership { transition: Some(change), ..founded.clone() };
    let completed = Membership::of_eras(vec![founded.eras[0].clone(), era]);
    [founded, promoted, completed]
}
