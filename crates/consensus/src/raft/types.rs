//! The types that openraft is built from here, and what an entry weighs.

use openraft::impls::TokioRuntime;
use openraft::type_config::alias;
use openraft_rt::deterministic_rng::DeterministicRng;

use crate::NodeId;
use crate::bundle::{Bundle, MAX_BUNDLE_WEIGHT};
use crate::peers::codec;

/// Tokio, with election timeouts drawn from a seed.
pub(crate) type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    pub(crate) Types: D = Bundle, R = (), NodeId = NodeId, Node = String, AsyncRuntime = Runtime
);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LeaderId = alias::LeaderIdOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;

/// More than an entry's ids and lengths take.
const ENTRY_OVERHEAD: usize = 128;
/// No heavier entry gets into any log, since it could be neither sent on nor read back.
pub(crate) const MAX_ENTRY_WEIGHT: usize = ENTRY_OVERHEAD + MAX_BUNDLE_WEIGHT;

/// What an entry costs to store, send and replay, in bytes. Its encoding is no longer.
pub(crate) fn weigh(entry: &Entry) -> usize {
    ENTRY_OVERHEAD
        + match &entry.payload {
            openraft::EntryPayload::Normal(bundle) => bundle.weight(),
            openraft::EntryPayload::Membership(members) => codec::encode(members).len(),
            openraft::EntryPayload::Blank => 0,
        }
}
