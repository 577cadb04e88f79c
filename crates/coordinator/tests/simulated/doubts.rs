//! Success means done, and refused means never, though answers are lost and terms and owners change.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use coppice_client::{AgreedRollup, Client, Error, Signer};
use coppice_market::{Amount, BatchTerms, Instruction, Order, RefusalCode, Span, TermsChange};
use coppice_proof::{Address, Sequence, Transactions};
use coppice_protocol::{ApiError, Key};
use tokio::time::{sleep, timeout};

use crate::daemon::Line;
use crate::stage::{Stage, first_batch, member};

/// The stage's operator at two terminals, and another account.
struct Desk {
    stage: Stage,
    signer: Signer,
    twin: Signer,
    other: Signer,
}

impl Desk {
    async fn new() -> Desk {
        let stage = Stage::new(3, 0, |_| {}).await;
        let connect =
            |key: &Key| Signer::new(Line::to(&stage, Duration::ZERO).client(), key.clone());
        let (signer, twin) = (connect(&stage.operator), connect(&stage.operator));
        let other = connect(&Key::from_seed(b"other"));
        other.order(Instruction::Faucet).await.unwrap();
        Desk { stage, signer, twin, other }
    }

    /// Cancels the order when it has been signed, and gives the copy that may still be on its way.
    async fn cancel(&self, instruction: &Instruction) -> Order {
        let mut call = pin!(self.signer.order(instruction.clone()));
        poll_fn(|context| {
            assert!(call.as_mut().poll(context).is_pending());
            self.signer.order_in_doubt(instruction).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// The order applies, and its signer never hears of that.
    async fn lose_the_answer(&self, instruction: &Instruction) {
        self.twin.repeat_order(self.cancel(instruction).await).await.unwrap();
    }

    async fn rollup(&self) -> AgreedRollup {
        self.signer.client().agreed_rollup(first_batch().rollup).await.unwrap()
    }

    async fn terms(&self) -> BatchTerms {
        self.rollup().await.terms_of_batch(Sequence(0))
    }

    async fn window(&self, seconds: u64) -> Instruction {
        let terms = BatchTerms { window: Span::seconds(seconds), ..self.terms().await };
        Instruction::SetTerms(TermsChange {
            rollup: first_batch().rollup,
            from: Sequence(0),
            terms,
        })
    }

    async fn nonce(&self) -> u64 {
        self.signer.client().agreed_nonce(self.signer.account()).await.unwrap()
    }
}

fn offer(to: Option<Address>) -> Instruction {
    Instruction::OfferRollup { rollup: first_batch().rollup, to }
}

fn accept() -> Instruction {
    Instruction::AcceptRollup(first_batch().rollup)
}

#[tokio::test(start_paused = true)]
async fn a_setting_whose_answer_was_lost_is_made_again_after_any_terminal_has_undone_it() {
    for is_undone_by_twin in [false, true] {
        let desk = Desk::new().await;
        let undoer = if is_undone_by_twin { &desk.twin } else { &desk.signer };
        let (long, short) = (desk.window(900).await, desk.window(300).await);
        desk.lose_the_answer(&long).await;
        undoer.order(short).await.unwrap();
        desk.signer.order(long).await.unwrap();
        assert_eq!(desk.terms().await.window, Span::seconds(900));

        desk.lose_the_answer(&offer(None)).await;
        undoer.order(offer(Some(desk.other.account()))).await.unwrap();
        desk.signer.order(offer(None)).await.unwrap();
        assert!(desk.other.order(accept()).await.unwrap_err().is(RefusalCode::NotOffered));

        let (add, revoke) = (Instruction::AddHotKey, Instruction::RevokeHotKey);
        let key = Address::from([7; 20]);
        undoer.order(add(key)).await.unwrap();
        desk.lose_the_answer(&revoke(key)).await;
        undoer.order(add(key)).await.unwrap();
        desk.signer.order(revoke(key)).await.unwrap();
        let account = desk.signer.client().account(desk.signer.account()).await.unwrap();
        assert_eq!(account.hot_keys(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_setting_that_still_stands_is_done_though_other_orders_came_after_it() {
    let desk = Desk::new().await;
    let (key, to) = (Address::from([7; 20]), desk.other.account());
    desk.signer.order(Instruction::AddHotKey(key)).await.unwrap();
    desk.signer.order(offer(Some(to))).await.unwrap();
    desk.other.order(accept()).await.unwrap();
    desk.other.order(offer(Some(desk.signer.account()))).await.unwrap();
    for setting in [Instruction::RevokeHotKey(key), accept()] {
        desk.lose_the_answer(&setting).await;
        desk.twin.order(Instruction::Transfer { to, amount: Amount(1) }).await.unwrap();
        desk.signer.order(setting.clone()).await.unwrap();
        assert_eq!(desk.signer.order_in_doubt(&setting), None);
    }
}

#[tokio::test(start_paused = true)]
async fn money_in_doubt_moves_once_until_its_signer_has_moved_it_back() {
    let desk = Desk::new().await;
    let (stake, unbond) = (Instruction::Stake(Amount(500)), Instruction::Unbond);
    let staked = async || desk.signer.client().account(desk.signer.account()).await.unwrap().stake;
    desk.lose_the_answer(&stake).await;
    desk.twin.order(offer(None)).await.unwrap();
    desk.signer.order(unbond(Amount(501))).await.unwrap_err();
    desk.signer.order(stake.clone()).await.unwrap();
    assert_eq!(staked().await, Amount(500));

    desk.lose_the_answer(&stake).await;
    desk.signer.order(unbond(Amount(500))).await.unwrap();
    desk.signer.order(stake).await.unwrap();
    assert_eq!(staked().await, Amount(1_000));
}

#[tokio::test(start_paused = true)]
async fn an_order_that_moves_only_part_of_the_money_back_ends_no_doubt() {
    let desk = Desk::new().await;
    let unbond = Instruction::Unbond(Amount(200));
    desk.signer.order(Instruction::Stake(Amount(500))).await.unwrap();
    desk.lose_the_answer(&unbond).await;
    desk.signer.order(Instruction::Stake(Amount(1))).await.unwrap();
    sleep(desk.signer.client().rules().await.unwrap().unbonding_delay.into()).await;
    sleep(Duration::from_secs(5)).await;
    desk.signer.order(Instruction::Withdraw(Amount(200))).await.unwrap();
    desk.signer.order(unbond).await.unwrap();
    let account = desk.signer.client().account(desk.signer.account()).await.unwrap();
    assert_eq!(account.stake, Amount(301));
}

#[tokio::test(start_paused = true)]
async fn an_order_that_never_applies_undoes_no_order_under_its_own_nonce() {
    let desk = Desk::new().await;
    let stake = Instruction::Stake(Amount(500));
    desk.signer.order(stake.clone()).await.unwrap();
    let delayed = desk.cancel(&stake).await;
    desk.cancel(&Instruction::Unbond(Amount(500))).await;
    desk.twin.repeat_order(delayed).await.unwrap();
    desk.signer.order(stake).await.unwrap();
    let account = desk.signer.client().account(desk.signer.account()).await.unwrap();
    assert_eq!(account.stake, Amount(1_000));
}

/// On a slow line the coordinators are asked at different moments, so no two name the same nonce.
#[tokio::test(start_paused = true)]
async fn an_account_that_never_stops_giving_orders_gets_its_batch_in() {
    let desk = Desk::new().await;
    let slow = Line::to(&desk.stage, Duration::ZERO).with_a_slow_way_up(Duration::from_micros(500));
    let signer = Signer::new(slow.client(), desk.stage.operator.clone());
    let (first, data) = (desk.nonce().await, Transactions::new([vec![1]]).unwrap());
    let pay = async {
        for nonce in first.. {
            let instruction = Instruction::Transfer { to: desk.other.account(), amount: Amount(1) };
            let order =
                desk.stage.sign(&desk.stage.operator, Order { nonce, id: None, instruction });
            desk.stage.nodes[desk.stage.leader()].writes.send(order).await.unwrap();
        }
    };
    tokio::select! {
        () = pay => unreachable!(),
        answer = signer.submit(first_batch(), &data, Default::default()) => assert_eq!(answer.map(drop), Ok(())),
    }
}

#[tokio::test(start_paused = true)]
async fn the_repeat_of_an_offer_that_has_been_accepted_succeeds() {
    let desk = Desk::new().await;
    let to = desk.other.account();
    desk.lose_the_answer(&offer(Some(to))).await;
    desk.other.order(accept()).await.unwrap();
    desk.twin.order(Instruction::Transfer { to, amount: Amount(1) }).await.unwrap();
    desk.signer.order(offer(Some(to))).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn to_keep_the_terms_shuts_out_a_change_that_is_still_on_its_way() {
    let desk = Desk::new().await;
    let (kept, delayed) = (desk.terms().await, desk.cancel(&desk.window(300).await).await);
    desk.signer.set_terms(first_batch().rollup, Sequence(0), kept.clone()).await.unwrap();
    assert!(desk.twin.repeat_order(delayed).await.unwrap_err().is(RefusalCode::NonceConflict));
    assert_eq!(desk.terms().await, kept);
}

#[tokio::test(start_paused = true)]
async fn another_terminal_shuts_it_out_too_even_after_the_first_batch() {
    let desk = Desk::new().await;
    let (rollup, kept) = (first_batch().rollup, desk.terms().await);
    let data = Transactions::new([vec![1]]).unwrap();
    desk.twin.submit(first_batch(), &data, Default::default()).await.unwrap();
    let terms = BatchTerms { window: Span::seconds(5), ..kept.clone() };
    let slip = Instruction::SetTerms(TermsChange { rollup, from: Sequence(1), terms });
    let delayed = desk.cancel(&slip).await;
    desk.twin.set_terms(rollup, Sequence(0), kept.clone()).await.unwrap();
    assert!(desk.signer.repeat_order(delayed).await.unwrap_err().is(RefusalCode::NonceConflict));
    let agreed = desk.twin.client().agreed_rollup(rollup).await.unwrap();
    assert_eq!(agreed.terms_of_batch(Sequence(1)), kept);
}

#[tokio::test(start_paused = true)]
async fn two_changes_of_terms_at_once_both_hold() {
    let desk = Desk::new().await;
    let change = async |signer: &Signer, edit: fn(&mut BatchTerms)| {
        let decide = |rollup: &AgreedRollup| {
            let mut terms = rollup.terms_of_batch(Sequence(0));
            edit(&mut terms);
            Ok::<_, Error>((Sequence(0), terms))
        };
        signer.change_terms(first_batch().rollup, decide).await.unwrap();
    };
    let nonce = desk.nonce().await;
    tokio::join!(
        change(&desk.signer, |terms| terms.window = Span::seconds(300)),
        change(&desk.twin, |terms| terms.backlog_limit = 7),
    );
    let terms = desk.terms().await;
    assert_eq!((terms.window, terms.backlog_limit), (Span::seconds(300), 7));
    assert_eq!(desk.nonce().await, nonce + 2);
}

/// The rollup may be handed back while a copy is on its way.
#[tokio::test(start_paused = true)]
async fn a_signed_batch_of_a_former_operator_is_refused_only_once_it_has_expired() {
    let desk = Desk::new().await;
    let slow = Line::to(&desk.stage, Duration::ZERO).with_a_slow_way_up(Duration::from_micros(100));
    let signer = Signer::new(slow.client(), desk.stage.operator.clone());
    let data = Transactions::new([vec![1; 1 << 20]]).unwrap();
    let submit = async || signer.submit(first_batch(), &data, Default::default()).await;
    assert!(timeout(Duration::from_secs(5), submit()).await.is_err(), "it is signed, and cut off");
    desk.twin.order(offer(Some(desk.other.account()))).await.unwrap();
    desk.other.order(accept()).await.unwrap();

    let answer = submit().await;
    let is_owners = |it: &ApiError| it.is(RefusalCode::NotYourRollup);
    assert!(matches!(&answer, Err(Error::Unsettled(it)) if is_owners(it)), "{answer:?}");
    sleep(Duration::from_mins(15)).await;
    let answer = submit().await;
    assert!(matches!(&answer, Err(Error::Api(it)) if is_owners(it)), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn a_client_with_one_url_finds_the_founders_again_while_that_one_is_down() {
    let (stage, notes) = (Stage::new(3, 0, |_| {}).await, tempfile::tempdir().unwrap());
    let start = |down: &[usize]| {
        let line = Line::to(&stage, Duration::ZERO).without(down);
        let builder = Client::builder([member(0).rpc_url]).anchors(notes.path().into());
        let id = stage.nodes[0].genesis().id();
        builder.network(id).dialer(std::sync::Arc::new(line)).build().unwrap()
    };
    let nonce = start(&[]).agreed_nonce(stage.operator.address()).await.unwrap();
    assert_eq!(start(&[0]).agreed_nonce(stage.operator.address()).await.unwrap(), nonce);
    let noted_at = |node| Client::builder([member(node).rpc_url]).anchors(notes.path().into());
    assert_eq!(noted_at(0).noted_networks(), [stage.nodes[0].genesis().id()]);
    assert_eq!(noted_at(7).noted_networks(), []);
}

#[tokio::test(start_paused = true)]
async fn a_client_with_no_id_does_not_guess_which_network_a_silent_url_serves() {
    let (stage, notes) = (Stage::new(3, 0, |_| {}).await, tempfile::tempdir().unwrap());
    let start = |down: &[usize]| {
        let line = std::sync::Arc::new(Line::to(&stage, Duration::ZERO).without(down));
        let builder = Client::builder([member(0).rpc_url]).anchors(notes.path().into());
        builder.dialer(line).build().unwrap()
    };
    start(&[]).agreed_nonce(stage.operator.address()).await.unwrap();
    start(&[0]).network().await.unwrap_err();
}
