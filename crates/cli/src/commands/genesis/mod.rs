//! `coppice genesis`

mod found;
mod new;
mod show;

pub(super) use self::new::parse_member;
use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
To start a network:
  1. Each coordinator makes a key, and tells the others its address:
       coppice wallet new north
  2. One of them writes the genesis file, and everyone takes a copy:
       coppice genesis new --name testnet --faucet 100000000 \\
         --coordinator 0x5aAe..,north.example.org:7400,north.example.org:7500 --coordinator ..
  3. Each founds its data directory, once, and then runs its node:
       coppice genesis found --genesis genesis.toml --data-dir data --account north
       coppice node --genesis genesis.toml --data-dir data --account north";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Command {
    /// Write the genesis file of a new network
    New(new::Arguments),
    /// Check and print a genesis file, or that of a running network
    Show(show::Arguments),
    /// Prepare one coordinator's data directory for the network's first start
    Found(found::Arguments),
}

impl Command {
    pub(crate) async fn run(self, output: Output) -> Outcome {
        match self {
            Self::New(arguments) => new::run(arguments, output),
            Self::Show(arguments) => show::run(arguments, output).await,
            Self::Found(arguments) => found::run(arguments, output).await,
        }
    }
}
