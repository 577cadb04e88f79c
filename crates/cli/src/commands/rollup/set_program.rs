//! `coppice rollup set-program`

use std::path::PathBuf;

use coppice_client::Signer;
use coppice_proof::{GuestProgram, RollupName, Sequence, Settings, StandIn};

use crate::failure::{Failure, Outcome};
use crate::options::{BackendOptions, SignerOptions, parse_settings, read_program};
use crate::output::Output;

const EXAMPLES: &str = "\
Accepted batches keep their program, and their proofs still verify. Only the owner's key may do this.
It is safe to repeat, and it also finishes an upload that `rollup register` could not.

Examples:
  coppice rollup set-program heron guest.elf --backend openvm=coppice-openvm
  coppice rollup set-program heron guest.elf --settings 0x5e1f.. --from 1200";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup, which was registered with a program
    name: RollupName,
    /// The guest program
    program: PathBuf,
    /// The first batch that runs it [default: the next]
    #[arg(long, value_name = "N")]
    from: Option<Sequence>,
    /// The program's key, in hexadecimal [default: the key that --backend finds]
    #[arg(long, value_name = "HEX", value_parser = parse_settings)]
    settings: Option<Settings>,
    #[command(flatten)]
    backends: BackendOptions,
    #[command(flatten)]
    signing: SignerOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { name, program, from, settings, backends, signing } = arguments;
    let signer = signing.connect(false).await?;
    let rollup = signer.client().agreed_rollup(name).await?;
    let profile = rollup.registration.profile;
    // The stand-in has no keys, and keeps its own settings.
    let key = settings.or((profile.system.as_str() == StandIn::NAME).then_some(profile.settings));
    let (program, settings) = read_program(&program, profile.system, key.as_ref(), &backends)?;

    let progress = output.spinner("uploading the program");
    let from = from.unwrap_or(rollup.next.sequence);
    let answer = signer.set_program(name, from, &program, settings.own()).await;
    answer.map_err(|error| Failure::from(error).if_unanswered("It is safe to run this again."))?;
    drop(progress);
    super::show::show(signer.client(), name, output.once_applied())
        .await
        .map_err(Failure::once_applied)
}

/// Uploads the program of a rollup that has just been registered.
pub(super) async fn upload(
    signer: &Signer,
    name: RollupName,
    program: &GuestProgram,
    output: Output,
) -> Outcome {
    let _progress = output.spinner("uploading the program");
    let advice = "The rollup is registered. Finish the upload with `coppice rollup set-program`.";
    let answer = signer.upload_program(name, program).await;
    answer.map_err(|error| Failure::from(error).once_applied().advising(advice))
}
