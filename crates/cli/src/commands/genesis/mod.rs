//! `coppice genesis`

mod annotations;
mod bridge;
mod found;
mod new;
mod show;

use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
To start a network, with no key ever leaving its owner's machine:
  1. Each founder makes a key and a config file, and publishes the card that this prints:
       coppice coordinator init north --host north.example.org
  2. Anyone writes the genesis file from the cards, and each founder takes a copy:
       coppice genesis new --name testnet --faucet 100000000 --coordinator CARD --coordinator ..
  3. Each reads its copy, and all compare the network's id, by some way that they trust:
       coppice genesis show north/genesis.toml
  4. Each founds its data directory, once, and then runs its node:
       coppice genesis found --config north/node.toml --network ID
       coppice node --config north/node.toml";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Command {
    /// Write the genesis file of a new network
    New(Box<new::Arguments>),
    /// Check and print a genesis file, or that of a running network
    Show(show::Arguments),
    /// Prepare one coordinator's data directory for the network's first start
    Found(Box<found::Arguments>),
}

impl Command {
    pub(crate) async fn run(self, output: Output) -> Outcome {
        match self {
            Self::New(arguments) => new::run(*arguments, output).await,
            Self::Show(arguments) => show::run(arguments, output).await,
            Self::Found(arguments) => found::run(*arguments, output).await,
        }
    }
}
