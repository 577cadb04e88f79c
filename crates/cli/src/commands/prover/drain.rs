//! `coppice prover drain`

use std::time::Duration;

use coppice_market::{Announcement, ProverView, RefusalCode};
use coppice_proof::MachineName;
use serde_json::json;
use tokio::time::sleep;

use super::settings::FileOption;
use crate::failure::{Failure, Outcome};
use crate::options::SignerOptions;
use crate::output::Output;

/// The [instance](Announcement::instance) that takes a name only to stop its daemon.
pub(super) const DRAINED: u64 = u64::MAX;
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
    loop {
        let view = client.machine(signer.machine()).await?;
        let (serial, systems) =
            view.map(|it| (it.announcement_serial, it.systems)).unwrap_or_default();
        let stop = signer.announcement(serial.saturating_add(1), 0, systems);
        let request = signer.sign_announcement(Announcement { instance: DRAINED, ..stop }).await?;
        match client.send_to_a_majority(&request).await {
            // The daemon has announced itself meanwhile.
            Err(error) if error.is(RefusalCode::StaleAnnouncement) => sleep(POLL).await,
            answer => break answer.map(drop)?,
        }
    }
    let in_hand = |it: Option<ProverView>| it.map_or(0, |it| it.assignments.len() + it.owed.len());
    let progress = output.spinner("waiting for its jobs");
    while wait && client.agreed_machine(signer.machine(), in_hand).await? > 0 {
        sleep(POLL).await;
    }
    drop(progress);
    let text = match wait {
        true => format!("{machine} is drained, and can be switched off."),
        false => format!("{machine} gets no more offers, and stops once its jobs are done."),
    };
    output.once_applied().print(&json!({ "account": account, "machine": machine }), text);
    Ok(())
}
