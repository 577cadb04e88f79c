//! `coppice wallet transfer`

use coppice_market::{AgreedAmendment, Amount, Change, Instruction, Rulebook};

use crate::failure::Outcome;
use crate::options::OrderOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Each transfer also burns the network's `order_fee`, so leave that much in the balance.

Example:
  coppice wallet transfer 0x5aAe.. 250000";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Whom to pay: an address, or a wallet's name
    to: String,
    /// How much
    amount: Amount,
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(Arguments { to, amount, order }: Arguments, output: Output) -> Outcome {
    let to = order.signing.keystore.resolve_recipient(&to)?;
    let signer = order.signer().await?;
    let (genesis, before) = (signer.client().genesis().await?, signer.client().rulebook().await?);
    let fee = genesis.first_rules().amended_by(&before.amendments).order_fee;
    // A repeated order may have applied at any time, and so under any fee that there has been.
    let earlier_changes = if order.is_repeat() { 0 } else { changes_of_fee(&before) };
    let done = async {
        let burnt = match signer.client().rulebook().await {
            Ok(after) if changes_of_fee(&after) == earlier_changes => {
                format!("A fee of {fee} was burnt.")
            }
            _ => "`coppice ledger list` shows the fee that was burnt.".into(),
        };
        format!("Paid {amount} to {to}. {burnt}")
    };
    order.conclude_with(&signer, Instruction::Transfer { to, amount }, done, output).await
}

fn changes_of_fee(rulebook: &Rulebook) -> usize {
    let changes = rulebook.amendments.iter().flat_map(AgreedAmendment::changes_in_force);
    changes.filter(|it| matches!(it, Change::Set(rule) if rule.name == "order_fee")).count()
}
