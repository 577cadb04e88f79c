//! `coppice coordinator accept-rollback`

use super::list::Listing;
use crate::failure::Outcome;
use crate::options::NetworkOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
This machine notes how far history has come, and believes no coordinator that has lost any of it. Run this
only if the coordinators have announced that they restored the network from backups. All that the network
acknowledged after those backups is lost. Then restart any daemon on this machine.

Example:
  coppice coordinator accept-rollback";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(Arguments { network }: Arguments, output: Output) -> Outcome {
    network.client_that_stays()?.accept_rollback().await?;
    // A new client reads the notes again, so this fails if they could not be changed.
    let membership = network.client()?.agreed_membership().await?;
    output.print(&Listing::of(&membership), Listing::of(&membership));
    Ok(())
}
