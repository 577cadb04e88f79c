//! A coordinator says that it has a staller's proof, and then falls silent.

use std::time::Duration;

use coppice_market::{Arrival, ArrivalBatch, Assignment, Blob, Claim, LeaseOutcome};
use coppice_protocol::log::{NodeSigned, Record};
use coppice_protocol::{Key, SignedRequest};
use coppice_testbed::eventually;
use tokio::time::sleep;

use crate::network::Manner;
use crate::recollection::{one_lease, outcome, until_recovered};
use crate::stage::{Stage, key};

const LIAR: usize = 2;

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
    /// It names the prover as the signer, and has the liar's signature.
    FalselySigned,
    InTheProversName,
    /// The staller has signed for junk, which nobody else gets.
    FromTheStaller,
}

impl Evidence {
    fn make(self, stage: &Stage, prover: &Key, held: &Assignment) -> SignedRequest {
        let (network, account) = (stage.nodes[0].genesis().id(), prover.address());
        let delivery = Claim::from(held).deliver(Blob::of(b"junk"));
        let signed_by = |key| SignedRequest::new(key, network, account, delivery);
        let liar = key(LIAR);
        match self {
            Evidence::FalselySigned => SignedRequest { signer: account, ..signed_by(&liar) },
            Evidence::InTheProversName => signed_by(&liar),
            Evidence::FromTheStaller => signed_by(prover),
        }
    }
}

async fn log_an_arrival(stage: &Stage, request: SignedRequest) {
    let liar = &stage.nodes[LIAR];
    let signed_at = liar.inspect(|market, _| market.lease_time());
    let arrivals = vec![Arrival { request, received_at: Some(signed_at) }];
    let batch = ArrivalBatch { coordinator: liar.address(), signed_at, arrivals };
    let record = Record::Arrivals(NodeSigned::new(&key(LIAR), liar.genesis().id(), batch));
    liar.commit(&record).await.unwrap();
}

async fn assert_that_a_staller_is_slashed(occasion: Occasion, lie: Option<Evidence>) {
    let (mut stage, prover, held) = one_lease(3, Duration::ZERO).await;
    if let Some(evidence) = lie {
        log_an_arrival(&stage, evidence.make(&stage, &prover, &held)).await;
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
async fn a_staller_is_slashed_though_a_coordinator_falls_silent_after_a_reboot_or_a_change() {
    assert_that_a_staller_is_slashed(Occasion::Reboot, None).await;
    assert_that_a_staller_is_slashed(Occasion::Newcomer, None).await;
}

#[tokio::test(start_paused = true)]
async fn a_staller_is_slashed_though_a_coordinator_gives_an_arrival_for_a_request_that_it_has_made_up()
 {
    use Occasion::*;
    for occasion in [Reboot, LostDisk, LostDiskAtOnce, Newcomer] {
        for evidence in [Evidence::FalselySigned, Evidence::InTheProversName] {
            assert_that_a_staller_is_slashed(occasion, Some(evidence)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_staller_is_slashed_though_it_signs_for_a_coordinator_that_lies_while_a_member_joins() {
    assert_that_a_staller_is_slashed(Occasion::Newcomer, Some(Evidence::FromTheStaller)).await;
}

// Known issue: a limit, since the others see the same if the liar is honest and short of space, and node 1 has lost a valid proof.
// It also shows that the arrivals above are well formed.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "one coordinator's word saved a bond")]
async fn a_staller_is_slashed_though_it_signs_for_a_coordinator_that_lies_after_a_reboot() {
    assert_that_a_staller_is_slashed(Occasion::Reboot, Some(Evidence::FromTheStaller)).await;
}
