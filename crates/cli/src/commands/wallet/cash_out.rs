//! `coppice wallet cash-out`

use coppice_market::{Amount, Instruction, RefusalCode};

use crate::failure::{Exit, Outcome};
use crate::options::{OrderOptions, bridge_in};
use crate::output::Output;

/// How often the whole balance is read again because it has changed on the way.
const MOST_ATTEMPTS: usize = 8;

const EXAMPLES: &str = "\
The money leaves the balance at once. `coppice wallet claim` collects the tokens on Ethereum after the
next balance sheet and its dispute period, which is usually a day. The whole balance leaves free, and a
part burns the network's `order_fee`.

Examples:
  coppice wallet cash-out
  coppice wallet cash-out 250000 --to 0x5aAe..";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// How much [default: the whole balance]
    amount: Option<Amount>,
    /// Who gets the tokens: an address on Ethereum, or a wallet's name [default: your wallet]
    #[arg(long, value_name = "WHO")]
    to: Option<String>,
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(Arguments { amount, to, order }: Arguments, output: Output) -> Outcome {
    let to = to.map(|it| order.signing.keystore.resolve_recipient(&it)).transpose()?;
    let signer = order.signer().await?;
    bridge_in(&*signer.client().genesis().await?)?;
    let to = to.unwrap_or(signer.account());
    let done = |amount| {
        format!("Cashed out {amount} to {to}. Claim it once the next balance sheet is mature.")
    };
    if let Some(amount) = amount {
        return order
            .conclude(&signer, Instruction::CashOut { to, amount }, &done(amount), output)
            .await;
    }
    let balance = || signer.client().agreed_account(signer.account(), |it| it.balance);
    let (mut whole, mut attempts) = (balance().await?, 1);
    loop {
        // Asking for something, when there is nothing, gets the refusal that explains why.
        let amount = whole.max(Amount(1));
        let instruction = Instruction::CashOut { to, amount };
        let failure = match order
            .conclude_for_any_amount(&signer, instruction, &done(amount), output)
            .await
        {
            Ok(()) => return Ok(()),
            Err(failure) => failure,
        };
        // A reward that came first has made it a part of the balance, with too little left for the fee.
        let is_short = matches!(failure.exit, Exit::Refused)
            && failure.code == <&str>::from(RefusalCode::InsufficientFunds);
        if !is_short || attempts == MOST_ATTEMPTS {
            return Err(failure);
        }
        let before = std::mem::replace(&mut whole, balance().await?);
        if before == whole {
            return Err(failure);
        }
        attempts += 1;
    }
}
