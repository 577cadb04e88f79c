//! A membership, in the terms of the application.

use std::collections::BTreeSet;

use openraft::type_config::alias::MembershipOf;

use crate::member::Seat;
use crate::raft::Types;
use crate::{Members, NodeId};

/// A membership, as the application is asked to judge it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Configuration {
    /// One set of voters, or two in the middle of a change.
    pub voters: Vec<BTreeSet<NodeId>>,
    /// Those who may lead or campaign: the voters, newcomers that are next to vote, and leavers.
    pub contenders: BTreeSet<NodeId>,
    /// Those, and the newcomers that are still learning.
    pub members: Members,
}

impl Configuration {
    pub(crate) fn of(membership: &MembershipOf<Types>) -> Self {
        let seats = || membership.nodes().map(|(id, seat)| (*id, Seat::read(seat)));
        let past_learning = seats().filter(|(_, seat)| !seat.is_learning).map(|(id, _)| id);
        Self {
            voters: membership.get_joint_config().clone(),
            contenders: membership.voter_ids().chain(past_learning).collect(),
            members: seats().map(|(id, seat)| (id, seat.contact.to_owned())).collect(),
        }
    }
}
