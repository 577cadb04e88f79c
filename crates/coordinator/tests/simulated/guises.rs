//! A prover can sign for one proof in any number of ways, and each is a request of its own.

use std::time::Duration;

use coppice_market::{Assignment, Blob, Claim};
use coppice_protocol::{Key, ProofUpload, Purpose};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::stage::{Stage, proof_for};
use crate::vetting::has_won;

/// A valid delivery, with so many `copies` of a field that no message has.
pub(crate) fn guise(stage: &Stage, prover: &Key, held: &Assignment, copies: usize) -> ProofUpload {
    let proof = proof_for(held);
    let mut request = stage.sign(prover, Claim::from(held).deliver(Blob::of(&proof)));
    request.payload = [&request.payload[..], &[15 << 3, 1].repeat(copies)].concat().into();
    request.signature = prover.sign(Purpose::REQUEST, request.network, &request.payload);
    ProofUpload { request, proof }
}

#[tokio::test(start_paused = true)]
async fn one_proof_in_many_guises_does_not_keep_the_checkers_from_others() {
    const CHECK: Duration = Duration::from_millis(40);
    let stage = &Stage::with_checks_of(CHECK, 5, 1, |_| {}).await;
    let (prover, leases) = &stage.lease_leaves("prover").await;
    let guises =
        (0..500).map(|it| stage.nodes[it % 5].writes.deliver(guise(stage, prover, &leases[0], it)));
    let next_in_line = async {
        sleep(CHECK).await;
        let sent = Instant::now();
        assert!(has_won(&stage.deliver(0, prover, leases[1].lease, proof_for(&leases[1])).await));
        sent.elapsed()
    };

    let (_, waited) = tokio::join!(join_all(guises), next_in_line);
    assert!(waited < 25 * CHECK, "{waited:?}");
}

#[tokio::test(start_paused = true)]
async fn guises_that_fill_the_gateways_do_not_keep_a_proof_from_a_majority() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("withholder").await;
    let guise = |number| guise(&stage, &prover, &leases[0], number);

    for number in 0..12 {
        let name_only = ProofUpload { proof: Default::default(), ..guise(number) };
        stage.nodes[number / 4].writes.deliver(name_only).await.unwrap_err();
    }
    assert!(has_won(&stage.nodes[0].writes.deliver(guise(0)).await));
}
