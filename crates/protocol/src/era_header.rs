//! The gRPC header by which a client and a coordinator compare their eras.
//!
//! A coordinator that was restored from a backup has forgotten the later changes of members. Its
//! clients have not. So a request names the era that its client has confirmed, and a coordinator
//! whose history lacks that era refuses the request unread. Every answer names its coordinator's era.

use std::fmt;

use coppice_market::Membership;
use coppice_proof::Digest;

use crate::{ApiError, NetworkId};

/// In a request, digests of proposals with commas between. In an answer, a [`PresentEra`].
pub const NAME: &str = "coppice-era";

/// The era of the coordinator that answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PresentEra {
    /// The coordinator's network.
    pub network: NetworkId,
    /// The digest of the proposal under which the present members serve.
    pub proposal: Digest,
}

impl PresentEra {
    /// Reads the header of an answer.
    pub fn parse(header: &str) -> Option<Self> {
        let (network, proposal) = header.split_once('/')?;
        Some(Self { network: network.parse().ok()?, proposal: proposal.parse().ok()? })
    }
}

impl fmt::Display for PresentEra {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.network, self.proposal)
    }
}

/// The header of a request from a client that has confirmed these chains.
pub fn demanding(confirmed: &[Membership]) -> String {
    Vec::from_iter(confirmed.iter().map(|chain| chain.present().digest().to_string())).join(",")
}

/// Refuses a request with this header, unless `membership` has one of the eras that it names.
pub fn check(header: &str, membership: &Membership) -> Result<(), ApiError> {
    let demanded: Vec<Digest> = header.split(',').filter_map(|it| it.parse().ok()).collect();
    let mut eras = membership.eras.iter().rev().map(|era| era.agreement.proposal.digest());
    if eras.any(|era| demanded.contains(&era)) { Ok(()) } else { Err(refusal()) }
}

/// What a client makes of a coordinator that lacks its era.
pub fn refusal() -> ApiError {
    ApiError::unavailable(
        "this coordinator lacks a change of members that the client has seen, so it is behind or \
         was restored from a backup. Only if the coordinators have announced a rollback, run \
         `coppice coordinator accept-rollback`",
    )
}
