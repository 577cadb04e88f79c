//! Proofs that came in time and are not in the log, and proofs that came too late.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_market::{Assignment, Blob, Claim, FailureCause, GiveBack, RefusalCode, Span};
use coppice_protocol::{Key, ProofUpload};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::guises::guise;
use crate::network::{Manner, Tamper};
use crate::stage::{PROOF_BYTES, Stage, proof_for};
use crate::vetting::has_won;

const SECOND: Duration = Duration::from_secs(1);

/// Three nodes, and a prover that holds two short leases.
async fn two_leases() -> (Stage, Key, Vec<Assignment>) {
    let stage = Stage::new(3, 1, |rules| (rules.speedup, rules.slash_delay) = (60, Span(1_000)));
    let stage = stage.await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    (stage, prover, leases)
}

/// Gives each node its own upload, which goes no further. That is all that a censoring leader leaves.
async fn strand(stage: &Stage, upload: impl Fn(usize) -> ProofUpload) {
    let behave = |manner| (0..stage.nodes.len()).for_each(|node| stage.behave(node, manner));
    behave(Manner::MissesProofs);
    let sent = stage.nodes.iter().enumerate().map(|(it, node)| node.writes.deliver(upload(it)));
    assert!(join_all(sent).await.iter().all(Result::is_err));
    behave(Manner::Sound);
}

async fn is_slashed(stage: &Stage, held: &Assignment) -> bool {
    stage.nodes[0].reads.slash(held.lease).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_proof_in_another_guise_at_each_node_puts_off_no_slash() {
    let (stage, prover, leases) = two_leases().await;
    strand(&stage, |node| guise(&stage, &prover, &leases[0], node)).await;

    sleep(Duration::from(leases[0].time_allowed.max(leases[1].time_allowed)) + 5 * SECOND).await;

    assert!(is_slashed(&stage, &leases[0]).await && is_slashed(&stage, &leases[1]).await);
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_all_had_in_time_and_that_never_reaches_the_log_costs_no_bond() {
    let (stage, prover, leases) = two_leases().await;
    strand(&stage, |_| guise(&stage, &prover, &leases[0], 0)).await;
    (0..3).for_each(|node| stage.behave(node, Manner::MissesProofs));

    sleep(Duration::from(leases[0].time_allowed) + 70 * SECOND).await;

    assert_eq!(stage.nodes[0].inspect(|market, _| market.expiry(leases[0].lease)), None);
    assert!(!is_slashed(&stage, &leases[0]).await && is_slashed(&stage, &leases[1]).await);
}

#[tokio::test(start_paused = true)]
async fn a_late_proof_takes_no_disk_space() {
    let stage = Stage::new(3, 0, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    sleep(Duration::from(leases[0].time_allowed) + SECOND).await;
    let before = stage.stored();

    let answer = stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await;

    assert!(answer.unwrap_err().is(RefusalCode::LeaseExpired));
    assert_eq!(stage.stored(), before);
}

#[tokio::test(start_paused = true)]
async fn a_node_keeps_two_proofs_of_a_lease_at_most() {
    let (stage, prover, leases) = two_leases().await;
    let before = stage.stored()[0];
    for fill in 0..4 {
        let proof = Bytes::from(vec![fill; PROOF_BYTES as usize]);
        let request = stage.sign(&prover, Claim::from(&leases[0]).deliver(Blob::of(&proof)));
        strand(&stage, |_| ProofUpload { request: request.clone(), proof: proof.clone() }).await;
    }
    assert_eq!((stage.stored()[0] - before) / PROOF_BYTES as usize, 2);
}

#[tokio::test(start_paused = true)]
async fn a_jam_on_a_majority_s_links_is_reported_and_one_narrow_link_is_not() {
    for (narrow, is_jammed) in [(1, false), (3, true)] {
        let stage = &Stage::new(3, 4, |_| {}).await;
        let (prover, leases) = &stage.lease_leaves("prover").await;
        (3 - narrow..3).for_each(|node| stage.behave(node, Manner::Narrow));
        let deliveries = leases.iter().zip(0..).map(|(held, place)| async move {
            sleep(SECOND / 10 * place).await;
            has_won(&stage.deliver(0, prover, held.lease, proof_for(held)).await)
        });
        let delay = async {
            sleep(16 * SECOND).await;
            let node = &stage.nodes[0];
            node.inspect(|market, _| market.coordinator(node.address()).unwrap().workload.delay)
        };

        let (_, delay) = tokio::join!(join_all(deliveries), delay);

        assert_eq!(delay > Span::seconds(1), is_jammed, "{delay}");
    }
}

/// Keeps every message with these bytes from a node.
struct Drops(Bytes);

impl Tamper for Drops {
    fn message(&self, _: Lane, message: Bytes) -> Option<Bytes> {
        (!message.windows(self.0.len()).any(|window| window == self.0)).then_some(message)
    }
}

// Known issue: coordinators name only deliveries, and not the give-backs that they had in time.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a job that nobody proved cost a bond")]
async fn a_give_back_that_is_kept_out_of_the_log_until_expiry_costs_no_bond() {
    let (stage, prover, leases) = two_leases().await;
    let report = GiveBack { lease: leases[0].lease, terms: None, cause: FailureCause::Other };
    let request = stage.sign(&prover, report);
    (0..3).for_each(|node| stage.tamper(node, Arc::new(Drops(request.payload.clone()))));
    sleep(Duration::from(leases[0].time_allowed) - SECOND / 2).await;

    let followers = (0..3).filter(|node| *node != stage.leader());
    let sent = followers.map(|node| stage.nodes[node].writes.send(request.clone()));
    let _ = timeout(SECOND, join_all(sent)).await;
    stage.network.tampers.lock().clear();
    sleep(10 * SECOND).await;

    assert!(!is_slashed(&stage, &leases[0]).await, "a job that nobody proved cost a bond");
}
