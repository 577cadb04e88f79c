//! What every amendment has in common.

use std::time::Duration;

use coppice_client::{Client, Signer};
use coppice_market::{Amendment, AmendmentStatus, Change, Rulebook};
use coppice_proof::Address;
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
    /// If the signer has since consented to undo them, success would say that this took that back, so the market decides.
    pub(super) async fn give(self, changes: Vec<Change>, output: Output) -> Outcome {
        let client = self.network.lasting_client()?;
        let signer = Signer::new(client.clone(), self.keystore.unlock()?);
        let rulebook = client.agreed_rulebook().await?;
        let amendment = match standing(&rulebook, signer.account(), &changes) {
            Some(agreed) => agreed.clone(),
            None => {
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

/// The agreed amendment with these `changes`, unless a later one undoes it, or the `signer`'s consent would.
fn standing<'a>(
    rulebook: &'a Rulebook,
    signer: Address,
    changes: &[Change],
) -> Option<&'a Amendment> {
    let kept = || rulebook.amendments.iter().filter(|it| it.status != AmendmentStatus::Cancelled);
    let agreed = kept().rfind(|it| it.amendment.changes == changes)?;
    let pledged = rulebook.pledges.iter().filter(|it| it.coordinator == signer);
    let all = kept().map(|it| &it.amendment).chain(pledged.map(|it| &it.consent.amendment));
    let mut later = all.filter(|it| it.serial > agreed.amendment.serial).flat_map(|it| &it.changes);
    let is_undone = later.any(|later| changes.iter().any(|it| undoes(later, it, agreed.status)));
    (!is_undone).then_some(&agreed.amendment)
}

/// Whether what an `earlier` change asks for, in an amendment with this `status`, ends with a `later` one.
fn undoes(later: &Change, earlier: &Change, status: AmendmentStatus) -> bool {
    use Change::*;
    (*later == CancelPending && status == AmendmentStatus::Pending)
        || match earlier {
            Set(rule) => matches!(later, Set(it) if it.name == rule.name),
            AddSystem(system) => *later == RetireSystem(system.name),
            RetireSystem(_) => false,
            SuspendSystem(name) => *later == ResumeSystem(*name),
            ResumeSystem(name) => *later == SuspendSystem(*name),
            CancelPending => true,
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
