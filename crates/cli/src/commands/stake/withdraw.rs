//! `coppice stake withdraw`

use coppice_market::{Amount, Instruction, Span};

use crate::failure::Outcome;
use crate::options::OrderOptions;
use crate::output::Output;
use crate::time::length;

const EXAMPLES: &str = "\
A prover can withdraw while it works, if what stays would pay for a forgery on each of its open
offers and leases. To withdraw everything, stop every machine first.

Example:
  coppice stake unbond && coppice stake withdraw --wait";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// How much [default: all that is unbonding]
    amount: Option<Amount>,
    /// Wait for the unbonding delay to pass
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(Arguments { amount, wait, order }: Arguments, output: Output) -> Outcome {
    let signer = order.signer().await?;
    let client = signer.client();
    loop {
        let account = client.account(signer.account()).await?;
        let left = account.withdrawable_at - client.market().await?.time;
        // Without a delay, or for too much, the order's own refusal gives the reason at once.
        if left == Span::ZERO || amount.unwrap_or(Amount(1)) > account.unbonding {
            break;
        }
        if account.bonded > Amount::ZERO {
            tracing::warn!("while any bond is held, what its lease could be slashed must stay in");
        }
        if !wait {
            break;
        }
        let text = format!("Waiting {} for the stake to unbond.", length(left));
        output.note(&serde_json::json!({ "withdrawable_at": account.withdrawable_at }), text);
        // The network's clock moves in steps, so a moment more saves asking again.
        tokio::time::sleep((left + Span(500)).into()).await;
    }
    let was_given = amount.is_some();
    // Asking for something, when nothing has unbonded, gets the refusal that explains why.
    let amount = match amount {
        Some(amount) => amount,
        None => client.agreed_account(signer.account(), |it| it.unbonding).await?.max(Amount(1)),
    };
    let done = format!("Withdrew {amount}.");
    match was_given {
        true => order.conclude(&signer, Instruction::Withdraw(amount), &done, output).await,
        false => {
            order
                .conclude_for_any_amount(&signer, Instruction::Withdraw(amount), &done, output)
                .await
        }
    }
}
