//! Giving orders, each of which applies once.
//!
//! An order is known by its nonce and its random id. It is signed under another nonce only when a
//! majority has said that a different order holds the first.

use std::time::Duration;

use coppice_market::{Instruction, Order, RefusalCode};
use coppice_protocol::Action;
use rand::Rng;
use tokio::time::sleep;

use crate::superseding::{is_in_force, is_setting};
use crate::{Error, Signer};

/// How often an order takes the next nonce because another process with the same key took it first.
const MOST_CLASHES: u32 = 64;
/// How much longer it pauses after each clash, so that rivals come apart.
const PAUSE_PER_CLASH: Duration = Duration::from_millis(10);

impl Signer {
    /// Gives an order under the account's next nonce.
    ///
    /// If a call is cancelled, or ends in [`Error::Unreachable`] or [`Error::Unsettled`], the order
    /// may be [in doubt](Signer::order_in_doubt). The next call with the same instruction, on this
    /// signer or a clone, then repeats it, and it still applies only once. That ends when this signer
    /// gives an order that undoes it. A setting, such as an offer or a hot key, is also given anew if
    /// any process has given any order since.
    pub async fn order(&self, instruction: Instruction) -> Result<(), Error> {
        let _turn = self.turn.lock().await;
        let mut clashes = 0;
        loop {
            let nonce = self.client().agreed_nonce(self.account()).await?;
            let answer = match self.order_in_doubt(&instruction) {
                Some(old) if is_setting(&instruction) && self.may_be_undone(&old, nonce) => {
                    self.set_again(old, nonce).await
                }
                Some(order) => self.settle_order(order).await,
                None => self.settle_order(self.new_order(nonce, instruction.clone())).await,
            };
            if !self.pause_after_clash(&answer, &mut clashes).await {
                return answer;
            }
        }
    }

    /// Whether an order after `old` has applied, given the account's next `nonce`, or one of ours yet may.
    fn may_be_undone(&self, old: &Order, nonce: u64) -> bool {
        nonce > old.nonce.saturating_add(1) || self.find_order(|it| it.nonce > old.nonce).is_some()
    }

    /// Gives a setting under a new `nonce`, since later orders may have undone the `old` one.
    async fn set_again(&self, old: Order, nonce: u64) -> Result<(), Error> {
        let answer = self.settle_order(self.new_order(nonce, old.instruction.clone())).await;
        let is_in_force = match &answer {
            Err(Error::Api(refusal)) if !refusal.is(RefusalCode::NonceConflict) => {
                Box::pin(is_in_force(self.client(), self.account(), &old.instruction, refusal))
                    .await?
            }
            _ => return answer,
        };
        self.doubts.lock().remove(&old.into());
        if is_in_force { Ok(()) } else { answer }
    }

    /// Says whether to try again, because another process has taken the nonce.
    pub(crate) async fn pause_after_clash(
        &self,
        answer: &Result<(), Error>,
        clashes: &mut u32,
    ) -> bool {
        let is_clash = answer.as_ref().is_err_and(|error| error.is(RefusalCode::NonceConflict));
        if !is_clash || *clashes == MOST_CLASHES {
            return false;
        }
        *clashes += 1;
        sleep(self.client().transport.jitter(PAUSE_PER_CLASH * *clashes)).await;
        true
    }

    /// Gives an order only if it is the account's next, so an order that was decided from one read
    /// of the account is refused with a nonce conflict if another process has acted since.
    pub async fn order_at(&self, nonce: u64, instruction: Instruction) -> Result<(), Error> {
        let _turn = self.turn.lock().await;
        let earlier = self.find_order(|it| it.nonce == nonce && it.instruction == instruction);
        match (earlier, self.order_in_doubt(&instruction)) {
            (_, Some(old)) if is_setting(&instruction) && old.nonce < nonce => {
                self.set_again(old, nonce).await
            }
            (Some(order), _) => self.settle_order(order).await,
            (None, _) => self.settle_order(self.new_order(nonce, instruction)).await,
        }
    }

    /// Gives an order that another process may have signed already. It applies once. After a nonce
    /// conflict it has not applied and never will, so it is safe to give it anew.
    pub async fn repeat_order(&self, order: Order) -> Result<(), Error> {
        let _turn = self.turn.lock().await;
        self.clone().repeating().settle_order(order).await
    }

    /// The order with this instruction that was signed and has had no final answer, if there is
    /// one. Another process can [repeat](Signer::repeat_order) it.
    pub fn order_in_doubt(&self, instruction: &Instruction) -> Option<Order> {
        self.find_order(|order| order.instruction == *instruction)
    }

    fn find_order(&self, is_wanted: impl Fn(&Order) -> bool) -> Option<Order> {
        self.doubts.lock().0.iter().find_map(|(action, _)| match action {
            Action::Order(order) if is_wanted(order) => Some(order.clone()),
            _ => None,
        })
    }

    fn new_order(&self, nonce: u64, instruction: Instruction) -> Order {
        Order { nonce, id: Some(self.client().order_ids.lock().random()), instruction }
    }

    async fn settle_order(&self, order: Order) -> Result<(), Error> {
        self.settle(order.into(), None).await.map(drop)
    }
}
