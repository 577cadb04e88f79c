//! `coppice stake withdraw`

use coppice_client::Signer;
use coppice_market::{Amount, Instruction, RefusalCode, Span};

use crate::failure::{Exit, Outcome};
use crate::options::OrderOptions;
use crate::output::Output;
use crate::time::length;

/// The network's clocks move in steps, so waiting this much longer saves asking again.
const CLOCK_MARGIN: Span = Span(500);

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
    loop {
        look_at_delay(&signer, amount, wait, output).await?;
        // The delay was read on one coordinator's word. A final refusal is a majority's.
        match withdraw(&signer, amount, &order, output).await {
            Err(failure)
                if wait
                    && matches!(failure.exit, Exit::Refused)
                    && failure.code == <&str>::from(RefusalCode::StillUnbonding) => {}
            answer => return answer,
        }
        tokio::time::sleep(CLOCK_MARGIN.into()).await;
    }
}

/// Warns of bonds while the unbonding delay runs, and can `wait` for its end.
async fn look_at_delay(
    signer: &Signer,
    amount: Option<Amount>,
    wait: bool,
    output: Output,
) -> Outcome {
    let client = signer.client();
    loop {
        // The date slips while the lease clock stands still, so only an earlier time shows that it has passed.
        let time = client.market().await?.time;
        let account = client.account(signer.account()).await?;
        let left = account.withdrawable_at - time;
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
        tokio::time::sleep((left + CLOCK_MARGIN).into()).await;
    }
    Ok(())
}

async fn withdraw(
    signer: &Signer,
    amount: Option<Amount>,
    order: &OrderOptions,
    output: Output,
) -> Outcome {
    let client = signer.client();
    let was_given = amount.is_some();
    // Asking for something, when nothing has unbonded, gets the refusal that explains why.
    let amount = match amount {
        Some(amount) => amount,
        None => client.agreed_account(signer.account(), |it| it.unbonding).await?.max(Amount(1)),
    };
    let done = format!("Withdrew {amount}.");
    match was_given {
        true => order.conclude(signer, Instruction::Withdraw(amount), &done, output).await,
        false => {
            order
                .conclude_for_any_amount(signer, Instruction::Withdraw(amount), &done, output)
                .await
        }
    }
}
