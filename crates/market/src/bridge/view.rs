//! What readers are told of the bridge. Times are Ethereum's: seconds since 1970.

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use super::{BalanceSheet, Bridge, BridgeContract};
use crate::Membership;

/// What the market knows of its bridge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BridgeView {
    /// The contract.
    pub contract: BridgeContract,
    /// How many of the contract's deposits have been credited.
    pub deposit_count: u64,
    /// The latest sheet that a quorum has seen finalized.
    pub settled: BalanceSheet,
    /// The next, once it can be posted.
    pub pending: Option<BalanceSheet>,
    /// Whether a quorum has seen the contract frozen.
    pub is_frozen: bool,
    /// Whether a change of members waits until a sheet that names the new ones has settled.
    pub awaits_rotation: bool,
    /// A time that a quorum's latest sightings have reached, or zero.
    pub time: u64,
    /// The members, and those on their way in.
    pub sightings: Vec<MemberSighting>,
}

/// How far one coordinator has read Ethereum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberSighting {
    /// Which one.
    pub coordinator: Address,
    /// The time of the last finalized block that it has reported.
    pub time: Option<u64>,
}

impl Bridge {
    /// What readers are told, under the market's `membership`.
    pub fn view(&self, membership: &Membership) -> BridgeView {
        let sighting = |coordinator| MemberSighting {
            coordinator,
            time: self.sighting_of(coordinator).map(|it| it.time),
        };
        BridgeView {
            contract: self.contract,
            deposit_count: self.inflow_count(),
            settled: self.settled_sheet(),
            pending: self.pending_sheet().map(|it| it.sheet),
            is_frozen: self.is_frozen,
            awaits_rotation: self.awaits_rotation(membership),
            time: membership.quorum().reached(|it| sighting(it).time.unwrap_or(0)),
            sightings: membership.enrolled().map(|it| sighting(it.address)).collect(),
        }
    }
}
