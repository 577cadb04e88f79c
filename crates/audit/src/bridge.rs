//! Holds the books against what the bridge's contract shows, which no coordinator can change.

use std::collections::BTreeMap;

use coppice_market::{Amount, DEAD_ADDRESS, Inflow, Pot, PublishedHoldings};
use coppice_proof::Address;

use crate::Audit;
use crate::books::Books;

impl Audit {
    /// Objects unless the ledger's deposits are the first of the contract's. Read those after the audit has
    /// ended, so that they include all that it saw.
    pub fn compare_deposits(&mut self, on_chain: &[Inflow]) {
        let mut on_chain = on_chain.iter().map(|it| (it.account, it.amount));
        let differing = (1_u64..).zip(&self.credits).find_map(|(number, &(account, amount))| {
            let truth = match on_chain.next() {
                Some(it) if it == (account, amount) => return None,
                Some((account, amount)) => format!("took {amount} for {account}"),
                None => "has no such deposit".into(),
            };
            Some(format!("deposit {number} gave {account} {amount}, and the contract {truth}"))
        });
        self.objections.extend(differing);
    }
}

/// Where a posted sheet differs from `books` that have exactly the entries which it counts.
pub(crate) fn sheet_flaws(books: &Books, posted: &PublishedHoldings) -> Vec<String> {
    let sheet = posted.sheet();
    // For each owner, what it has cashed out and what it holds: by the sheet, and by the ledger.
    let mut figures = BTreeMap::<Address, [[Amount; 2]; 2]>::new();
    posted.iter().for_each(|it| figures.entry(it.owner).or_default()[0] = [it.cashed_out, it.held]);
    for (pot, amount) in books.pots() {
        let (owner, figure) = match pot {
            Pot::CashedOut(owner) => (Some(owner), 0),
            Pot::Burnt => (Some(DEAD_ADDRESS), 0),
            Pot::Escrow(batch) => (books.fee(batch).map(|(payer, _)| payer), 1),
            _ => (pot.account(), 1),
        };
        let Some(owner) = owner else { continue };
        let sum = &mut figures.entry(owner).or_default()[1][figure];
        *sum = sum.saturating_add(amount);
    }
    let differing = figures.into_iter().filter(|(_, [stated, true_ones])| stated != true_ones);
    let mut flaws = Vec::from_iter(differing.map(|(owner, [[out, held], [true_out, true_held]])| {
        format!(
            "gives {owner} {out} cashed out and {held} held, and the ledger {true_out} and {true_held}"
        )
    }));
    let (stated, credited) = (sheet.inflow_count, books.addenda.credits.len() as u64);
    if stated != credited {
        flaws.push(format!("counts {stated} deposits, and the ledger {credited}"));
    }
    flaws.into_iter().map(|flaw| format!("balance sheet {} {flaw}", sheet.number)).collect()
}
