//! The referee's own record of every rollup's terms. Unlike the market, it forgets none.

use std::collections::BTreeMap;

use coppice_market::*;
use coppice_proof::{BatchId, RollupName, Sequence};

use super::stories::is_suspended;

#[derive(Default)]
pub(super) struct Terms {
    ordered: BTreeMap<RollupName, BTreeMap<Sequence, BatchTerms>>,
    admitted: BTreeMap<BatchId, BatchTerms>,
}

impl Terms {
    /// Panics unless each batch, and each of its offers, has the terms that its number had at its admission.
    pub(super) fn follow(&mut self, event: &Event, command: &Command, market: &Market) {
        match (event, command) {
            (Event::Order(_), Command::Order(order) | Command::Declared(order, _)) => {
                let (name, from, terms) = match &order.request.instruction {
                    Instruction::Register(it) => (it.name, Sequence(0), it.terms()),
                    Instruction::SetTerms(it) => (it.rollup, it.from, it.terms.clone()),
                    _ => return,
                };
                let rollup = market.rollup(name).expect("the order has applied");
                let versions = self.ordered.entry(name).or_default();
                let in_force = versions.range(..=from).next_back().into_iter();
                let changes_nothing =
                    in_force.chain(versions.range(from..)).all(|it| *it.1 == terms);
                assert_eq!(rollup.operator, order.signer);
                assert!(rollup.next_sequence <= from || changes_nothing, "accepted terms changed");
                versions.split_off(&from);
                versions.insert(from, terms);
            }
            (Event::Rollup(event), _) if event.change == BatchChange::Admitted => {
                let Admission { batch, deadline, .. } = event.batch.admission;
                let mut versions = self.ordered[&batch.rollup].range(..=batch.sequence);
                let (_, terms) = versions.next_back().expect("the registered terms start at 0");
                assert_eq!(deadline, event.batch.sealed_at + terms.window);
                let rollup = market.rollup(batch.rollup).expect("it has a batch");
                assert!(rollup.next_sequence.0 - rollup.next_final.0 <= terms.backlog_limit.into());
                self.admitted.insert(batch, terms.clone());
            }
            (Event::Proved(proved), _) => assert!(!is_suspended(market, proved.profile.system)),
            (Event::Offered(offer), _) => {
                let (terms, profile) =
                    (&self.admitted[&offer.lease.job.batch], &offer.task.profile);
                assert_eq!(*profile, terms.profile(profile.depth));
            }
            _ => {}
        }
    }
}
