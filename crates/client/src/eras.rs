//! The sets of members that a network has had, and where those are.

use coppice_market::{Membership, Proposal};
use coppice_protocol::RpcUrl;

pub(crate) fn proposals(chain: &Membership) -> Vec<&Proposal> {
    chain.eras.iter().map(|era| &era.agreement.proposal).collect()
}

/// A set of members that some coordinator calls the present one. A poll ends when a majority of any
/// of them agrees, and at least half of each that is latest. Half include an honest member.
#[derive(Clone, PartialEq)]
pub(crate) struct Electorate {
    pub(crate) members: Proposal,
    /// The published URLs of those who were members before, and have left.
    pub(crate) former: Vec<RpcUrl>,
    /// Whether no coordinator has shown their successors.
    pub(crate) is_latest: bool,
}

/// Where the members are. The market knows less of URLs than we do, so some may be left out.
pub(crate) fn urls_of(proposal: &Proposal) -> Vec<RpcUrl> {
    let dialable = proposal.members.iter().filter(|it| it.rpc_url.parse::<RpcUrl>().is_ok());
    dialable.map(RpcUrl::of).collect()
}
