//! `coppice rollup`

mod accept;
mod announce;
mod check;
mod deploy;
mod health;
mod list;
mod monitor;
mod offer;
mod register;
mod serve;
mod set_terms;
mod settle;
mod show;

use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  coppice rollup register demo
  coppice rollup register small --depth 3 --leaf-work 1s --merge-work 500ms --window 2m
  coppice rollup show kestrel";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Command {
    /// Register a rollup, whose batches you will submit and pay for
    Register(Box<register::Arguments>),
    /// Change a rollup's window, backlog limit, proof system or program, from a batch number on
    SetTerms(Box<set_terms::Arguments>),
    /// Offer a rollup to another account
    Offer(offer::Arguments),
    /// Become the operator of a rollup that was offered to you
    Accept(accept::Arguments),
    /// Show a rollup's terms and how far it has come
    #[command(alias = "status")]
    Show(show::Arguments),
    /// Fail if a rollup needs attention: a late or failing batch, a full backlog or a low balance
    Check(check::Arguments),
    /// Serve a rollup's metrics, for Prometheus to alert on
    Monitor(monitor::Arguments),
    /// Take a rollup's batches over local HTTP, and stream back their checked proofs
    Serve(serve::Arguments),
    /// Deploy a rollup's contract on Ethereum
    Deploy(deploy::Arguments),
    /// Take a rollup's final batches to its contract
    Settle(settle::Arguments),
    /// Tell a rollup's contract of the network's present members
    Announce(announce::Arguments),
    /// List every rollup
    List(list::Arguments),
}

impl Command {
    pub(crate) async fn run(self, output: Output) -> Outcome {
        match self {
            Self::Register(arguments) => register::run(*arguments, output).await,
            Self::SetTerms(arguments) => set_terms::run(*arguments, output).await,
            Self::Offer(arguments) => offer::run(arguments, output).await,
            Self::Accept(arguments) => accept::run(arguments, output).await,
            Self::Show(arguments) => show::run(arguments, output).await,
            Self::Check(arguments) => check::run(arguments, output).await,
            Self::Monitor(arguments) => monitor::run(arguments, output).await,
            Self::Serve(arguments) => serve::run(arguments, output).await,
            Self::Deploy(arguments) => deploy::run(arguments, output).await,
            Self::Settle(arguments) => settle::run(arguments, output).await,
            Self::Announce(arguments) => announce::run(arguments, output).await,
            Self::List(arguments) => list::run(arguments, output).await,
        }
    }
}
