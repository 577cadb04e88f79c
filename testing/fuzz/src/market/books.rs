//! The money, as an auditor would work it out from the ledger's entries alone.

use std::collections::BTreeMap;

use coppice_market::{Amount, Entry, Event, Market, Pot, Reason};

#[derive(Default)]
pub(super) struct Books {
    pots: BTreeMap<Pot, Amount>,
    minted: Amount,
    /// For each escrow, the balance that filled it.
    payers: BTreeMap<Pot, Pot>,
    next_serial: u64,
}

impl Books {
    /// Posts the entries among `events`, after which the books must agree with `market`.
    pub(super) fn follow(&mut self, events: &[Event], market: &Market) {
        let entries = events.iter().filter_map(|event| match event {
            Event::Entry(entry) => Some(entry),
            _ => None,
        });
        entries.clone().for_each(|entry| self.post(entry));

        let supply = market.supply();
        assert_eq!((supply.minted, supply.next_serial), (self.minted, self.next_serial));
        assert_eq!(supply.minted, supply.held + supply.escrowed + supply.burnt + supply.cashed_out);
        assert_eq!(supply.burnt, self.amount(Pot::Burnt));
        for owner in entries.flat_map(|entry| [entry.from.account(), entry.to.account()]).flatten()
        {
            let view = market.account(owner);
            let pots =
                [Pot::Balance, Pot::Stake, Pot::Unbonding].map(|pot| self.amount(pot(owner)));
            assert_eq!([view.balance, view.stake, view.unbonding], pots);
        }
        for event in events {
            let batch = match event {
                Event::Proved(proved) => proved.batch,
                Event::Closed(batch) => *batch,
                _ => continue,
            };
            assert_eq!(self.amount(Pot::Escrow(batch)), Amount::ZERO);
        }
    }

    fn post(&mut self, entry: &Entry) {
        assert_eq!(entry.serial, self.next_serial);
        assert!(entry.amount > Amount::ZERO && takes_a_lawful_way(entry), "{entry:?}");
        self.next_serial += 1;
        match entry.reason {
            Reason::Fee => _ = self.payers.insert(entry.to, entry.from),
            Reason::Refund => assert_eq!(self.payers[&entry.from], entry.to, "{entry:?}"),
            _ => {}
        }
        if entry.from == Pot::Mint {
            self.minted += entry.amount;
        } else {
            assert!(entry.amount <= self.amount(entry.from), "{entry:?} overdraws");
            *self.pots.entry(entry.from).or_default() -= entry.amount;
        }
        *self.pots.entry(entry.to).or_default() += entry.amount;
    }

    fn amount(&self, pot: Pot) -> Amount {
        self.pots.get(&pot).copied().unwrap_or_default()
    }
}

fn takes_a_lawful_way(entry: &Entry) -> bool {
    match (entry.reason, entry.from, entry.to) {
        (Reason::Stake, Pot::Balance(from), Pot::Stake(to))
        | (Reason::Unbond, Pot::Stake(from), Pot::Unbonding(to))
        | (Reason::Withdrawal, Pot::Unbonding(from), Pot::Balance(to)) => from == to,
        (Reason::Reward(lease), Pot::Escrow(batch), Pot::Balance(_)) => lease.job.batch == batch,
        (Reason::Genesis | Reason::Faucet | Reason::Deposit(_), Pot::Mint, Pot::Balance(_))
        | (Reason::CashOut, Pot::Balance(_), Pot::CashedOut(_))
        | (Reason::Transfer, Pot::Balance(_), Pot::Balance(_))
        | (
            Reason::Registration(_)
            | Reason::ProgramFee(_)
            | Reason::OrderFee
            | Reason::HandlingFee(_),
            Pot::Balance(_),
            Pot::Burnt,
        )
        | (Reason::Fee, Pot::Balance(_), Pot::Escrow(_))
        | (Reason::Refund, Pot::Escrow(_), Pot::Balance(_))
        | (Reason::Slash(_), Pot::Stake(_) | Pot::Unbonding(_), Pot::Burnt) => true,
        _ => false,
    }
}
