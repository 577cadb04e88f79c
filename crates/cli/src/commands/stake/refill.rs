//! `coppice stake refill`

use std::time::Duration;

use coppice_client::{Error, Refill, Signer};
use coppice_market::{Amount, Refusal, RefusalCode};
use coppice_protocol::ApiError;
use serde_json::json;

use crate::failure::Outcome;
use crate::options::SignerOptions;
use crate::output::Output;

/// Each look is one short read.
const INTERVAL: Duration = Duration::from_secs(10);

const EXAMPLES: &str = "\
Rewards go to the balance, and a hot key cannot stake. So run this wherever the owner's key is.
It is safe to repeat, and to run in several places. Stop it before you unbond.

Example:
  coppice stake refill 5000000 --follow";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The stake to reach
    target: Amount,
    /// Go on refilling, through any outage, until stopped
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    signing: SignerOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { target, follow, signing } = arguments;
    let signer = signing.signer()?;
    if !signer.is_owner() {
        return Err(Error::Api(ApiError::from(Refusal::OwnerOnly)).into());
    }
    if !follow {
        let staked = signer.refill_stake(target).await?.staked;
        return Ok(report(&signer, target, staked, output).await?);
    }
    tokio::spawn(signer.client().clone().follow_membership());
    let mut last_shortfall = None;
    loop {
        let look = async {
            let Refill { staked, shortfall } = signer.refill_stake(target).await?;
            if staked > Amount::ZERO || last_shortfall != Some(shortfall) {
                report(&signer, target, staked, output).await?;
            }
            Ok::<_, Error>(shortfall)
        };
        match look.await {
            Ok(shortfall) => last_shortfall = Some(shortfall),
            Err(error) if passes(&error) => tracing::warn!(%error, "will try again"),
            Err(error) => return Err(error.into()),
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

fn passes(error: &Error) -> bool {
    matches!(error, Error::Unreachable { .. } | Error::Unsettled(_))
        || error.is(RefusalCode::OutOfSpace)
        || error.is(RefusalCode::Expired)
}

async fn report(
    signer: &Signer,
    target: Amount,
    staked: Amount,
    output: Output,
) -> Result<(), Error> {
    let (_, stake) = signer.client().agreed_stake(signer.account()).await?;
    let text = match target.saturating_sub(stake) {
        Amount::ZERO => format!("Staked {staked}. The stake is {stake}."),
        short => format!("Staked {staked}. The stake is {stake}, which is {short} short."),
    };
    output
        .once_applied()
        .print(&json!({ "staked": staked, "stake": stake, "target": target }), text);
    Ok(())
}
