//! Faults inside the grace of an expired lease, while its give-back is kept out of the log.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::{FailureCause, GiveBack, LeaseOutcome, Rules, Span};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::network::Manner;
use crate::punctual::Drops;
use crate::recollection::{outcome, until_expiry};
use crate::stage::{Stage, key, proof_for};

const SECOND: Duration = Duration::from_secs(1);
const GRACE: Span = Span::seconds(5);

#[derive(Clone, Copy, Debug)]
enum Fault {
    PowerCut,
    LostDisk,
    HolderDies,
    HolderIsReplaced,
    TwoJoin,
}

const FAULTS: [Fault; 5] =
    [Fault::PowerCut, Fault::LostDisk, Fault::HolderDies, Fault::HolderIsReplaced, Fault::TwoJoin];

/// Nodes 1 and 2 get a give-back a second after the expiry. Then come the `fault` and a late proof.
/// The give-back passes no link until after the grace.
async fn outcome_of(cause: FailureCause, fault: Fault) -> LeaseOutcome {
    let edit = |rules: &mut Rules| (rules.speedup, rules.slash_delay) = (60, GRACE);
    let mut stage = Stage::new(3, 0, edit).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let held = &leases[0];
    let request =
        stage.sign(&prover, GiveBack { lease: held.lease, terms: None, cause, objection: None });
    for node in 0..5 {
        let censor = Arc::new(Drops(request.payload.clone()));
        stage.network.tampers.lock().insert(key(node).address(), censor);
    }
    until_expiry(&stage, 0, held, Span::ZERO).await;
    sleep(SECOND).await;
    let sent = [1, 2].map(|node| stage.nodes[node].writes.send(request.clone()));
    let _ = timeout(SECOND / 2, join_all(sent)).await;

    match fault {
        Fault::PowerCut => stage.cut_power(&[0, 1, 2]).await,
        Fault::LostDisk => stage.swap_disks(1, None).await,
        Fault::HolderDies => stage.behave(2, Manner::CutOff),
        Fault::HolderIsReplaced => {
            stage.start(3).await;
            stage.agree_by(&[0, 1], &[0, 1, 3]).await;
        }
        Fault::TwoJoin => {
            stage.start(3).await;
            stage.start(4).await;
            stage.agree_by(&[0, 1], &[0, 1, 2, 3, 4]).await;
        }
    }
    let _ = timeout(SECOND, stage.deliver(0, &prover, held.lease, proof_for(held))).await;
    sleep(Duration::from(GRACE) + 3 * SECOND).await;
    stage.network.tampers.lock().clear();
    outcome(&stage, 0, held).await
}

#[tokio::test(start_paused = true)]
async fn a_report_in_the_grace_outlasts_a_power_cut_a_lost_disk_and_a_change_of_members() {
    for fault in FAULTS {
        let outcome = outcome_of(FailureCause::OutOfTime, fault).await;
        assert_eq!(outcome, LeaseOutcome::GivenBack, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_fault_in_the_grace_lets_a_late_proof_or_another_late_give_back_count() {
    for fault in FAULTS {
        let outcome = outcome_of(FailureCause::Other, fault).await;
        assert!(matches!(outcome, LeaseOutcome::Expired { .. }), "{fault:?}: {outcome:?}");
    }
}
