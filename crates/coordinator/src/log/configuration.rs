//! Consensus takes only those members for whom the market holds signatures.

use std::collections::BTreeSet;

use coppice_consensus::{Configuration, NodeId};
use coppice_market::{Agreement, Membership};
use coppice_protocol::Anchor;

use crate::peers::contacts;

/// Whether the voters are those of an era or of a promoted change, and every member is at a place
/// that was agreed. What is agreed stays so, since a market may be ahead of the entry that it judges.
///
/// A market that is behind the `anchor` may be in an era whose keys are all stolen.
pub(super) fn is_agreed(
    anchor: &Anchor,
    membership: &Membership,
    configuration: &Configuration,
) -> bool {
    let members = |agreed: &Agreement| contacts(&agreed.proposal.members);
    let promoted = membership.transition.iter().filter(|_| membership.is_promoted());
    let proved = membership.eras.iter().map(|era| &era.agreement);
    let proved = proved.chain(promoted.map(|change| &change.agreement));
    let sets: Vec<BTreeSet<NodeId>> = proved.map(|it| members(it).into_keys().collect()).collect();

    let given_up = membership.eras.iter().flat_map(|era| &era.given_up);
    let given_up = given_up.chain(membership.transition.iter().flat_map(|it| &it.given_up));
    let places: BTreeSet<_> = membership.agreements().chain(given_up).flat_map(members).collect();

    (1..=2).contains(&configuration.voters.len())
        && configuration.voters.iter().all(|voters| sets.contains(voters))
        && configuration.contenders.iter().all(|id| sets.iter().any(|voters| voters.contains(id)))
        && configuration.contenders.iter().all(|id| configuration.members.contains_key(id))
        && configuration.members.clone().into_iter().all(|member| places.contains(&member))
        && anchor.vouches_for(membership)
}
