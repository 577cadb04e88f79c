//! `coppice rollup register`

use std::path::PathBuf;

use coppice_market::{Instruction, Registration, Span};
use coppice_proof::{Digest, RollupName, State};

use crate::failure::{Failure, Outcome};
use crate::options::{OrderOptions, ProfileOptions, parse_span};
use crate::output::Output;
use crate::{files, shell};

const EXAMPLES: &str = "\
Examples:
  coppice rollup register heron
  coppice rollup register heron --window 5m --backlog-limit 10 --depth 4
  coppice rollup register heron --window 1h --thrifty
  coppice rollup register heron --system plonky2 --depth 2
  coppice rollup register heron --system openvm --settings 0x01.. --program guest.elf";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup's name, which nobody else can then take
    name: RollupName,
    /// From a batch's seal to its deadline
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = parse_span)]
    window: Span,
    /// The most batches that may be accepted and not yet final
    #[arg(long, value_name = "N", default_value_t = 40)]
    backlog_limit: u32,
    /// Meet each deadline at the least cost, with no races while there is time [default: hurry, for
    /// the soonest finality]
    #[arg(long)]
    thrifty: bool,
    /// The state before the first batch, as 32 bytes in hexadecimal [default: zero]
    #[arg(long, value_name = "STATE")]
    start: Option<State>,
    /// The guest program that --settings names, for a zkVM. It is paid for once, and kept for good.
    /// If its upload fails, repeat the command
    #[arg(long, value_name = "FILE", requires = "settings")]
    program: Option<PathBuf>,
    #[command(flatten)]
    profile: ProfileOptions,
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { name, window, backlog_limit, thrifty, start, program, profile, order } =
        arguments;
    let program = program.as_deref().map(files::read).transpose()?;
    let (profile, start) = (profile.profile(), start.unwrap_or(State(Digest::ZERO)));
    let registration = Registration { name, profile, start, window, backlog_limit, thrifty };
    let signer = order.signing.signer()?;
    let known = signer.client().rollup(name).await.ok();
    let awaits_program =
        known.is_some_and(|it| it.awaits_program && it.registration == registration);
    if !awaits_program {
        order.give(&signer, Instruction::Register(registration)).await?;
    }
    let advice = format!("{name} is registered, and takes no batch until it has its guest program");
    let advice = format!("{advice}. Repeat this command with the right --program FILE.");
    if let Some(program) = program {
        let uploaded = signer.upload_program(name, program.into()).await.map_err(Failure::from);
        uploaded.map_err(|it| it.if_unanswered(&advice).if_code("unknown_program", &advice))?;
    } else if signer.client().rollup(name).await?.awaits_program {
        return Err(Failure::bad_input("program_missing", advice));
    }
    super::show::show(signer.client(), name, output).await?;
    output.hint(format!("batch submit --rollup {} --wait FILE", shell::quote(name)));
    Ok(())
}
