//! Giving orders, each of which applies once.
//!
//! An order is known by its nonce and its random id. It is signed under another nonce only when a
//! majority has said that a different order holds the first.

use std::time::Duration;

use coppice_market::{Instruction, Order, RefusalCode};
use coppice_protocol::Action;
use rand::Rng;
use tokio::time::sleep;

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
    /// signer or a clone, then repeats it, and it still applies only once.
    pub async fn order(&self, instruction: Instruction) -> Result<(), Error> {
        let _turn = self.turn.lock().await;
        let mut clashes = 0;
        loop {
            let order = match self.order_in_doubt(&instruction) {
                Some(order) => order,
                None => {
                    let nonce = self.client().agreed_nonce(self.account()).await?;
                    self.new_order(nonce, instruction.clone())
                }
            };
            match self.settle_order(order).await {
                Err(error) if error.is(RefusalCode::NonceConflict) && clashes < MOST_CLASHES => {
                    clashes += 1;
                    sleep(self.client().transport.jitter(PAUSE_PER_CLASH * clashes)).await;
                }
                answer => return answer,
            }
        }
    }

    /// Gives an order only if it is the account's next, so an order that was decided from one read
    /// of the account is refused with a nonce conflict if another process has acted since.
    pub async fn order_at(&self, nonce: u64, instruction: Instruction) -> Result<(), Error> {
        let _turn = self.turn.lock().await;
        let earlier = self.find_order(|it| it.nonce == nonce && it.instruction == instruction);
        self.settle_order(earlier.unwrap_or_else(|| self.new_order(nonce, instruction))).await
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
        // Once an order has been undone, to give it again is a new order, whatever became of the first.
        let is_undone = |earlier: &Action| matches!(earlier, Action::Order(it) if undoes(&order.instruction, &it.instruction));
        self.doubts.lock().0.retain(|(earlier, _)| !is_undone(earlier));
        self.settle(order.into(), None).await.map(drop)
    }
}

/// Whether the `later` instruction takes back some of what the `earlier` did to the hot keys.
fn undoes(later: &Instruction, earlier: &Instruction) -> bool {
    use Instruction::{AddHotKey, Authorize, RevokeHotKey};
    match (later, earlier) {
        (AddHotKey(one), RevokeHotKey(other)) | (RevokeHotKey(one), AddHotKey(other)) => {
            one == other
        }
        (Authorize(_), Authorize(_) | AddHotKey(_) | RevokeHotKey(_))
        | (AddHotKey(_) | RevokeHotKey(_), Authorize(_)) => later != earlier,
        _ => false,
    }
}
