//! A coordinator says that it has a staller's proof, and then falls silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_market::{
    Assignment, Blob, Checkup, Claim, Doubt, LeaseId, LeaseOutcome, Name, RequestKind,
};
use coppice_proof::Digest;
use coppice_protocol::log::{Record, Sealed};
use coppice_protocol::{Key, NetworkId, SignedRequest, codec};
use coppice_testbed::eventually;
use tokio::time::sleep;

use crate::network::{Manner, Tamper};
use crate::recollection::{one_lease, outcome, until_recovered};
use crate::stage::{Stage, key};

const LIAR: usize = 2;
/// The topic of an inquiry.
const INQUIRY: u8 = 9;
const KIND: RequestKind = RequestKind::Delivery;

struct HasProofFor(LeaseId, Option<SignedRequest>);

impl Tamper for HasProofFor {
    fn answer(&self, _: Lane, message: &Bytes, answer: Bytes) -> Bytes {
        if message[size_of::<NetworkId>() + 1] != INQUIRY {
            return answer;
        }
        let doubt = Doubt { lease: self.0, kind: KIND, witness: None, is_inherited: false };
        let exhibits = BTreeMap::from_iter(self.1.iter().map(|it| ((self.0, KIND), it)));
        codec::encode(&(vec![(doubt, Digest::ZERO)], exhibits, true))
    }
}

#[derive(Clone, Copy, Debug)]
enum Occasion {
    Reboot,
    LostDisk,
    /// So early that its last reading does not show the loss.
    LostDiskAtOnce,
    Newcomer,
}

/// What the liar has to show for its word.
#[derive(Clone, Copy, Debug)]
enum Evidence {
    Nothing,
    InTheProversName,
    /// The staller has signed for junk, which nobody else gets.
    FromTheStaller,
}

impl Evidence {
    fn make(self, stage: &Stage, prover: &Key, held: &Assignment) -> Option<SignedRequest> {
        let signer = match self {
            Evidence::Nothing => return None,
            Evidence::InTheProversName => &key(LIAR),
            Evidence::FromTheStaller => prover,
        };
        let delivery = Claim::from(held).deliver(Blob::of(b"junk"));
        Some(SignedRequest::new(signer, stage.nodes[0].genesis().id(), prover.address(), delivery))
    }
}

#[derive(Clone, Copy, Debug)]
enum Lie {
    InAnAnswer(Evidence),
    /// It names a request, and says that node 1 had it too.
    InTheLog(Evidence),
}

async fn lie_in_the_log(stage: &Stage, lease: LeaseId, evidence: Option<SignedRequest>) {
    let liar = &stage.nodes[LIAR];
    let signed_at = liar.inspect(|market, _| market.lease_time());
    let checkup = Checkup {
        coordinator: liar.address(),
        signed_at,
        rates: Vec::new(),
        abstentions: Vec::new(),
        punctual: vec![Name {
            lease,
            request: Digest::ZERO,
            kind: KIND,
            received_at: Some(signed_at),
        }],
        doubts: vec![Doubt {
            lease,
            kind: KIND,
            witness: Some(key(1).address()),
            is_inherited: false,
        }],
    };
    let checkup = Record::Checkup(Sealed::new(&key(LIAR), liar.genesis().id(), checkup));
    for record in [checkup, Record::Exhibits(Vec::from_iter(evidence))] {
        liar.commit(&record).await.unwrap();
    }
}

async fn assert_that_a_staller_is_slashed(occasion: Occasion, lie: Option<Lie>) {
    let (mut stage, prover, held) = one_lease(3, Duration::ZERO).await;
    match lie {
        Some(Lie::InAnAnswer(evidence)) => {
            let answers = HasProofFor(held.lease, evidence.make(&stage, &prover, &held));
            stage.tamper(LIAR, Arc::new(answers));
        }
        Some(Lie::InTheLog(evidence)) => {
            lie_in_the_log(&stage, held.lease, evidence.make(&stage, &prover, &held)).await;
        }
        None => {}
    }
    match occasion {
        Occasion::Reboot => {
            stage.cut_power(&[1]).await;
            until_recovered(&stage, 1).await;
        }
        Occasion::LostDisk | Occasion::LostDiskAtOnce => {
            if let Occasion::LostDisk = occasion {
                sleep(Duration::from_secs(2)).await;
            }
            stage.swap_disks(1, None).await;
            until_recovered(&stage, 1).await;
        }
        Occasion::Newcomer => {
            stage.start(3).await;
            stage.agree_by(&[0, 1], &[0, 1, 2, 3]).await;
            let is_over = async || (stage.nodes[0].status().anchor == 1).then_some(());
            eventually("the change", is_over).await;
        }
    }
    sleep(Duration::from_secs(1)).await;
    stage.behave(LIAR, Manner::CutOff);

    let (outcome, slash) =
        (outcome(&stage, 0, &held).await, LeaseOutcome::Expired { slashed: held.bond });
    assert_eq!(outcome, slash, "one coordinator's word saved a bond: {occasion:?}, {lie:?}");
}

#[tokio::test(start_paused = true)]
async fn a_staller_is_slashed_though_a_coordinator_falls_silent_after_an_inquiry() {
    assert_that_a_staller_is_slashed(Occasion::Reboot, None).await;
    assert_that_a_staller_is_slashed(Occasion::Newcomer, None).await;
}

#[tokio::test(start_paused = true)]
async fn a_staller_is_slashed_though_a_coordinator_lies_to_one_that_has_rebooted() {
    for evidence in [Evidence::Nothing, Evidence::InTheProversName] {
        assert_that_a_staller_is_slashed(Occasion::Reboot, Some(Lie::InAnAnswer(evidence))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_staller_is_slashed_though_a_coordinator_lies_while_the_members_change() {
    let lie = Lie::InAnAnswer(Evidence::Nothing);
    assert_that_a_staller_is_slashed(Occasion::Newcomer, Some(lie)).await;
}

#[tokio::test(start_paused = true)]
async fn a_staller_is_slashed_though_a_coordinator_names_a_request_that_it_has_made_up() {
    for occasion in [Occasion::Reboot, Occasion::LostDisk, Occasion::LostDiskAtOnce] {
        let lie = Lie::InTheLog(Evidence::InTheProversName);
        assert_that_a_staller_is_slashed(occasion, Some(lie)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_staller_is_slashed_though_it_signs_for_a_coordinator_that_lies_while_a_member_joins() {
    let lie = Lie::InAnAnswer(Evidence::FromTheStaller);
    assert_that_a_staller_is_slashed(Occasion::Newcomer, Some(lie)).await;
}

// A limit: the others see the same if the liar is honest and short of space, and node 1 has lost a valid proof.
// It also shows that the answers above are understood.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "one coordinator's word saved a bond")]
async fn a_staller_is_slashed_though_it_signs_for_a_coordinator_that_lies_after_a_reboot() {
    let lie = Lie::InAnAnswer(Evidence::FromTheStaller);
    assert_that_a_staller_is_slashed(Occasion::Reboot, Some(lie)).await;
}
