//! A delivery that is its claim too.

use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Blob, Claim, Instruction, Order};
use coppice_protocol::{Key, ProofUpload, SignedRequest};
use tokio::time::sleep;

use crate::stage::{PROOF_BYTES, Stage, transactions};

#[tokio::test(start_paused = true)]
async fn a_forgery_that_is_its_claim_costs_the_bond_if_its_key_is_revoked_during_the_check() {
    let stage = Stage::with_checks_of(Duration::from_secs(3), 3, 0, |_| {}).await;
    let (prover, hot_key) = (stage.hire("prover", 1).await, Key::from_seed(b"hot"));
    let authorize = async |nonce, key| {
        let order = Order { nonce, id: None, instruction: Instruction::Authorize(key) };
        stage.nodes[0].writes.send(stage.sign(&prover, order)).await.unwrap();
    };
    authorize(2, Some(hot_key.address())).await;
    stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();
    let offer = stage.assignments(&prover).await.remove(0);

    let proof = Bytes::from(vec![7; PROOF_BYTES as usize]);
    let delivery = Claim::by_delivery(offer.lease, &offer.task).deliver(Blob::of(&proof));
    let network = stage.nodes[0].genesis().id();
    let request = SignedRequest::new(&hot_key, network, prover.address(), delivery);
    let revoke = async {
        sleep(Duration::from_secs(1)).await;
        authorize(3, None).await;
    };
    _ = tokio::join!(stage.nodes[0].writes.deliver(ProofUpload { request, proof }), revoke);
    sleep(Duration::from_secs(5)).await;

    let report = stage.nodes[0].reads.slash(offer.lease).await.expect("a slash");
    assert_eq!(report.slash.amount, offer.bond);
}
