//! `coppice wallet`

mod address;
mod authorize;
mod balance;
mod cash_out;
mod claim;
mod deposit;
mod faucet;
mod import;
mod list;
mod new;
mod transfer;

use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
A wallet is an encrypted Ethereum keystore. The one called `default` is used unless you say otherwise.

Examples:
  coppice wallet new && coppice wallet faucet
  coppice wallet import treasury < private-key.hex
  coppice wallet transfer default 5000 --account treasury";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Command {
    /// Make a key, and keep it in an encrypted keystore
    New(new::Arguments),
    /// Keep an existing private key in an encrypted keystore
    Import(import::Arguments),
    /// List your wallets
    List(list::Arguments),
    /// Print a wallet's address
    Address(address::Arguments),
    /// Show an account's money
    Balance(balance::Arguments),
    /// Ask the faucet for money, if the network has one
    Faucet(faucet::Arguments),
    /// Pay another account
    Transfer(transfer::Arguments),
    /// Move tokens from Ethereum into the network, through its bridge
    Deposit(deposit::Arguments),
    /// Take money out of the network, to claim it as tokens later
    CashOut(cash_out::Arguments),
    /// Collect the tokens that were cashed out
    Claim(claim::Arguments),
    /// Name a hot key, which can prove and submit for you but cannot move money
    Authorize(authorize::Arguments),
}

impl Command {
    pub(crate) async fn run(self, output: Output) -> Outcome {
        match self {
            Self::New(arguments) => new::run(arguments, output),
            Self::Import(arguments) => import::run(arguments, output),
            Self::List(arguments) => list::run(arguments, output),
            Self::Address(arguments) => address::run(arguments, output),
            Self::Balance(arguments) => balance::run(arguments, output).await,
            Self::Faucet(arguments) => faucet::run(arguments, output).await,
            Self::Transfer(arguments) => transfer::run(arguments, output).await,
            Self::Deposit(arguments) => deposit::run(arguments, output).await,
            Self::CashOut(arguments) => cash_out::run(arguments, output).await,
            Self::Claim(arguments) => claim::run(arguments, output).await,
            Self::Authorize(arguments) => authorize::run(arguments, output).await,
        }
    }
}
