//! What every amendment has in common.

use std::time::Duration;

use coppice_client::{Client, Signer};
use coppice_market::{Amendment, AmendmentStatus, Change};
use tokio::time::sleep;

use super::show::{Listing, progress};
use crate::failure::{Exit, Failure, Outcome};
use crate::options::{KeystoreOptions, NetworkOptions};
use crate::output::Output;

const POLL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub(crate) struct ConsentOptions {
    /// Wait until the others have consented too, and the amendment is in force
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    keystore: KeystoreOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

impl ConsentOptions {
    /// Consents to `changes`. Running it again, or after the others have made a majority, changes nothing.
    /// If the signer has backed another amendment since, success would say that this has replaced it, so the market decides.
    pub(super) async fn give(self, changes: Vec<Change>, output: Output) -> Outcome {
        let client = self.network.lasting_client()?;
        let signer = Signer::new(client.clone(), self.keystore.unlock()?);
        let rulebook = client.agreed_rulebook().await?;
        let backs_another = rulebook.pledges.iter().any(|it| it.coordinator == signer.account());
        let amendment = match rulebook.amendments.last() {
            Some(last) if last.amendment.changes == changes && !backs_another => {
                last.amendment.clone()
            }
            _ => {
                let amendment = rulebook.propose(changes);
                signer.amend(amendment.clone()).await?;
                amendment
            }
        };

        let output = output.once_applied();
        if self.wait {
            if !output.json {
                output.note(
                    &(),
                    progress(&client.agreed_rulebook().await?, amendment.serial).join("\n"),
                );
            }
            let _progress = output.spinner("waiting for the amendment to come into force");
            until_in_force(&client, &amendment).await?;
        }
        let rulebook = client.agreed_rulebook().await?;
        output.print(&Listing::of(&rulebook), progress(&rulebook, amendment.serial).join("\n"));
        if (rulebook.amendments.len() as u64) < amendment.serial && !output.json {
            output.note(&(), "Next: other coordinators run this command, each with its own key.");
        }
        Ok(())
    }
}

async fn until_in_force(client: &Client, amendment: &Amendment) -> Outcome {
    let fate = loop {
        let amendments = client.agreed_rulebook().await?.amendments;
        match amendments.iter().find(|it| it.amendment.serial == amendment.serial) {
            Some(other) if other.amendment != *amendment => break "agreed on another amendment",
            Some(it) if it.status == AmendmentStatus::Cancelled => break "cancelled the amendment",
            Some(it) if it.first_entry().is_some() => return Ok(()),
            _ => sleep(POLL).await,
        }
    };
    let advice = format!("a majority has {fate}; see `coppice rules show`");
    Err(Failure::new(Exit::Refused, "stale_consent", advice))
}
