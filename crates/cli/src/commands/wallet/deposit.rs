//! `coppice wallet deposit`

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use coppice_client::Client;
use coppice_ethereum::{BridgeReader, Deposited, Progress, deposit, token_decimals};
use coppice_market::Amount;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::failure::{Failure, Outcome};
use crate::options::{EthereumOptions, GasOptions, KeystoreOptions, NetworkOptions};
use crate::output::Output;
use crate::runtime::unless_stopped;

const POLL: Duration = Duration::from_millis(500);

const EXAMPLES: &str = "\
It moves the wallet's tokens into the network's bridge, and waits until the coordinators have credited
them. Ethereum must finalize the deposit first, which takes about a quarter of an hour. The wallet pays for
the gas, and should send nothing else meanwhile.

Examples:
  coppice wallet deposit 5000000
  coppice wallet deposit --tokens 12.5 --to 0x5aAe..";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// How much, in the ledger's units
    #[arg(required_unless_present = "tokens")]
    amount: Option<Amount>,
    /// How much, in whole tokens, such as 12.5
    #[arg(long, value_name = "DECIMAL", conflicts_with = "amount")]
    tokens: Option<String>,
    /// Whom to credit: an address, or a wallet's name [default: your wallet]
    #[arg(long, value_name = "WHO")]
    to: Option<String>,
    /// Finish the deposit that an earlier run sent under this nonce, and make no second
    #[arg(long, value_name = "N", help_heading = "Ethereum")]
    nonce: Option<u64>,
    #[command(flatten)]
    keystore: KeystoreOptions,
    #[command(flatten)]
    ethereum: EthereumOptions,
    #[command(flatten)]
    gas: GasOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { amount, tokens, to, nonce, keystore, ethereum, gas, mut network } = arguments;
    let to = to.map(|it| keystore.resolve_recipient(&it)).transpose()?;
    network.agree_on_the_network().await?;
    let client = network.client()?;
    let bridge = ethereum.bridge_of(&client).await?;
    let amount = match tokens {
        Some(tokens) => in_units(&bridge, &tokens).await?,
        None => amount.expect("clap requires one of the two"),
    };
    let (key, sent) =
        (keystore.unlock()?, Arc::new(nonce.map_or_else(OnceLock::new, OnceLock::from)));
    let (account, noted) = (to.unwrap_or(key.address()), sent.clone());
    let poster = gas.poster(bridge.chain(), key, output).with_patience(network.patience());
    let mut poster = poster.telling(move |progress| {
        if let Progress::Sent { nonce, is_pinned: true, .. } = *progress {
            noted.get_or_init(|| nonce);
        }
    });
    let made = unless_stopped(deposit(&mut poster, &bridge, account, amount, nonce)).await;
    let made = made.and_then(|made| Ok(made?));
    let Deposited { inflow, block } = made.map_err(|failure| match sent.get() {
        Some(nonce) if failure.code != "nonce_used" => failure.once_applied().advising(&format!(
            "The deposit may yet be made. To repeat it safely, add --nonce {nonce}."
        )),
        _ => failure.advising("This deposit was not made."),
    })?;
    // The deposit is for good, so coordinators that are slow to see it are no failure of this command.
    let is_credited = timeout(network.patience(), credit(&client, inflow.number)).await.is_ok();
    let caveat =
        if is_credited { "" } else { " The coordinators have yet to credit it. Do not repeat it." };
    output.once_applied().print(
        &json!({ "deposit": inflow.number, "account": account, "amount": amount, "block": block, "is_credited": is_credited }),
        format!(
            "Deposited {amount} for {account} in block {block}. It is deposit {}.{caveat}",
            inflow.number
        ),
    );
    output.hint("wallet balance");
    Ok(())
}

async fn credit(client: &Client, number: u64) {
    while client.bridge().await.ok().flatten().is_none_or(|it| it.deposit_count < number) {
        sleep(POLL).await;
    }
}

async fn in_units(bridge: &BridgeReader, tokens: &str) -> Outcome<Amount> {
    let decimals = token_decimals(bridge.chain(), bridge.contract().token).await?;
    parse_tokens(tokens, decimals, bridge.contract().unit)
        .map_err(|it| Failure::bad_input("bad_amount", it))
}

/// It never rounds: what is left over below a `unit` is refused.
fn parse_tokens(text: &str, decimals: u8, unit: u64) -> Result<Amount, String> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    if whole.is_empty() || !whole.chars().chain(fraction.chars()).all(|it| it.is_ascii_digit()) {
        return Err(format!("{text:?} is no amount of tokens; write one such as 12.5"));
    }
    let (fraction, places) = (fraction.trim_end_matches('0'), usize::from(decimals));
    let too_much = || format!("{text} tokens are more than a ledger can hold");
    let dust = || {
        let step = format!("{unit:0>width$}", width = places + 1);
        let (whole, fraction) = step.split_at(step.len() - places);
        let step = format!("{whole}.{fraction}");
        let step = step.trim_end_matches('0').trim_end_matches('.');
        format!("{text} tokens would leave dust: the bridge takes only multiples of {step}")
    };
    if fraction.len() > places {
        return Err(dust());
    }
    let smallest: u128 = format!("{whole}{fraction:0<places$}").parse().map_err(|_| too_much())?;
    if !smallest.is_multiple_of(unit.into()) {
        return Err(dust());
    }
    (smallest / u128::from(unit)).try_into().map(Amount).map_err(|_| too_much())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_are_converted_exactly_or_refused() {
        let unit = 10_u64.pow(12);
        assert_eq!(parse_tokens("12.5", 18, unit), Ok(Amount(12_500_000)));
        assert_eq!(parse_tokens("0.000001000000000000000000", 18, unit), Ok(Amount(1)));
        assert_eq!(parse_tokens("30.0", 0, 10), Ok(Amount(3)));
        assert!(parse_tokens("35", 0, 10).unwrap_err().ends_with("multiples of 10"));
        for dusty in ["1.0000001", "0.0000000000000000001"] {
            assert!(parse_tokens(dusty, 18, unit).unwrap_err().ends_with("multiples of 0.000001"));
        }
        for bad in ["", ".5", "1,5", "-1", "+1", "1e6", "1.2.3", "18446744073710", &"9".repeat(60)]
        {
            assert!(parse_tokens(bad, 18, unit).is_err(), "{bad}");
        }
    }
}
