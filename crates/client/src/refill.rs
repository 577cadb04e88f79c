//! Keeping an account's stake at a target, out of its balance.

use coppice_market::{Amount, Instruction, RefusalCode};

use crate::{Error, Signer};

/// How often to read the account again because another order came first.
const TRIES: usize = 16;

/// What [`Signer::refill_stake`] has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refill {
    /// What it moved from the balance into stake.
    pub staked: Amount,
    /// What the stake still lacks.
    pub shortfall: Amount,
}

impl Signer {
    /// Stakes what is missing of `target`, as far as the balance goes. It needs the owner's key.
    ///
    /// The order has the nonce that was read with the stake, as in compare-and-swap. So of several
    /// callers that see one shortfall only one makes it up, and a call is safe to repeat after any error.
    pub async fn refill_stake(&self, target: Amount) -> Result<Refill, Error> {
        self.refill_stake_at_most(target, target).await
    }

    /// The same, but it takes the stake no higher than `most`.
    pub async fn refill_stake_at_most(
        &self,
        target: Amount,
        most: Amount,
    ) -> Result<Refill, Error> {
        let (client, mut fee, mut shortfall) = (self.client(), Amount::ZERO, target);
        for _ in 0..TRIES {
            let account = client.account(self.account()).await?;
            shortfall = target.saturating_sub(account.stake);
            let room = most.saturating_sub(account.stake);
            let amount = shortfall.min(room).min(account.balance.saturating_sub(fee));
            if amount == Amount::ZERO {
                break;
            }
            // One coordinator's word must not lock up more than the owner chose.
            if client.agreed_stake(self.account()).await? != (account.next_nonce, account.stake) {
                client.move_on();
                continue;
            }
            match self.order_at(account.next_nonce, Instruction::Stake(amount)).await {
                Ok(()) => return Ok(Refill { staked: amount, shortfall: shortfall - amount }),
                Err(error) if error.is(RefusalCode::NonceConflict) => {}
                // The owner spent the balance meanwhile, or has given so many orders that this has a fee.
                Err(error) if error.is(RefusalCode::InsufficientFunds) => {
                    fee = client.agreed_rules().await?.order_fee;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(Refill { staked: Amount::ZERO, shortfall })
    }
}
