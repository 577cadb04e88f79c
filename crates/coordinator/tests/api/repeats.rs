//! A request that is sent twice gets the first answer and is charged once: at the same moment or
//! long after, on any coordinator, and across a restart.

use anyhow::Result;
use bytes::Bytes;
use coppice_client::{Client, Error};
use coppice_market::{
    Amount, Announcement, Blob, Claim, Delivery, Instruction, LeaseOutcome, Order, Receipt,
    Submission, Timestamp,
};
use coppice_protocol::{Action, SignedRequest};
use coppice_testbed::FUNDS;
use futures::future::try_join_all;

use crate::scene::{NODES, NOW, Scene, batch, kestrel, transactions};

/// A signed request of any kind, with the bytes that go with it.
enum Request {
    Plain(SignedRequest),
    Batch(SignedRequest, Bytes),
    Proof(SignedRequest, Bytes),
}

impl Request {
    async fn send(&self, client: Client) -> Result<Receipt, Error> {
        match self {
            Self::Plain(request) => client.send(request).await,
            Self::Batch(request, data) => client.submit(request, data.clone()).await,
            Self::Proof(request, proof) => client.deliver(request, proof.clone()).await,
        }
    }

    /// Sends it to every node at once, and gives the receipt on which they must all agree.
    async fn broadcast(&self, scene: &Scene) -> Result<Receipt> {
        let copies = (0..NODES).map(|node| self.send(scene.cluster.client_of(node)));
        let receipts = try_join_all(copies).await?;
        assert!(receipts.iter().all(|receipt| *receipt == receipts[0]), "{receipts:?}");
        Ok(receipts[0])
    }
}

/// Every request so far, with its first answer.
#[derive(Default)]
struct Transcript(Vec<(Request, Receipt)>);

impl Transcript {
    async fn add(&mut self, scene: &Scene, request: Request) -> Result<Receipt> {
        let receipt = request.broadcast(scene).await?;
        self.0.push((request, receipt));
        Ok(receipt)
    }

    async fn replay(&self, scene: &Scene) -> Result<()> {
        for (request, first) in &self.0 {
            assert_eq!(scene.changes_nothing(request.broadcast(scene)).await?, *first);
        }
        Ok(())
    }
}

#[tokio::test]
async fn every_kind_of_request_applies_once() -> Result<()> {
    let mut scene = Scene::start().await?;
    let (client, owner, prover) = (scene.client.clone(), scene.owner.clone(), scene.prover.clone());
    let by_prover = async |action: Action| prover.sign(action).await;
    let mut transcript = Transcript::default();

    let instruction = Instruction::Transfer { to: prover.account(), amount: Amount(7) };
    let transfer = owner.sign(Order { nonce: 2, id: None, instruction }).await?;
    transcript.add(&scene, Request::Plain(transfer)).await?;

    let announcement = Announcement::new(9, 1, vec![kestrel().profile.system]);
    transcript.add(&scene, Request::Plain(by_prover(announcement.into()).await?)).await?;

    let data = transactions("first").bytes().clone();
    let submission = Submission {
        batch: batch(0),
        data: Blob::of(&data),
        sealed_at: NOW,
        rewind: None,
        start: None,
        tree: None,
        max_fee: None,
        label: None,
    };
    let rules = scene.cluster.genesis().rules.clone();
    let handling_fee = rules.handling_fee(
        &kestrel().profile,
        kestrel().profile.depth.tree(),
        None,
        submission.data.size,
    );
    transcript.add(&scene, Request::Batch(owner.sign(submission).await?, data)).await?;

    let mut rewards = Amount::ZERO;
    for _ in 0..3 {
        let offer = scene.offer().await?;
        let (lease, proof) = (offer.lease, scene.prove(&offer).await?);
        transcript.add(&scene, Request::Plain(by_prover(Claim::from(lease).into()).await?)).await?;
        transcript.replay(&scene).await?;

        let delivery = by_prover(
            Delivery { lease, terms: None, proof: Blob::of(&proof), children: None }.into(),
        )
        .await?;
        let receipt = transcript.add(&scene, Request::Proof(delivery, proof)).await?;
        let Receipt::Delivered(LeaseOutcome::Won { reward }) = receipt else { panic!("it wins") };
        rewards += reward;
    }
    transcript.replay(&scene).await?;

    for node in 0..NODES {
        scene.cluster.kill(node);
    }
    (0..NODES).for_each(|node| scene.cluster.restart(node));
    transcript.replay(&scene).await?;

    let paid = Amount(7) + rewards;
    let burnt = rules.registration_fee + rules.order_fee + handling_fee;
    let balance = async |account| client.account(account).await.map(|account| account.balance);
    assert_eq!(balance(owner.account()).await?, FUNDS - burnt - paid);
    assert_eq!(balance(prover.account()).await?, FUNDS - rules.minimum_stake + paid);
    Ok(())
}

#[tokio::test]
async fn a_batch_is_the_same_batch_under_another_seal_time() -> Result<()> {
    let mut scene = Scene::start().await?;
    let data = transactions("first");
    let first = scene.operator.submit(&data).await?;
    scene.offer().await?;

    assert_eq!(
        scene.changes_nothing(scene.owner.submit(batch(0), &data, Timestamp(1))).await?,
        first
    );
    Ok(())
}

#[tokio::test]
async fn a_forgery_sent_twice_is_slashed_once() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.operator.submit(&transactions("first")).await?;
    let lease = scene.offer().await?.lease;
    scene.prover.claim(lease).await?;

    let garbage = Bytes::from("garbage");
    let delivery = scene
        .prover
        .sign(Delivery { lease, terms: None, proof: Blob::of(&garbage), children: None })
        .await?;
    let mut transcript = Transcript::default();
    let receipt = transcript.add(&scene, Request::Proof(delivery, garbage)).await?;
    transcript.replay(&scene).await?;

    let slashed = scene.cluster.genesis().rules.minimum_stake;
    assert_eq!(receipt, Receipt::Delivered(LeaseOutcome::Forged { slashed }));
    Ok(())
}

#[tokio::test]
async fn like_orders_that_are_meant_separately_all_apply() -> Result<()> {
    let scene = Scene::start().await?;
    let payer = scene.cluster.signer().await;

    let stake = || payer.order(Instruction::Stake(Amount(1)));
    try_join_all((0..5).map(|_| stake())).await?;
    assert_eq!(scene.client.account(payer.account()).await?.stake, Amount(5));
    Ok(())
}
