//! A file for each command. Each has an `Arguments` type and a `run` function.

mod attack;
mod audit;
mod backend;
mod batch;
mod bench;
mod bridge;
mod completions;
mod coordinator;
mod dev;
mod drill;
mod genesis;
mod inspect_data;
mod ledger;
mod node;
mod prover;
mod rollup;
mod rules;
mod sim;
mod stake;
mod status;
mod trial_handover;
mod wallet;
mod worker;

use clap::Subcommand;
use tracing::Level;

use crate::failure::Outcome;
use crate::output::Output;
use crate::runtime::{block_on, block_on_threads};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Run a whole network on this machine, to try things against
    Dev(dev::Arguments),
    /// Keep keys, and move money
    #[command(subcommand)]
    Wallet(wallet::Command),
    /// Register a rollup, or look one up
    #[command(subcommand)]
    Rollup(rollup::Command),
    /// Submit batches, and fetch and verify their proofs
    #[command(subcommand)]
    Batch(batch::Command),
    /// Deposit and withdraw a prover's stake
    #[command(subcommand)]
    Stake(stake::Command),
    /// Run a prover, or see how one is doing
    #[command(subcommand)]
    Prover(prover::Command),
    /// Deploy, serve and guard the contract that holds a network's tokens
    #[command(subcommand)]
    Bridge(bridge::Command),
    /// List every movement of money, and the grounds for a slash
    #[command(subcommand)]
    Ledger(ledger::Command),
    /// Rebuild every balance from the ledger, and check every slash against its evidence
    Audit(audit::Arguments),
    /// Test a proof system's backend program
    #[command(subcommand)]
    Backend(backend::Command),
    /// Create a network
    #[command(subcommand)]
    Genesis(genesis::Command),
    /// Run a coordinator
    Node(node::Arguments),
    /// List, add, remove and replace coordinators
    #[command(subcommand)]
    Coordinator(coordinator::Command),
    /// Show the fees, limits and proof systems, or consent to changing them
    #[command(subcommand)]
    Rules(rules::Command),
    /// Add a machine that stores and checks proofs for your coordinator
    #[command(subcommand)]
    Worker(worker::Command),
    /// Show the coordinators, the provers' spare capacity and the money supply
    Status(status::Arguments),
    /// Play a scenario in virtual time, over the real market
    Sim(sim::Arguments),
    /// Play attacks on a scenario in virtual time, and compare each with honest work
    Attack(attack::Arguments),
    /// Play a scenario on real processes, faults included
    Drill(drill::Arguments),
    /// Find the most jobs a second that five coordinators sustain on this machine
    Bench(bench::Arguments),
    #[command(name = coppice_lab::live::fleet::SUBCOMMAND, hide = true)]
    LabProvers,
    #[command(name = coppice_lab::live::chain::SUBCOMMAND, hide = true)]
    LabAnvil { arguments: Vec<std::ffi::OsString> },
    #[command(hide = true)]
    TrialHandover(trial_handover::Arguments),
    #[command(name = coppice_coordinator::INSPECT_COMMAND, hide = true)]
    InspectData(inspect_data::Arguments),
    /// Print a completion script for your shell
    Completions(completions::Arguments),
}

impl Command {
    pub(crate) fn run(self, output: Output) -> Outcome {
        match self {
            Self::Dev(arguments) => block_on(dev::run(arguments, output)),
            Self::Sim(arguments) => sim::run(&arguments, output),
            Self::Attack(arguments) => attack::run(&arguments, output),
            Self::Drill(arguments) => drill::run(&arguments, output),
            Self::Bench(arguments) => block_on(bench::run(arguments, output)),
            Self::Backend(command) => command.run(output),
            Self::LabProvers => Ok(coppice_lab::live::fleet::host()?),
            Self::LabAnvil { arguments } => Ok(coppice_lab::live::chain::become_anvil(&arguments)?),
            Self::TrialHandover(arguments) => trial_handover::run(arguments),
            Self::InspectData(arguments) => block_on(inspect_data::run(arguments, output)),
            Self::Wallet(command) => block_on(command.run(output)),
            Self::Rollup(command) => block_on(command.run(output)),
            Self::Batch(command) => block_on(command.run(output)),
            Self::Stake(command) => block_on(command.run(output)),
            Self::Prover(command) => block_on(command.run(output)),
            Self::Bridge(command) => block_on(command.run(output)),
            Self::Ledger(command) => block_on(command.run(output)),
            Self::Audit(arguments) => block_on(audit::run(arguments, output)),
            Self::Genesis(command) => block_on(command.run(output)),
            Self::Node(arguments) => block_on_threads(node::THREADS, node::run(arguments, output)),
            Self::Coordinator(command) => block_on(command.run(output)),
            Self::Rules(command) => block_on(command.run(output)),
            Self::Worker(command) => command.run(output),
            Self::Status(arguments) => block_on(status::run(arguments, output)),
            Self::Completions(arguments) => completions::run(&arguments, output),
        }
    }

    /// Whether the command has work with deadlines, which must not wait for a reader of its log.
    pub(crate) fn is_long_running(&self) -> bool {
        matches!(
            self,
            Self::Node(_)
                | Self::Prover(prover::Command::Run(_))
                | Self::Worker(worker::Command::Run(_))
                | Self::Rollup(rollup::Command::Monitor(_) | rollup::Command::Serve(_))
                | Self::Dev(_)
                | Self::Drill(_)
                | Self::Bridge(bridge::Command::Relay(_) | bridge::Command::Watch(_))
                | Self::Rollup(rollup::Command::Settle(_))
                | Self::Bench(_)
                | Self::LabProvers
        )
    }

    /// Whatever runs for long tells what it does; other commands speak only of trouble.
    pub(crate) fn log_level(&self) -> Level {
        match self {
            Self::Node(_) | Self::Prover(_) | Self::Coordinator(_) | Self::Worker(_) => Level::INFO,
            _ => Level::WARN,
        }
    }
}
