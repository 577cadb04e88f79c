//! `coppice bridge`

mod deploy;
mod escape;
mod freeze;
mod relay;
mod test_token;
mod watch;

use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
A bridge is the contract on Ethereum that holds a network's tokens. It is not audited.
`coppice wallet deposit`, `cash-out` and `claim` move tokens through it.

Examples:
  coppice bridge deploy genesis.toml --guardian 0x5aAe..
  coppice bridge relay --account gas
  coppice bridge watch";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Command {
    /// Deploy the bridge that a genesis file names
    Deploy(deploy::Arguments),
    /// Post the coordinators' balance sheets to the bridge, until it is stopped
    Relay(relay::Arguments),
    /// Check each posted balance sheet, and raise the alarm at a false one
    Watch(watch::Arguments),
    /// End the bridge and its network for good, so that everybody can escape
    Freeze(freeze::Arguments),
    /// After a freeze, pay an account all that it had, or every account
    Escape(escape::Arguments),
    /// On a local chain, get ether and test tokens
    TestToken(test_token::Arguments),
}

impl Command {
    pub(crate) async fn run(self, output: Output) -> Outcome {
        match self {
            Self::Deploy(arguments) => deploy::run(arguments, output).await,
            Self::Relay(arguments) => relay::run(arguments, output).await,
            Self::Watch(arguments) => watch::run(arguments, output).await,
            Self::Freeze(arguments) => freeze::run(arguments, output).await,
            Self::Escape(arguments) => escape::run(arguments, output).await,
            Self::TestToken(arguments) => test_token::run(arguments, output).await,
        }
    }
}
