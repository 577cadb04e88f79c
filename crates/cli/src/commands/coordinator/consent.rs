//! What every change of members has in common.

use std::collections::BTreeSet;
use std::time::Duration;

use coppice_client::{Client, Signer};
use coppice_market::{Member, MemberSighting, Membership, Proposal, Quorum};
use coppice_proof::Address;
use tokio::time::{Instant, sleep, timeout};

use super::list::{Listing, incomplete_removal, progress};
use crate::failure::{Exit, Failure, Outcome};
use crate::options::{KeystoreOptions, NetworkOptions};
use crate::output::Output;

pub(super) const POLL: Duration = Duration::from_millis(500);
/// Running members confirm a removal within seconds. One that takes longer is worth a warning.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(10);
/// A move copies no data, and takes about five seconds.
const MOVE_TIMEOUT: Duration = Duration::from_secs(20);
const AWAITS_ROTATION: &str = "The bridge must learn the new members first. A relay posts a sheet \
    that names them, and Ethereum finalizes it, which takes up to half an hour.";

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
        self.decide(output, |membership, pledged| {
            let members = members_after(membership, leavers, newcomers.clone())?;
            let has_it = |it: &Proposal| {
                leavers.iter().all(|&leaver| !it.includes(leaver) || newcomers.iter().any(|new| new.address == leaver))
                    && newcomers.iter().all(|newcomer| it.members.contains(newcomer))
            };
            let (present, latest) = (membership.present(), membership.latest());
            let backs_a_rival = pledged.is_some_and(|it| !has_it(it));
            match membership.propose(members) {
                proposal if has_same_members(&proposal, latest) && !backs_a_rival => Ok(latest.clone()),
                // A consent to the present members would cancel the other change that is under way.
                proposal if !has_same_members(&proposal, present) => Ok(proposal),
                _ if backs_a_rival => {
                    let advice = "you have consented to undo this; to take that back, run `coppice coordinator cancel`";
                    Err(Failure::new(Exit::Refused, "stale_consent", advice))
                }
                _ if has_it(latest) => Ok(present.clone()),
                _ => {
                    let advice = "a later change undoes this one; to give that up, run `coppice coordinator cancel`";
                    Err(Failure::new(Exit::Refused, "change_under_way", advice))
                }
            }
        })
        .await
    }

    /// Consents to the members that there are. That gives up a change, and replaces the signer's consent to one.
    /// With neither to take back, the user may mean the last change, whatever others have consented to since.
    pub(super) async fn cancel(self, output: Output) -> Outcome {
        self.decide(output, |membership, pledged| {
            let (present, latest) = (membership.present(), membership.latest());
            if !has_same_members(present, latest) || pledged.is_some() {
                return Ok(membership.propose(present.members.clone()));
            }
            let before = membership.agreements().map(|it| &it.proposal).filter(|it| *it != latest);
            if before.last().is_some_and(|before| !has_same_members(before, latest)) {
                let advice = "the last change is complete, and cannot be cancelled, and you back no other; see `coppice coordinator list`";
                return Err(Failure::new(Exit::Refused, "stale_consent", advice));
            }
            Ok(match membership.pledges.is_empty() {
                true => latest.clone(),
                false => membership.propose(present.members.clone()),
            })
        })
        .await
    }

    /// Signs for the proposal that is chosen, unless that has been agreed already. The choice is told what the signer backs now.
    async fn decide(
        self,
        output: Output,
        choose: impl FnOnce(&Membership, Option<&Proposal>) -> Outcome<Proposal>,
    ) -> Outcome {
        let client = self.network.lasting_client()?;
        let signer = Signer::new(client.clone(), self.keystore.unlock()?);
        let membership = client.agreed_membership().await?;
        let pledge = membership.pledges.iter().find(|it| it.coordinator == signer.account());
        let proposal = choose(&membership, pledge.map(|it| &it.consent.proposal))?;
        let latest = membership.latest();
        if proposal.serial > latest.serial {
            signer.consent_in_era(membership.present().serial, proposal.clone()).await?;
        }
        let is_under_way = membership.transition.is_some() && has_same_members(&proposal, latest);
        let proposal = if is_under_way { latest } else { &proposal };
        // The consent has applied, and the report says what has become of it.
        _ = timeout(MOVE_TIMEOUT, let_clients_follow(&client, proposal)).await;
        report(&client, proposal, self.wait, output).await
    }
}

/// The user may end the movers next. If they are a majority, only they can tell the clients where they go.
async fn let_clients_follow(client: &Client, proposal: &Proposal) -> Outcome {
    let membership = client.agreed_membership().await?;
    let movers = membership.movers();
    if membership.quorum().is_met(|member| movers.contains(&member)) {
        completion(client, proposal).await?;
        sleep(Membership::NOTICE_TO_CLIENTS.into()).await;
    }
    Ok(())
}

/// The founders are in the genesis file's order, and later lists are sorted.
fn has_same_members(one: &Proposal, other: &Proposal) -> bool {
    BTreeSet::from_iter(&one.members) == BTreeSet::from_iter(&other.members)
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
    if let Some(line) = bridge_progress(client, &membership).await?.filter(|_| !output.json) {
        output.note(&(), line);
    }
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
    let (mut said, mut incomplete_since, began) = (Vec::new(), None, Instant::now());
    // A majority may agree on the same again, in place of their cancels.
    let is_it = |it: &Proposal| {
        it.serial >= proposal.serial
            && it.version == proposal.version
            && has_same_members(it, proposal)
    };
    loop {
        let membership = client.agreed_membership().await?;
        let has_begun = membership.eras.iter().any(|era| is_it(&era.agreement.proposal));
        if has_begun && membership.awaited().is_empty() {
            anchoring(client, proposal).await?;
            return Ok(());
        }
        let latest = membership.latest();
        if !has_begun && latest.serial >= proposal.serial && !is_it(latest) {
            let advice = "a majority agreed on another change; see `coppice coordinator list`";
            return Err(Failure::new(Exit::Refused, "stale_consent", advice));
        }
        let is_backed = membership.pledges.iter().any(|it| it.consent.proposal == *proposal);
        if latest.serial < proposal.serial && !is_backed {
            let advice = "no consent to this is left: it was replaced, or another change was completed first; see `coppice coordinator list`";
            return Err(Failure::new(Exit::Refused, "stale_consent", advice));
        }
        let mut news = progress(&membership);
        news.extend(bridge_progress(client, &membership).await?);
        if membership.transition.is_some() && began.elapsed() >= REMOVAL_TIMEOUT {
            news.extend(troubled_stores(client).await);
        }
        news.extend(incomplete_removal(&membership).filter(|_| {
            incomplete_since.get_or_insert_with(Instant::now).elapsed() >= REMOVAL_TIMEOUT
        }));
        news.iter().filter(|line| !said.contains(*line)).for_each(|line| tracing::info!("{line}"));
        said = news;
        sleep(POLL).await;
    }
}

/// A member's history store can hold a change up, until an operator acts.
async fn troubled_stores(client: &Client) -> Vec<String> {
    let nodes = client.node_statuses().await.into_iter().filter_map(|(_, status)| status.ok());
    let troubles = nodes.filter_map(|node| Some((node.coordinator, node.history_store?.trouble?)));
    troubles.map(|(member, trouble)| format!("The history store of {member}: {trouble}.")).collect()
}

/// What the change under way needs of the network's bridge, if anything.
async fn bridge_progress(client: &Client, membership: &Membership) -> Outcome<Option<String>> {
    let incoming = membership.latest().addresses();
    if incoming == membership.present().addresses() {
        return Ok(None);
    }
    let Some(bridge) = client.bridge().await?.filter(|it| !it.is_frozen) else { return Ok(None) };
    let is_blind = |it: &&MemberSighting| it.time.is_none() && incoming.contains(&it.coordinator);
    Ok(match bridge.sightings.iter().find(is_blind) {
        Some(MemberSighting { coordinator, .. }) => Some(format!(
            "{coordinator} has yet to read the bridge through its own Ethereum node. {AWAITS_ROTATION}"
        )),
        None => bridge.awaits_rotation.then(|| AWAITS_ROTATION.into()),
    })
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
