//! Traffic that a claim has paid for in advance, and that is owed if its job is given back.
//!
//! A connection can shed its bill by closing. So the debt is also the account's, which gets no new
//! loan until it would have moved as much at a regular's own rate. Meanwhile it has that rate,
//! which is twice what a lease allows for, so no debt makes an honest prover late.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use coppice_market::{LeaseId, LeaseOutcome, LeaseRecord};
use coppice_proof::Address;
use tokio::time::Instant;

/// How fast a debt is worked off.
const BYTES_PER_SECOND: f64 = 2e6;

#[derive(Default)]
pub(super) struct Loans {
    /// The bytes for each open lease, and how many lines were lent them.
    open: BTreeMap<LeaseId, (u64, usize)>,
    debts: BTreeMap<Address, Debt>,
}

struct Debt {
    ends_at: Instant,
    /// What no connection has been charged yet.
    bill: u64,
}

impl Loans {
    /// Says whether each of so many `lines` may be lent the `bytes`.
    pub(super) fn lend(
        &mut self,
        prover: Address,
        lease: LeaseId,
        bytes: u64,
        lines: usize,
    ) -> bool {
        let is_in_debt = self.debts.get(&prover).is_some_and(|it| it.ends_at > Instant::now());
        let is_lent = bytes > 0 && !is_in_debt;
        if is_lent {
            self.open.insert(lease, (bytes, lines));
        }
        is_lent
    }

    pub(super) fn settle(&mut self, record: &LeaseRecord) {
        let loan = self.open.remove(&record.lease);
        if let (Some((bytes, lines)), LeaseOutcome::GivenBack) = (loan, record.outcome) {
            let now = Instant::now();
            self.debts.retain(|_, debt| debt.ends_at > now);
            let debt = self.debts.entry(record.prover).or_insert(Debt { ends_at: now, bill: 0 });
            debt.ends_at += Duration::from_secs_f64(bytes as f64 * lines as f64 / BYTES_PER_SECOND);
            debt.bill += bytes;
        }
    }

    /// What the account's next connection is to be charged.
    pub(super) fn take_bill(&mut self, prover: Address) -> u64 {
        let debt = self.debts.get_mut(&prover).filter(|debt| debt.ends_at > Instant::now());
        debt.map_or(0, |debt| mem::take(&mut debt.bill))
    }

    /// A node that has missed events may never hear of their endings.
    pub(super) fn forget_leases(&mut self) {
        self.open.clear();
    }
}
