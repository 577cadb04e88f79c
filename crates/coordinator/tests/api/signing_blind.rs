//! A client that signs without looking first, as one that is written by hand may do.

use anyhow::Result;
use coppice_client::{Error, Signer};
use coppice_market::{
    Abandon, Amount, Blob, Instruction, Order, Receipt, RefusalCode::*, Rewind, Span, Submission,
};
use coppice_proof::{Address, BatchId, Epoch, Sequence};
use coppice_protocol::{Action, Key};
use coppice_testbed::eventually;

use crate::scene::{NOW, START, Scene, batch, kestrel, transactions};

const PAYMENT: Instruction = Instruction::Transfer { to: Address([7; 20]), amount: Amount(1) };

async fn send(signer: &Signer, action: impl Into<Action>) -> Result<Receipt, Error> {
    signer.client().send(&signer.sign(action).await?).await
}

async fn submit(signer: &Signer, batch: BatchId, rewind: Option<Rewind>) -> Result<Receipt, Error> {
    let data = transactions("blind").bytes().clone();
    let submission = Submission {
        batch,
        data: Blob::of(&data),
        sealed_at: NOW,
        rewind,
        start: None,
        tree: None,
        max_fee: None,
        label: None,
    };
    signer.client().submit(&signer.sign(submission).await?, data).await
}

fn abandon(from: u64, epoch: u32) -> Abandon {
    Abandon { rollup: kestrel().name, from: Sequence(from), epoch: Epoch(epoch), data: None }
}

#[tokio::test]
async fn what_is_refused_as_a_draft_is_refused_when_it_is_signed() -> Result<()> {
    let mut scene = Scene::start().await?;
    let (owner, stranger) = (scene.owner.clone(), scene.prover.clone());
    let impostor = Signer::with_hot_key(scene.client.clone(), owner.account(), Key::random());
    scene.operator.submit(&transactions("first")).await?;
    scene.win_jobs(3).await?;

    let theft = Order { nonce: 2, id: None, instruction: PAYMENT };
    scene.refuses(NotAuthorized, send(&impostor, theft)).await;
    let namesake = Order { nonce: 2, id: None, instruction: Instruction::Register(kestrel()) };
    scene.refuses(RollupExists, send(&stranger, namesake)).await;
    scene.refuses(NotYourRollup, submit(&stranger, batch(1), None)).await;
    scene.refuses(BatchConflict, submit(&owner, batch(0), None)).await;
    scene.refuses(SequenceGap, submit(&owner, batch(2), None)).await;
    for after in [0, 1] {
        let rewind = Rewind { after: Some(Sequence(after)), state: START };
        scene.refuses(BadRewind, submit(&owner, batch(1), Some(rewind))).await;
    }
    scene.refuses(AlreadyFinal, send(&owner, abandon(0, 0))).await;
    scene.refuses(NothingToAbandon, send(&owner, abandon(1, 0))).await;

    scene.operator.submit(&transactions("second")).await?;
    scene.refuses(BatchConflict, submit(&owner, batch(1), None)).await;
    scene.refuses(NotYourRollup, send(&stranger, abandon(1, 0))).await;
    scene.operator.abandon(Sequence(1)).await?;
    scene.refuses(WrongEpoch, send(&owner, abandon(2, 0))).await;
    scene.refuses(WrongEpoch, submit(&owner, batch(2), None)).await;

    for label in ["third", "fourth"] {
        scene.operator.submit(&transactions(label)).await?;
    }
    scene.refuses(BacklogFull, submit(&owner, BatchId { epoch: Epoch(1), ..batch(3) }, None)).await;
    Ok(())
}

/// Known issue: a limit, since nothing tells this from the owner's own second try. See `journal/bugs/refused-then-applied.md`.
#[tokio::test]
#[should_panic(expected = "the refused order has applied")]
async fn a_refused_order_with_no_expiry_cannot_be_sent_again_by_somebody_else() {
    let scene = Scene::start().await.unwrap();
    let payer = Signer::new(scene.client.clone(), Key::random());
    let order = payer.sign(Order { nonce: 0, id: None, instruction: PAYMENT }).await.unwrap();
    scene.refuses(InsufficientFunds, scene.client.send(&order)).await;

    let gift = Instruction::Transfer { to: payer.account(), amount: Amount(1_000_000) };
    scene.owner.order(gift).await.unwrap();
    assert!(scene.client.send(&order).await.is_err(), "the refused order has applied");
}

#[tokio::test]
async fn a_refused_order_that_has_expired_cannot_be_sent_again_by_somebody_else() -> Result<()> {
    let scene = Scene::start().await?;
    let payer = Signer::new(scene.client.clone(), Key::random());
    let expiry = scene.client.agreed_lease_time().await? + Span::seconds(1);
    let order =
        payer.sign_until(Order { nonce: 0, id: None, instruction: PAYMENT }, expiry).await?;
    assert!(scene.client.send(&order).await.is_err());
    let has_expired = async || scene.client.send(&order).await.err().filter(|it| it.is(Expired));
    eventually("the order to expire", has_expired).await;

    let gift = Instruction::Transfer { to: payer.account(), amount: Amount(1_000_000) };
    scene.owner.order(gift).await?;
    scene.refuses(Expired, scene.client.send(&order)).await;
    Ok(())
}

#[tokio::test]
async fn a_refused_abandon_cannot_be_sent_again_by_somebody_else() {
    let mut scene = Scene::start().await.unwrap();
    let request = scene.owner.sign(abandon(0, 0)).await.unwrap();
    scene.refuses(NothingToAbandon, scene.client.send(&request)).await;

    scene.operator.submit(&transactions("first")).await.unwrap();
    assert!(scene.client.send(&request).await.is_err(), "the refused abandon has applied");
}

#[tokio::test]
async fn nor_can_one_for_a_later_epoch_and_the_operator_can_still_abandon() -> Result<()> {
    let mut scene = Scene::start().await?;
    let requests = [scene.owner.sign(abandon(0, 0)).await?, scene.owner.sign(abandon(0, 1)).await?];
    scene.refuses(NothingToAbandon, scene.client.send(&requests[0])).await;
    scene.refuses(WrongEpoch, scene.client.send(&requests[1])).await;

    for request in requests {
        scene.operator.submit(&transactions("first")).await?;
        scene.refuses(StaleAbandon, scene.client.send(&request)).await;
        scene.operator.abandon(Sequence(0)).await?;
    }
    Ok(())
}
