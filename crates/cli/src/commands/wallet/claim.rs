//! `coppice wallet claim`

use coppice_ethereum::{BridgeReader, Error, Payout, Poster, pay_out};
use coppice_market::{Amount, Holding};

use crate::failure::Outcome;
use crate::options::{BridgeOptions, GasOptions, Whose, safe_to_repeat};
use crate::output::Output;
use crate::payout;

const EXAMPLES: &str = "\
It pays an address what had been cashed out to it by the last mature balance sheet. Tokens go only to
that address, and your wallet pays for the gas. It is safe to repeat.

Examples:
  coppice wallet cash-out && coppice wallet claim --wait
  coppice wallet claim 0x5aAe.. --bridge 0x5FbD..";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    whose: Whose,
    /// First wait until all that has been cashed out to it can be claimed. This asks the network
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    gas: GasOptions,
    #[command(flatten)]
    bridge: BridgeOptions,
}

pub(crate) async fn run(
    Arguments { whose, wait, gas, bridge: options }: Arguments,
    output: Output,
) -> Outcome {
    let (owner, bridge) = (whose.address()?, options.reader().await?);
    let mut poster = gas.poster(bridge.chain(), whose.keystore.unlock()?, output);
    if wait {
        let holding = options.network.client()?.holding(owner).await?;
        let _progress = output.spinner("waiting for a balance sheet with the cash-out to mature");
        until_mature(&mut poster, &bridge, holding).await?;
    }
    let state =
        poster.persist(|| async { bridge.live_state(bridge.chain().latest().await?).await });
    let is_frozen = state.await?.is_frozen;
    let paid =
        pay_out(&mut poster, &bridge, Payout::Claim, Some(owner)).await.map_err(safe_to_repeat)?;
    let sheet = paid.sheet;
    let nothing =
        format!("{owner} has nothing to claim by balance sheet {sheet}, the last that is mature.");
    payout::report(&paid, &nothing, output)?;
    if is_frozen {
        output.hint(format!("bridge escape {owner}, since the bridge is frozen"));
    }
    Ok(())
}

/// Ends once a mature sheet has all that the `holding` has cashed out, or a freeze means that none will.
async fn until_mature(poster: &mut Poster, bridge: &BridgeReader, holding: Holding) -> Outcome {
    let first =
        poster.persist(|| async { bridge.holdings(0, bridge.chain().latest().await?).await });
    let mut mature = first.await?;
    // It goes by finalized blocks, so that no reorg takes back a sheet that it has read.
    let mut is_over = async || {
        let at = bridge.chain().finalized().await?;
        let Some(state) = bridge.state(at).await? else { return Ok::<_, Error>(false) };
        bridge.advance(&mut mature, bridge.last_mature(at).await?, at).await?;
        let due = mature.proof(holding.owner).map_or(Amount::ZERO, |(it, _)| it.cashed_out);
        Ok(state.is_frozen || due >= holding.cashed_out)
    };
    let mut told = None;
    loop {
        match is_over().await {
            Ok(true) => return Ok(()),
            Err(error) if !error.is_transient() => return Err(error.into()),
            // The wait takes a day, so it outlasts any outage. But missing logs may never come.
            Err(error) if told.replace(error.clone()).as_ref() != Some(&error) => {
                tracing::warn!("will try again: {error}");
            }
            _ => {}
        }
        poster.pause().await;
        // This only paces the pause.
        _ = poster.latest().await;
    }
}
