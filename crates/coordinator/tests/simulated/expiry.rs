//! What the SDK signs stops being of use, and it then knows that a refusal is final.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use coppice_client::{Error, Signer};
use coppice_market::{Amount, Announcement, Instruction, Order, RefusalCode};
use coppice_protocol::Key;
use tokio::time::sleep;

use crate::daemon::Line;
use crate::stage::Stage;

const PAST_EXPIRY: Duration = Duration::from_secs(75);

async fn newcomer() -> (Stage, Signer) {
    let stage = Stage::new(3, 0, |_| {}).await;
    let client = Line::to(&stage, Duration::ZERO).client();
    (stage, Signer::new(client, Key::from_seed(b"newcomer")))
}

#[tokio::test(start_paused = true)]
async fn a_request_in_doubt_is_refused_for_certain_once_it_has_expired() {
    let (stage, signer) = newcomer().await;
    {
        // The call is cancelled when it has signed, and has not yet sent.
        let mut call = pin!(signer.order(Instruction::Faucet));
        let has_signed = poll_fn(|context| {
            assert!(call.as_mut().poll(context).is_pending());
            signer.order_in_doubt(&Instruction::Faucet).map_or(Poll::Pending, Poll::Ready)
        });
        has_signed.await;
    }
    let (donor, to) = (Key::from_seed(b"donor"), signer.account());
    let amount = Amount(stage.nodes[0].genesis().faucet.unwrap().0 * 2 / 3);
    for donor in [donor, Key::from_seed(b"another")] {
        stage.open_account(&donor, Instruction::Transfer { to, amount }).await;
    }

    let answer = signer.order(Instruction::Faucet).await;
    assert!(matches!(answer, Err(Error::Unsettled(_))), "{answer:?}");
    sleep(PAST_EXPIRY).await;
    let answer = signer.order(Instruction::Faucet).await;
    assert!(
        matches!(&answer, Err(Error::Api(it)) if it.is(RefusalCode::AlreadyFunded)),
        "{answer:?}"
    );
    assert_eq!(signer.order_in_doubt(&Instruction::Faucet), None);
}

#[tokio::test(start_paused = true)]
async fn an_order_that_has_applied_gets_its_answer_after_its_expiry_and_under_any_other() {
    let (_stage, signer) = newcomer().await;
    let (client, order) =
        (signer.client(), Order { nonce: 0, id: None, instruction: Instruction::Faucet });
    let expiry = client.agreed_lease_time().await.unwrap() + Duration::from_secs(30).into();
    let first = signer.sign_until(order.clone(), expiry).await.unwrap();
    let receipt = client.send(&first).await.unwrap();

    sleep(PAST_EXPIRY).await;
    let earlier = signer.sign_until(order.clone(), Default::default()).await.unwrap();
    for repeat in [first, earlier, signer.sign(order).await.unwrap()] {
        assert_eq!(client.send(&repeat).await, Ok(receipt));
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_announcement_is_of_no_use_a_minute_later() {
    let (stage, signer) = newcomer().await;
    let said = Announcement::new(1, 1, vec![]);
    let (client, kept) = (signer.client(), signer.sign_announcement(said).await.unwrap());
    assert!(client.send(&kept).await.unwrap_err().is(RefusalCode::InsufficientStake));

    sleep(PAST_EXPIRY).await;
    signer.order(Instruction::Faucet).await.unwrap();
    signer.order(Instruction::Stake(stage.nodes[0].genesis().rules.minimum_stake)).await.unwrap();
    assert!(client.send(&kept).await.unwrap_err().is(RefusalCode::Expired));
    signer.announce(1, vec![]).await.unwrap();
}
