//! Money is conserved: replaying the ledger overdraws nothing and gives every account's balance,
//! and each batch is charged its fees once and leaves nothing in escrow.

use std::collections::BTreeMap;

use coppice_market::{Amount, Entry, Pot, Reason};
use coppice_proof::{Address, BatchId};
use rustc_hash::FxHashMap;

use super::{Findings, Promise};
use crate::history::story::Story;
use crate::history::{Fact, Observation};

/// An account's balance, stake and unbonding stake.
type Holdings = [Amount; 3];

#[derive(Default)]
pub(super) struct Conservation {
    /// Every pot that holds something.
    pots: FxHashMap<Pot, Amount>,
    fees: BTreeMap<BatchId, Amount>,
    handling_fees: BTreeMap<BatchId, Amount>,
    /// Accounts as they were read, until the replay shows the same. A slash may settle while the
    /// auditor reads, so the replay may still have to catch up.
    unexplained: BTreeMap<Address, Holdings>,
}

impl Promise for Conservation {
    fn observe(&mut self, observation: &Observation, story: &Story, found: &mut Findings) {
        let next = story.entries_read;
        match &observation.fact {
            Fact::Entry(entry) if story.is_new(entry) => {
                if entry.serial != next {
                    found.add(format!("the ledger jumps from entry {next} to {}", entry.serial));
                }
                self.replay(entry, found);
            }
            Fact::Account { account, view } => {
                self.unexplained.insert(*account, [view.balance, view.stake, view.unbonding]);
                self.explain(*account);
            }
            &Fact::LedgerEnded { entries } if entries > next => {
                found.add(format!("the ledger has {entries} entries, but gave only {next}"));
            }
            _ => {}
        }
    }

    fn conclude(&mut self, story: &Story, found: &mut Findings) {
        if story.audited_at.is_none() {
            return found.add("the ledger could not be read to its end");
        }
        for (&account, read) in &self.unexplained {
            let replayed = self.holdings(account);
            found.add(format!("{account} holds {read:?}, but the ledger gives {replayed:?}"));
        }
        for (&id, batch) in &story.batches {
            let Some(record) = batch.record else { continue };
            let (fee, charged) = (record.admission.fee, self.fees.get(&id).copied());
            if charged != Some(fee) && batch.seen_admitted.is_some_and(|at| story.is_audited(at)) {
                found.add(format!("{id}'s fee is {fee}, but it was charged {charged:?}"));
            }
            let due = record.admission.handling_fee;
            let burnt = self.handling_fees.get(&id).copied().unwrap_or_default();
            if burnt != due && batch.seen_admitted.is_some_and(|at| story.is_audited(at)) {
                found.add(format!("{id}'s handling fee is {due}, but {burnt} was burnt"));
            }
            if let Some(left) = self.pots.get(&Pot::Escrow(id))
                && batch.seen_final.is_some_and(|at| story.is_audited(at))
            {
                found.add(format!("{id} is final, but {left} is still in its escrow"));
            }
            // Only the rewards of held leases stay, until the last of those leases has ended.
            let reserved = record.abandonment.map(|abandonment| abandonment.reserved);
            if let Some((&left, reserved)) = self.pots.get(&Pot::Escrow(id)).zip(reserved)
                && left > reserved
                && batch.seen_abandoned.is_some_and(|at| story.is_audited(at))
            {
                found.add(format!("{id} is abandoned, but {left} is still in its escrow"));
            }
        }
    }
}

impl Conservation {
    fn replay(&mut self, entry: &Entry, found: &mut Findings) {
        let &Entry { serial, from, to, amount, reason, .. } = entry;
        if !is_lawful(entry) {
            found.add(format!("entry {serial} moves money from {from} to {to} as {reason}"));
        }
        if from != Pot::Mint {
            let held = self.pots.remove(&from).unwrap_or_default();
            if held < amount {
                found.add(format!("entry {serial} takes {amount} from {from}, which has {held}"));
            } else if held > amount {
                self.pots.insert(from, held - amount);
            }
        }
        if amount > Amount::ZERO {
            let pot = self.pots.entry(to).or_default();
            pot.0 = pot.0.saturating_add(amount.0);
        }
        if let Pot::Escrow(batch) = to
            && self.fees.insert(batch, amount).is_some()
        {
            found.add(format!("entry {serial} charges for {batch} a second time"));
        }
        if let Reason::HandlingFee(batch) = reason
            && self.handling_fees.insert(batch, amount).is_some()
        {
            found.add(format!("entry {serial} charges for handling {batch} a second time"));
        }
        [from, to].iter().filter_map(Pot::account).for_each(|account| self.explain(account));
    }

    fn explain(&mut self, account: Address) {
        if self.unexplained.get(&account).is_some_and(|read| *read == self.holdings(account)) {
            self.unexplained.remove(&account);
        }
    }

    fn holdings(&self, account: Address) -> Holdings {
        [Pot::Balance(account), Pot::Stake(account), Pot::Unbonding(account)]
            .map(|pot| self.pots.get(&pot).copied().unwrap_or_default())
    }
}

/// Whether the entry moves money between the pots that its reason allows.
fn is_lawful(&Entry { from, to, reason, .. }: &Entry) -> bool {
    use Pot::{Balance, Burnt, CashedOut, Escrow, Mint, Stake, Unbonding};

    match (reason, from, to) {
        (Reason::Genesis | Reason::Faucet | Reason::Deposit(_), Mint, Balance(_))
        | (Reason::CashOut, Balance(_), CashedOut(_))
        | (Reason::Transfer, Balance(_), Balance(_))
        | (
            Reason::Registration(_)
            | Reason::ProgramFee(_)
            | Reason::OrderFee
            | Reason::HandlingFee(_),
            Balance(_),
            Burnt,
        )
        | (Reason::Fee, Balance(_), Escrow(_))
        | (Reason::Refund, Escrow(_), Balance(_))
        | (Reason::Slash(_), Stake(_) | Unbonding(_), Burnt) => true,
        (Reason::Stake, Balance(owner), Stake(same))
        | (Reason::Unbond, Stake(owner), Unbonding(same))
        | (Reason::Withdrawal, Unbonding(owner), Balance(same)) => owner == same,
        (Reason::Reward(lease), Escrow(batch), Balance(_) | Stake(_)) => lease.job.batch == batch,
        _ => false,
    }
}
