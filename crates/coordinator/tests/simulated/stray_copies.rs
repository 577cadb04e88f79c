//! A client sends a request once, and the coordinators make copies of it. None applies after a refusal.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_market::*;
use coppice_proof::{Address, BatchId, Depth, Digest, StandInSettings, State};
use coppice_protocol::{ApiError, Key, SignedRequest};
use coppice_testbed::{FUNDS, eventually};
use futures::future::join;
use futures::stream;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::network::{Tamper, body};
use crate::stage::{Stage, WORK, first_batch, transactions};

/// The request by which consensus gives a bundle to the leader.
const PROPOSE: u8 = 2;

/// Holds up every copy of one request that a node sends towards the log.
struct Delay {
    payload: Bytes,
    /// Its other bundles are lost meanwhile, so none overtakes the request.
    drops_others: bool,
    held: Mutex<Vec<Bytes>>,
}

fn is_proposal(message: &Bytes) -> bool {
    message[message.len() - body(message).len() - 1] == 0 && body(message)[1] == PROPOSE
}

impl Delay {
    fn has_copy(&self, message: &Bytes) -> bool {
        message.windows(self.payload.len()).any(|it| it == self.payload)
    }
}

impl Tamper for Delay {
    fn message(&self, lane: Lane, message: Bytes) -> Option<Bytes> {
        if lane == Lane::Log && self.has_copy(&message) {
            self.held.lock().push(message);
            return None;
        }
        Some(message)
    }

    fn outgoing(&self, message: Bytes) -> Option<Bytes> {
        let is_dropped = self.drops_others && is_proposal(&message) && !self.has_copy(&message);
        (!is_dropped).then_some(message)
    }
}

struct Scene {
    stage: Stage,
    payer: Key,
    friend: Key,
}

impl Scene {
    /// The payer has a rollup with this `window`.
    async fn new(window: Span) -> Scene {
        let stage = Stage::new(3, 1, |_| {}).await;
        let [payer, friend] = [b"payer", b"buddy"].map(|name| Key::from_seed(name));
        let registration = Registration {
            name: batch().rollup,
            profile: StandInSettings::new(WORK, WORK).profile(Depth::new(1).unwrap()),
            start: State(Digest::ZERO),
            window,
            backlog_limit: 1,
            thrifty: false,
        };
        stage.open_account(&payer, Instruction::Register(registration)).await;
        stage.open_account(&friend, Instruction::Authorize(None)).await;
        Scene { stage, payer, friend }
    }

    fn account(&self, address: Address) -> AccountView {
        self.stage.nodes[self.stage.leader()].inspect(|market, _| market.account(address))
    }

    /// All that the payer can transfer.
    fn spendable(&self) -> Amount {
        let fee = self.stage.nodes[0].genesis().rules.order_fee;
        self.account(self.payer.address()).balance - fee
    }

    fn transfer(&self, from: &Key, to: Address, amount: Amount) -> SignedRequest {
        let nonce = self.account(from.address()).next_nonce;
        self.stage.sign(
            from,
            Order { nonce, id: None, instruction: Instruction::Transfer { to, amount } },
        )
    }

    /// The `call` sends `request` to a follower. Its first copy reaches the log after this `delay`, when the payer
    /// has `spent` its money. The others come after the answer, when the payer has money again.
    async fn race(
        &self,
        (request, call): (&SignedRequest, impl Future<Output = Result<Receipt, ApiError>>),
        (delay, drops_others): (Duration, bool),
        spent: impl Future<Output = ()>,
    ) -> ApiError {
        let Scene { stage, payer, friend } = self;
        let (leader, gateway) = (stage.leader(), stage.nodes[stage.follower()].address());
        let payload = request.payload.clone();
        let tamper = Arc::new(Delay { payload, drops_others, held: Mutex::default() });
        [leader, stage.follower()].into_iter().for_each(|it| stage.tamper(it, tamper.clone()));
        let first = async {
            sleep(delay).await;
            spent.await;
            stage.network.tampers.lock().clear();
            let place = tamper.held.lock().iter().position(is_proposal).unwrap();
            let message = tamper.held.lock().remove(place);
            stage.nodes[leader].answer_peer(gateway, message).await.unwrap();
        };
        let error = join(call, first).await.0.unwrap_err();

        let gift = self.transfer(friend, payer.address(), Amount(FUNDS.0 / 2));
        stage.nodes[leader].writes.send(gift).await.unwrap();
        let late = std::mem::take(&mut *tamper.held.lock());
        // Each follower may have sent its verdicts, and the leader counts one set from each.
        let followers = [1, 2].map(|it| stage.nodes[(leader + it) % 3].address());
        for (message, follower) in late.into_iter().zip(followers.into_iter().cycle()) {
            let sender = if is_proposal(&message) { gateway } else { follower };
            stage.nodes[leader].answer_peer(sender, message).await.unwrap();
        }
        sleep(Duration::from_secs(10)).await;
        error
    }

    /// What a transfer of the payer's whole balance is told, and whether it has applied in the end.
    async fn pay(&self, delay: Duration, drops_others: bool) -> (ApiError, bool) {
        let (stage, payee) = (&self.stage, Key::from_seed(b"payee").address());
        let payment = self.transfer(&self.payer, payee, self.spendable());
        let call = stage.nodes[stage.follower()].writes.send(payment.clone());
        let spent = async {
            let (leader, data) = (&stage.nodes[stage.leader()], transactions().bytes().clone());
            let request = stage.sign(&self.payer, stage.submission(batch(), &data));
            leader.writes.submit_batch(request, stream::iter([Ok(data)])).await.unwrap();
        };
        let error = self.race((&payment, call), (delay, drops_others), spent).await;
        (error, self.account(payee).balance > Amount::ZERO)
    }

    /// The same for a batch.
    async fn submit(&self, delay: Duration) -> (ApiError, bool) {
        let (stage, data) = (&self.stage, transactions().bytes().clone());
        let (gateway, leader) = (&stage.nodes[stage.follower()], &stage.nodes[stage.leader()]);
        let request = stage.sign(&self.payer, stage.submission(batch(), &data));
        let call = gateway.writes.submit_batch(request.clone(), stream::iter([Ok(data)]));
        let spent = async {
            let (payee, all) = (stage.operator.address(), self.spendable());
            leader.writes.send(self.transfer(&self.payer, payee, all)).await.unwrap();
        };
        let error = self.race((&request, call), (delay, false), spent).await;
        (error, leader.inspect(|market, _| market.batch(batch()).is_some()))
    }
}

fn batch() -> BatchId {
    BatchId { rollup: "payer".parse().unwrap(), ..first_batch() }
}

const LONG_WINDOW: Span = Span::seconds(36_000);
const A_MOMENT: Duration = Duration::from_millis(100);
/// The gateway has put the leader to a trial by then, and has not yet called again.
const UNTIL_A_TRIAL: Duration = Duration::from_millis(2_300);
const UNTIL_A_SECOND_CALL: Duration = Duration::from_millis(2_700);

fn check_in_doubt((error, has_applied): (ApiError, bool)) {
    assert!(has_applied, "the other copy was to apply");
    assert!(error.retryable, "it has applied after this refusal: {error}");
}

#[tokio::test(start_paused = true)]
async fn a_request_with_one_copy_is_refused_by_the_log_and_never_applies() {
    let payment = Scene::new(LONG_WINDOW).await.pay(A_MOMENT, false).await;
    for (error, has_applied) in [payment, Scene::new(LONG_WINDOW).await.submit(A_MOMENT).await] {
        assert!(error.is(RefusalCode::InsufficientFunds) && !has_applied, "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_order_that_its_gateway_has_sent_twice_is_not_called_refused() {
    check_in_doubt(Scene::new(LONG_WINDOW).await.pay(UNTIL_A_SECOND_CALL, true).await);
}

#[tokio::test(start_paused = true)]
async fn an_order_or_a_batch_with_which_the_leader_is_tried_is_not_called_refused() {
    check_in_doubt(Scene::new(LONG_WINDOW).await.pay(UNTIL_A_TRIAL, false).await);
    check_in_doubt(Scene::new(LONG_WINDOW).await.submit(UNTIL_A_TRIAL).await);
}

#[tokio::test(start_paused = true)]
async fn a_tight_batch_whose_verdicts_also_go_to_the_leader_is_not_called_refused() {
    let scene = Scene::new(Span::seconds(4)).await;
    let is_short =
        async || scene.stage.nodes[0].inspect(|it, _| it.has_short_window()).then_some(());
    eventually("the window to count", is_short).await;
    check_in_doubt(scene.submit(A_MOMENT).await);

    // The doubt lasts for one call.
    let (scene, data) = (Scene::new(Span::seconds(4)).await, transactions().bytes().clone());
    let (stage, payer) = (&scene.stage, &scene.payer);
    let all_but_one = scene.spendable() - Amount(1);
    stage.nodes[0]
        .writes
        .send(scene.transfer(payer, stage.operator.address(), all_but_one))
        .await
        .unwrap();
    assert!(
        stage.submit_as(batch(), payer, data).await.unwrap_err().is(RefusalCode::InsufficientFunds)
    );
}
