//! `coppice stake unbond`

use std::io::{self, IsTerminal};

use coppice_client::Signer;
use coppice_market::{Amount, Instruction, Outlook, RefusalCode};

use crate::failure::{Failure, Outcome};
use crate::options::OrderOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Example:
  coppice stake unbond && coppice stake withdraw --wait";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// How much [default: all that no lease has bonded]
    amount: Option<Amount>,
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(Arguments { amount, order }: Arguments, output: Output) -> Outcome {
    let signer = order.signer().await?;
    let was_given = amount.is_some();
    let free =
        signer.client().agreed_account(signer.account(), |it| it.stake.saturating_sub(it.bonded));
    // Asking for something, when nothing is free, gets the refusal that explains why.
    let amount = match amount {
        Some(amount) => amount,
        None => free.await?.max(Amount(1)),
    };
    if !was_given && !order.is_repeat() {
        mind_the_machines(&signer).await?;
    }
    let mut done = format!("Unbonding {amount}. After the delay, run `coppice stake withdraw`.");
    if !order.is_repeat() {
        done += &mind_earlier_parts(&signer, amount).await?;
    }
    let unbond = Instruction::Unbond(amount);
    let answer = match was_given {
        true => order.conclude(&signer, unbond, &done, output).await,
        false => order.conclude_for_any_amount(&signer, unbond, &done, output).await,
    };
    match answer {
        Err(failure) if failure.code == <&str>::from(RefusalCode::InsufficientStake) => {
            Err(explain(failure, &signer).await)
        }
        answer => answer,
    }
}

/// An account has one delay, which each unbonding begins again. Gives what to say of that.
async fn mind_earlier_parts(signer: &Signer, amount: Amount) -> Outcome<String> {
    let client = signer.client().trusting_one();
    let (time, account) = (client.market().await?.time, client.account(signer.account()).await?);
    let earlier = account.unbonding;
    if earlier == Amount::ZERO || amount > account.stake.saturating_sub(account.bonded) {
        Ok(String::new())
    } else if account.withdrawable_at <= time {
        let advice = format!(
            "{earlier} is ready, and would be locked again; run `coppice stake withdraw` first"
        );
        Err(Failure::bad_input("withdraw_first", advice))
    } else {
        Ok(format!(" The delay begins again for the {earlier} that was already unbonding."))
    }
}

/// Machines get no work without stake. A script cannot be asked, and is only told.
async fn mind_the_machines(signer: &Signer) -> Outcome {
    let report = signer.client().trusting_one().prover_report(signer.account()).await;
    let machines = report.iter().flat_map(|it| &it.machines);
    let count = machines.filter(|it| it.outlook >= Outlook::NoDemand).count();
    if count == 0 {
        return Ok(());
    }
    tracing::warn!("this leaves no stake for the machines that are in service ({count})");
    if !io::stdin().is_terminal() {
        return Ok(());
    }
    eprint!("Unbond it all? [y/N] ");
    match io::stdin().lines().next() {
        Some(Ok(line)) if ["y", "yes"].contains(&&*line.trim().to_lowercase()) => Ok(()),
        _ => {
            Err(Failure::bad_input("declined", "nothing was unbonded; give an amount to keep some"))
        }
    }
}

/// The market's advice, to deposit more, is for those who want to bond.
async fn explain(failure: Failure, signer: &Signer) -> Failure {
    let amounts = signer.client().agreed_account(signer.account(), |it| (it.stake, it.unbonding));
    let message = match amounts.await {
        Ok((stake, Amount::ZERO)) => format!("only {stake} is staked"),
        Ok((stake, unbonding)) => format!(
            "{unbonding} is already unbonding, and {stake} is staked; after the delay, run \
             `coppice stake withdraw`"
        ),
        Err(_) => "less than that is staked".into(),
    };
    Failure::new(failure.exit, failure.code, message)
}
