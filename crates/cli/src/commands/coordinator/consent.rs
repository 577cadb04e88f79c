//! What every change of members has in common.

use std::time::Duration;

use coppice_client::{Client, Signer};
use coppice_market::{Member, Membership, Proposal, Quorum};
use coppice_proof::Address;
use tokio::time::{Instant, sleep};

use super::list::{Listing, incomplete_removal, progress};
use crate::failure::{Exit, Failure, Outcome};
use crate::options::{KeystoreOptions, NetworkOptions};
use crate::output::Output;

pub(super) const POLL: Duration = Duration::from_millis(500);
/// Running members confirm a removal within seconds. One that takes longer is worth a warning.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub(super) struct ConsentOptions {
    /// Wait until the others have consented too, and the change is complete
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    keystore: KeystoreOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

impl ConsentOptions {
    /// Consents to the present members, less `leavers`, and with `newcomers`. Running it again, or
    /// after the others have made a majority, changes nothing.
    pub(super) async fn give(
        self,
        leavers: &[Address],
        newcomers: Vec<Member>,
        output: Output,
    ) -> Outcome {
        let client = self.network.lasting_client()?;
        let signer = Signer::new(client.clone(), self.keystore.unlock()?);
        let membership = client.agreed_membership().await?;
        let mut proposal = membership.propose(members_after(&membership, leavers, newcomers)?);
        if membership.propose(membership.latest().members.clone()) == proposal {
            proposal = membership.latest().clone();
        } else {
            signer.consent(proposal.clone()).await?;
        }
        report(&client, &proposal, self.wait, output).await
    }
}

/// Says how far `proposal` has come, after its completion if the user wants to `wait`.
pub(super) async fn report(
    client: &Client,
    proposal: &Proposal,
    wait: bool,
    output: Output,
) -> Outcome {
    let output = output.once_applied();
    if wait {
        completion(client, proposal).await?;
    }
    let membership = client.agreed_membership().await?;
    output.print(&Listing::of(&membership), Listing::of(&membership));
    if membership.latest().serial < proposal.serial && !output.json {
        output.note(&(), "Next: other coordinators run this command, each with its own key.");
    }
    Ok(())
}

fn members_after(
    membership: &Membership,
    leavers: &[Address],
    newcomers: Vec<Member>,
) -> Outcome<Vec<Member>> {
    let is_stranger =
        |it: &&Address| !membership.present().includes(**it) && !membership.is_retired(**it);
    if let Some(stranger) = leavers.iter().find(is_stranger) {
        let advice = format!("{stranger} is not a coordinator; see `coppice coordinator list`");
        return Err(Failure::bad_input("not_coordinator", advice));
    }
    let mut members = membership.present().members.clone();
    members.retain(|member| !leavers.contains(&member.address) && !newcomers.contains(member));
    members.extend(newcomers);
    Ok(members)
}

async fn completion(client: &Client, proposal: &Proposal) -> Outcome {
    let (mut said, mut incomplete_since) = (Vec::new(), None);
    loop {
        let membership = client.agreed_membership().await?;
        let has_begun = membership.eras.iter().any(|era| era.agreement.proposal == *proposal);
        if has_begun && membership.awaited().is_empty() {
            anchoring(client, proposal).await?;
            return Ok(());
        }
        let latest = membership.latest();
        if !has_begun && latest.serial >= proposal.serial && latest != proposal {
            let advice = "a majority agreed on another change; see `coppice coordinator list`";
            return Err(Failure::new(Exit::Refused, "stale_consent", advice));
        }
        let mut news = progress(&membership);
        news.extend(incomplete_removal(&membership).filter(|_| {
            incomplete_since.get_or_insert_with(Instant::now).elapsed() >= REMOVAL_TIMEOUT
        }));
        news.iter().filter(|line| !said.contains(*line)).for_each(|line| tracing::info!("{line}"));
        said = news;
        sleep(POLL).await;
    }
}

/// Waits until a majority of the new members has renewed its trust anchor.
async fn anchoring(client: &Client, proposal: &Proposal) -> Outcome {
    loop {
        client.discover().await?;
        let statuses = client.node_statuses().await;
        let nodes = || statuses.iter().filter_map(|(_, status)| status.as_ref().ok());
        let has_renewed =
            |it| nodes().any(|node| node.coordinator == it && node.anchor >= proposal.serial);
        if Quorum::of([proposal.addresses()]).is_met(has_renewed) {
            return Ok(());
        }
        sleep(POLL).await;
    }
}
