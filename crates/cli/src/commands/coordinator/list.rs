//! `coppice coordinator list`

use std::collections::BTreeMap;
use std::fmt;

use coppice_market::{Member, Membership, Proposal, Stage, Timestamp};
use coppice_proof::Address;
use coppice_protocol::RpcUrl;
use serde::Serialize;

use crate::failure::Outcome;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::table::Table;
use crate::time::date;

const EXAMPLES: &str = "\
Example:
  coppice coordinator list";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Take one coordinator's word, which may be out of date but needs no majority
    #[arg(long)]
    local: bool,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(Arguments { local, network }: Arguments, output: Output) -> Outcome {
    let client = network.client()?;
    let membership =
        if local { client.local_membership().await? } else { client.agreed_membership().await? };
    output.print(&Listing::of(&membership), Listing::of(&membership));
    Ok(())
}

/// Everyone who is, was or is about to be a coordinator.
#[derive(Serialize)]
pub(super) struct Listing<'a> {
    coordinators: Vec<Row<'a>>,
    /// What a client should be given.
    rpc_urls: Vec<String>,
    progress: Vec<String>,
}

#[derive(Serialize)]
struct Row<'a> {
    #[serde(flatten)]
    member: &'a Member,
    role: &'static str,
    since: Option<Timestamp>,
    until: Option<Timestamp>,
}

impl Listing<'_> {
    pub(super) fn of(membership: &Membership) -> Listing<'_> {
        let mut coordinators = Vec::<Row>::new();
        for member in membership.agreements().flat_map(|agreed| &agreed.proposal.members) {
            match coordinators.iter_mut().find(|row| row.member.address == member.address) {
                Some(row) => row.member = member,
                None => coordinators.push(Row::of(member, membership)),
            }
        }
        let progress = progress(membership).into_iter().chain(incomplete_removal(membership));
        let rpc_urls = membership.present().members.iter().map(url_of).collect();
        Listing { coordinators, rpc_urls, progress: progress.collect() }
    }
}

impl<'a> Row<'a> {
    fn of(member: &'a Member, membership: &Membership) -> Row<'a> {
        let serves = |proposal: &Proposal| proposal.includes(member.address);
        let role = match (serves(membership.present()), serves(membership.latest())) {
            (true, true) => "member",
            (true, false) => "leaving",
            (false, true) => "joining",
            (false, false) if membership.is_shut_out(member.address) => "removed",
            (false, false) => "leaving",
        };
        let mut eras = membership.eras.iter();
        let since = eras.find(|era| serves(&era.agreement.proposal)).map(|era| era.began_at());
        let until = eras.find(|era| !serves(&era.agreement.proposal)).map(|era| era.began_at());
        Row { member, role, since, until }
    }
}

impl fmt::Display for Listing<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let when = |time| match time {
            None => "-".into(),
            Some(Timestamp(0)) => "genesis".into(),
            Some(time) => date(time).to_string(),
        };
        let mut table =
            Table::with_header(&["coordinator", "role", "since", "until", "peer", "clients"]);
        for Row { member, role, since, until } in &self.coordinators {
            let Member { address, rpc_url, peer } = member;
            let place = rpc_url.split_once("://").map_or(&**rpc_url, |(_, place)| place);
            table.row(&[address, role, &when(*since), &when(*until), peer, &place]);
        }
        write!(formatter, "{table}\nexport COPPICE_RPC_URL={}", self.rpc_urls.join(","))?;
        self.progress.iter().try_for_each(|line| write!(formatter, "\n{line}"))
    }
}

/// The market knows less of URLs than a client does, so one may not parse.
fn url_of(member: &Member) -> String {
    let url = member.rpc_url.parse::<RpcUrl>();
    url.map_or_else(|_| member.rpc_url.clone(), |_| RpcUrl::of(member).to_string())
}

/// A warning, while the removal is not complete.
pub(super) fn incomplete_removal(membership: &Membership) -> Option<String> {
    let awaited = Some(membership.awaited()).filter(|it| !it.is_empty())?;
    Some(format!(
        "The removal is not complete. These members have not heard of it, and the removed keys \
         could mislead them: {}. Start each, or remove it too.",
        list(awaited)
    ))
}

/// A sentence for the change under way, and one for each that lacks a majority.
pub(super) fn progress(membership: &Membership) -> Vec<String> {
    let mut lines = Vec::new();
    if let Some(change) = &membership.transition {
        let mut awaited = change.agreement.proposal.addresses();
        awaited.retain(|member| change.ready.iter().all(|word| word.coordinator != *member));
        let stage = match change.stage {
            Stage::Learning => "every newcomer and a majority must have all the data",
            Stage::Joint => "old and new members decide together",
        };
        lines.push(format!("Agreed: {stage}. Not ready yet: {}.", list(awaited)));
    }
    let mut proposed = BTreeMap::<_, Vec<_>>::new();
    for pledge in &membership.pledges {
        let Proposal { members, version, .. } = &pledge.consent.proposal;
        proposed.entry((members, *version)).or_default().push(pledge.coordinator);
    }
    let needed = membership.present().members.len() / 2 + 1;
    for ((members, version), backers) in proposed {
        let change = match version > membership.latest().version {
            true => format!("an upgrade to version {version} of the rules"),
            false => describe_change(membership.present(), members),
        };
        let (count, backers) = (backers.len(), list(backers));
        lines.push(format!("Proposed: {change}. It has {count} of {needed} consents: {backers}."));
    }
    lines
}

/// What is to differ from the `present` members. Every new place is named, since a consent covers it.
fn describe_change(present: &Proposal, members: &[Member]) -> String {
    let arrivals = members.iter().filter(|it| !present.members.contains(it)).map(|member| {
        let Member { address, rpc_url, peer } = member;
        match present.includes(*address) {
            true => format!("move {address} to {rpc_url} (peer {peer})"),
            false => format!("add {address} at {rpc_url} (peer {peer})"),
        }
    });
    let leavers =
        present.members.iter().filter(|old| members.iter().all(|it| it.address != old.address));
    let steps = Vec::from_iter(arrivals.chain(leavers.map(|it| format!("remove {}", it.address))));
    if steps.is_empty() { "keep the present members".into() } else { steps.join("; ") }
}

fn list(addresses: impl IntoIterator<Item = Address>) -> String {
    addresses.into_iter().map(|address| address.to_string()).collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(number: u8, host: &str) -> Member {
        let (rpc_url, peer) = (format!("https://{host}:1"), format!("{host}:2"));
        Member { address: [number; 20].into(), rpc_url, peer }
    }

    #[test]
    fn a_proposal_shows_each_new_place_and_who_comes_and_goes() {
        let [oak, ash, elm] = [member(1, "oak"), member(2, "ash"), member(3, "elm")];
        let mut known = Membership::founded_by(vec![oak.clone(), ash.clone(), elm.clone()]);
        let mut show = |members: Vec<Member>| {
            let (proposal, signed_at, lease_time) =
                (known.propose(members), Timestamp(0), Default::default());
            let consent = coppice_market::Consent { proposal, signed_at, lease_time };
            let (coordinator, envelope) = (oak.address, Default::default());
            known.pledges = vec![coppice_market::Pledge { coordinator, consent, envelope }];
            Listing::of(&known).to_string()
        };
        let (moved, newcomer) = (member(2, "new-ash"), member(4, "fir"));
        let said = show(vec![oak.clone(), moved, newcomer.clone()]);
        let steps = format!(
            "move {} to https://new-ash:1 (peer new-ash:2); add {} at https://fir:1 (peer fir:2); remove {}.",
            ash.address, newcomer.address, elm.address
        );
        assert!(said.contains(&steps), "{said}");
        assert!(show(vec![oak.clone(), ash, elm]).contains("keep the present members"));
    }
}
