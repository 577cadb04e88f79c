//! Stake goes in at once and comes out in two steps, so that nobody can leave ahead of a slash.

use coppice_proof::Address;

use super::{Movement, check_positive};
use crate::{Amount, Market, Pot, Reason, Refusal};

pub(super) fn stake(account: Address, amount: Amount) -> Result<Movement, Refusal> {
    check_positive(amount)?;
    let (from, to) = (Pot::Balance(account), Pot::Stake(account));
    Ok(Movement { from, to, amount, reason: Reason::Stake })
}

impl Market {
    pub(super) fn check_unbond(
        &self,
        account: Address,
        amount: Amount,
    ) -> Result<Movement, Refusal> {
        check_positive(amount)?;
        let (from, free) = (Pot::Stake(account), self.free_stake(account));
        if amount > self.ledger.amount(from) {
            return Err(Refusal::InsufficientStake { needed: amount, available: free });
        }
        if amount > free {
            return Err(Refusal::StakeBonded { free });
        }
        Ok(Movement { from, to: Pot::Unbonding(account), amount, reason: Reason::Unbond })
    }

    pub(super) fn start_unbonding(&mut self, account: Address) {
        let state = self.accounts.entry(account).or_default();
        state.withdrawable_at = self.clock.lease_time() + self.rules.unbonding_delay;
        state.withdrawable_date = self.clock.now() + self.rules.unbonding_delay;
        self.stake_changed(account);
    }

    pub(super) fn check_withdraw(
        &self,
        account: Address,
        amount: Amount,
    ) -> Result<Movement, Refusal> {
        check_positive(amount)?;
        let from = Pot::Unbonding(account);
        let unbonded = self.ledger.amount(from);
        if amount > unbonded {
            return Err(Refusal::NotUnbonded { unbonded });
        }
        let withdrawable_at = self.account_state(account).withdrawable_at;
        if self.clock.lease_time() < withdrawable_at {
            return Err(Refusal::StillUnbonding {
                retry_after: withdrawable_at - self.clock.lease_time(),
            });
        }
        // Any open lease could end in a forgery, whose slash reaches beyond its bond.
        if self.provers.bonded(account) > Amount::ZERO {
            return Err(Refusal::StakeBonded { free: Amount::ZERO });
        }
        Ok(Movement { from, to: Pot::Balance(account), amount, reason: Reason::Withdrawal })
    }
}
