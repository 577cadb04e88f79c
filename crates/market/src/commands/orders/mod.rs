//! Orders: what only an account's owner may do. A nonce makes each apply once.

mod declaration;
mod fee;
mod hot_keys;
mod payments;
mod register;
mod set_terms;
mod staking;

use coppice_proof::{Address, Declaration};

use crate::{
    AccountView, Amount, DeclarationVote, Event, Instruction, Market, Order, OrderRecord, Pot,
    Preview, Reason, Receipt, Refusal, Signed, TermsChange,
};

/// The money that an order moves.
struct Movement {
    from: Pot,
    to: Pot,
    amount: Amount,
    reason: Reason,
}

impl Market {
    /// What applying this order would do.
    pub fn preview_order(&self, signed: &Signed<Order>) -> Result<Preview<()>, Refusal> {
        self.check_order(signed).map(|_| Preview::Vet(()))
    }

    /// The order's fee, and what else it moves.
    fn check_order(&self, signed: &Signed<Order>) -> Result<(Amount, Option<Movement>), Refusal> {
        let (account, instruction) = (signed.account, &signed.request.instruction);
        self.may_work(account, signed.signer)?;
        if signed.signer != account {
            return Err(Refusal::OwnerOnly);
        }
        let state = self.account(account);
        let expected = state.next_nonce;
        if signed.request.nonce < expected {
            return Err(Refusal::Forgotten);
        }
        signed.check_expiry(self.lease_time())?;
        if signed.request.nonce > expected {
            return Err(Refusal::NonceGap { expected });
        }
        self.check_not_frozen()?;
        let (fee, space) = fee::cost(instruction, &state, self.provers.tally(account), &self.rules);
        let spent = match *instruction {
            Instruction::Transfer { amount, .. }
            | Instruction::CashOut { amount, .. }
            | Instruction::Stake(amount) => amount,
            _ => Amount::ZERO,
        };
        self.ledger.check_balance_for_both(account, spent, fee)?;
        let movement = self.check_instruction(account, &state, instruction)?;
        self.backpressure.check_space(space)?;
        Ok((fee, movement))
    }

    fn check_instruction(
        &self,
        account: Address,
        state: &AccountView,
        instruction: &Instruction,
    ) -> Result<Option<Movement>, Refusal> {
        match instruction {
            Instruction::Faucet => payments::faucet(account, self.faucet, &self.ledger).map(Some),
            Instruction::Transfer { to, amount } => {
                payments::transfer(account, *to, *amount, self.bridge()).map(Some)
            }
            Instruction::CashOut { to, amount } => {
                payments::cash_out(account, *to, *amount, self.bridge()).map(Some)
            }
            Instruction::Stake(amount) => staking::stake(account, *amount).map(Some),
            Instruction::Unbond(amount) => staking::unbond(account, state, *amount).map(Some),
            Instruction::Withdraw(amount) => {
                let delay_left = self.accounts.unbonding_left(account, self.clock.lease_time());
                let prover = self.provers.find(account);
                let at_risk =
                    prover.map_or(Amount::ZERO, |it| it.at_risk(&self.rollups, &self.rules));
                staking::withdraw(account, state, *amount, delay_left, at_risk).map(Some)
            }
            Instruction::OfferRollup { rollup, .. } => {
                self.rollups.find(*rollup)?.check_operator(account).map(|()| None)
            }
            Instruction::AcceptRollup(rollup) => {
                self.rollups.find(*rollup)?.check_offered_to(account).map(|()| None)
            }
            Instruction::Authorize(_)
            | Instruction::AddHotKey(_)
            | Instruction::RevokeHotKey(_) => {
                self.hot_keys_after(account, instruction)?;
                self.accounts.check_authorize(account, &self.ledger).map(|()| None)
            }
            Instruction::Register(registration) => {
                register::check(account, registration, self).map(Some)
            }
            Instruction::SetTerms(change) => {
                self.check_terms_change(account, change).map(|()| None)
            }
        }
    }

    pub(crate) fn order(
        &mut self,
        signed: Signed<Order>,
        votes: &[DeclarationVote],
    ) -> Result<Receipt, Refusal> {
        let (fee, movement) = self.check_order(&signed)?;
        let declaration = self.count_declarations(&signed, votes)?;
        if let Some(Movement { from, to, amount, reason }) = movement {
            self.pay(from, to, amount, reason);
        }
        self.pay(Pot::Balance(signed.account), Pot::Burnt, fee, Reason::OrderFee);
        let Signed { account, digest, request: Order { nonce, id, instruction }, .. } = signed;
        self.accounts.use_nonce(account);
        if let Instruction::SetTerms(TermsChange { rollup, .. })
        | Instruction::AcceptRollup(rollup) = instruction
        {
            self.rollups.outdate_signatures(rollup, nonce + 1);
        }
        self.follow_up(account, instruction, declaration);
        self.events.push(Event::Order(OrderRecord { account, nonce, id, digest }));
        Ok(Receipt::Applied)
    }

    /// What an order does besides moving money.
    fn follow_up(
        &mut self,
        account: Address,
        instruction: Instruction,
        declaration: Option<Declaration>,
    ) {
        match instruction {
            Instruction::Faucet | Instruction::Transfer { .. } | Instruction::CashOut { .. } => {}
            // It only takes the nonce, from any earlier change that is still on its way.
            Instruction::SetTerms(change) if self.rollups.is_in_force(&change) => {}
            Instruction::SetTerms(change) => {
                self.pay_for_program(account, change.rollup, &change.terms.settings);
                let registration = &self.rollups.get(change.rollup).registration;
                self.scheduler.add_rollup(change.rollup, registration.for_scheduler(&change.terms));
                self.rollups.set_terms(change, declaration);
            }
            Instruction::Withdraw(_) => self.forget_unpaid_machines(account),
            Instruction::Stake(_) => self.stake_changed(account),
            Instruction::Unbond(_) => {
                self.accounts.start_unbonding(account, self.rules.unbonding_delay, &self.clock);
                self.stake_changed(account);
            }
            Instruction::Authorize(_)
            | Instruction::AddHotKey(_)
            | Instruction::RevokeHotKey(_) => self.change_hot_keys(account, &instruction),
            Instruction::OfferRollup { rollup, to } => self.rollups.offer(rollup, to),
            Instruction::AcceptRollup(rollup) => self.rollups.hand_over(rollup, account),
            Instruction::Register(registration) => {
                self.pay_for_program(account, registration.name, &registration.profile.settings);
                self.scheduler.add_rollup(
                    registration.name,
                    registration.for_scheduler(&registration.terms()),
                );
                self.rollups.register(registration, declaration, account);
            }
        }
    }
}

fn check_positive(amount: Amount) -> Result<(), Refusal> {
    Refusal::check_range("the amount", amount.0, 1, u64::MAX)
}
