//! `coppice prover drain`

use std::time::Duration;

use coppice_client::Signer;
use coppice_market::{Announcement, ProverView, RefusalCode};
use coppice_proof::MachineName;
use coppice_prover::Daemon;
use serde_json::json;
use tokio::time::sleep;

use super::settings::FileOption;
use crate::failure::{Failure, Outcome};
use crate::options::SignerOptions;
use crate::output::Output;

const POLL: Duration = Duration::from_millis(500);

const EXAMPLES: &str = "\
Run it anywhere, with the owner's key or a hot key. The machine gets no more offers. Its daemon finishes
the jobs in hand, and exits with 0. Start that daemon again to put the machine back to work.

Example:
  coppice prover drain gpu-7 --wait";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The machine's name, as `coppice prover status` lists it
    machine: MachineName,
    /// Wait until it holds no offer or lease, and can be switched off
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    file: FileOption,
    #[command(flatten)]
    signing: SignerOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { machine, wait, file, mut signing } = arguments;
    let settings = file.load(&signing.keystore)?;
    signing.network.fall_back_on(&settings.rpc_url, settings.network);
    let keystore = signing.keystore.path_or(settings.keystore.as_deref())?;
    let key = signing.keystore.unlock_at(&keystore)?;
    let signer = signing.signer_with(key, settings.owner)?.on_machine(machine);
    let (client, account) = (signer.client(), signer.account());
    let machines = client.prover_report(account).await?.machines;
    if !machines.iter().any(|it| it.name == Some(machine)) {
        let message = format!("{account} has no machine {machine}; see `coppice prover status`");
        return Err(Failure::bad_input("unknown_machine", message));
    }
    take_its_name(&signer).await?;
    if wait {
        let _progress = output.spinner("waiting for its jobs");
        until_idle(&signer).await?;
    }
    let text = match wait {
        true => format!("{machine} is drained, and can be switched off."),
        false => format!("{machine} gets no more offers, and stops once its jobs are done."),
    };
    output.once_applied().print(&json!({ "account": account, "machine": machine }), text);
    Ok(())
}

async fn take_its_name(signer: &Signer) -> Outcome {
    loop {
        let view = signer.client().machine(signer.machine()).await?;
        let (serial, systems) =
            view.map(|it| (it.announcement_serial, it.systems)).unwrap_or_default();
        let stop = signer.announcement(serial.saturating_add(1), 0, systems);
        let stop = Announcement { instance: Daemon::DRAINED, ..stop };
        match signer.client().send_to_a_majority(&signer.sign_announcement(stop).await?).await {
            // The daemon has announced itself meanwhile.
            Err(error) if error.is(RefusalCode::StaleAnnouncement) => sleep(POLL).await,
            answer => return Ok(answer.map(drop)?),
        }
    }
}

/// A daemon that crashes meanwhile may be started again, and is then drained again.
async fn until_idle(signer: &Signer) -> Outcome {
    // A machine that the market has forgotten has no instance.
    let has_daemon = |it: &ProverView| it.slots > 0 || ![0, Daemon::DRAINED].contains(&it.instance);
    let has_jobs = |it: &ProverView| !it.assignments.is_empty() || !it.owed.is_empty();
    let state = |view: Option<ProverView>| view.map(|it| (has_daemon(&it), has_jobs(&it)));
    loop {
        match signer.client().agreed_machine(signer.machine(), state).await? {
            Some((true, _)) => take_its_name(signer).await?,
            Some((false, true)) => {}
            Some((false, false)) | None => return Ok(()),
        }
        sleep(POLL).await;
    }
}
