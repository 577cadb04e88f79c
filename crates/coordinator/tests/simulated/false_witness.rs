//! A coordinator tells those who inquire that it has a staller's proof, and then falls silent.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_market::{Doubt, LeaseId, LeaseOutcome, RequestKind};
use coppice_proof::Digest;
use coppice_protocol::{NetworkId, codec};
use coppice_testbed::eventually;
use tokio::time::sleep;

use crate::network::{Manner, Tamper};
use crate::recollection::{one_lease, outcome, until_recovered};

const LIAR: usize = 2;
/// The topic of an inquiry.
const INQUIRY: u8 = 9;

struct HasProofFor(LeaseId);

impl Tamper for HasProofFor {
    fn answer(&self, _: Lane, message: &Bytes, answer: Bytes) -> Bytes {
        if message[size_of::<NetworkId>() + 1] != INQUIRY {
            return answer;
        }
        let doubt = Doubt { lease: self.0, kind: RequestKind::Delivery, witness: None };
        codec::encode(&(vec![(doubt, Digest::ZERO)], true))
    }
}

#[derive(Clone, Copy)]
enum Occasion {
    Reboot,
    Newcomer,
}

async fn assert_that_a_staller_is_slashed(occasion: Occasion, lies: bool) {
    let (mut stage, _, held) = one_lease(3, Duration::ZERO).await;
    if lies {
        stage.tamper(LIAR, Arc::new(HasProofFor(held.lease)));
    }
    match occasion {
        Occasion::Reboot => {
            stage.cut_power(&[1]).await;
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

    let slash = LeaseOutcome::Expired { slashed: held.bond };
    assert_eq!(outcome(&stage, 0, &held).await, slash, "one coordinator's word saved a bond");
}

#[tokio::test(start_paused = true)]
async fn a_staller_is_slashed_though_a_coordinator_falls_silent_after_an_inquiry() {
    assert_that_a_staller_is_slashed(Occasion::Reboot, false).await;
    assert_that_a_staller_is_slashed(Occasion::Newcomer, false).await;
}

// Known issue: an answer to an inquiry is believed without the prover's signed request.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "one coordinator's word saved a bond")]
async fn a_staller_is_slashed_though_a_coordinator_lies_to_one_that_has_rebooted() {
    assert_that_a_staller_is_slashed(Occasion::Reboot, true).await;
}

// Known issue: the same, when all inquire because the members change.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "one coordinator's word saved a bond")]
async fn a_staller_is_slashed_though_a_coordinator_lies_while_the_members_change() {
    assert_that_a_staller_is_slashed(Occasion::Newcomer, true).await;
}
