//! Each leaf's own work. Submitting states it, and verifying states it again.

use coppice_market::Span;
use coppice_proof::{SystemName, Transactions, Tree, Work};

use super::parse_span;
use crate::failure::{Failure, Outcome};

#[derive(clap::Args)]
pub(crate) struct LeafWorkOptions {
    /// What each of the stand-in's leaves takes, from the left, such as 1s,9s,2s,500ms. It goes into
    /// the batch as one more transaction, the first [default: the rollup's --leaf-work for each]
    #[arg(long, value_name = "TIMES", value_delimiter = ',', value_parser = parse_span)]
    work_per_leaf: Vec<Span>,
}

impl LeafWorkOptions {
    /// The batch that `transactions` make for this `system` and `tree`.
    pub(crate) fn declare(
        &self,
        system: SystemName,
        tree: Tree,
        transactions: Transactions,
    ) -> Outcome<Transactions> {
        let (given, leaves) = (self.work_per_leaf.len(), usize::from(tree.leaves()));
        let too_large = |error| Failure::bad_input("too_large", error);
        let trouble = if given == 0 {
            return transactions.sealed_for(system).map_err(too_large);
        } else if !system.is_stand_in() {
            format!("{system} finds each leaf's work itself; leave out --work-per-leaf")
        } else if given != leaves {
            format!(
                "--work-per-leaf has {given} times, and the tree has {leaves} leaves; check --leaves"
            )
        } else {
            let work: Vec<_> = self.work_per_leaf.iter().map(|time| Work(time.0)).collect();
            return transactions.with_leaf_work(&work).map_err(too_large);
        };
        Err(Failure::bad_input("bad_leaf_work", trouble))
    }

    /// The flag that spells these options, after a space, or nothing.
    pub(crate) fn flag(&self) -> String {
        let times: Vec<_> = self.work_per_leaf.iter().map(|time| format!("{}ms", time.0)).collect();
        if times.is_empty() {
            String::new()
        } else {
            format!(" --work-per-leaf {}", times.join(","))
        }
    }
}
