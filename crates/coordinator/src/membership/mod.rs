//! Carrying out a change of members that the market has agreed to.
//!
//! The market's [`Membership`] is the only record of a change. Each task here compares it with what
//! is so and closes the gap, remembering nothing, so any node may crash at any moment.
//!
//! | the market says | the leader ([`steer`]) | each proposed member ([`readiness`]) |
//! |---|---|---|
//! | learning | sends the log to the newcomers | fetches all the data, and says so |
//! | joint, and endorsed by the old members | makes the proposed members the voters | sees that, fetches the rest, and says so |
//! | a new era | drops those who left, who then stop ([`retirement`]) | |
//!
//! Every node then renews its trust [`anchor`], by which one that slept through a change also finds
//! its way back, if need be after an [`introduction`]. One that has forgotten a change is stopped by
//! proof of the [`later_era`], unless a majority has signed for a [`rollback`]. It may have to choose
//! between [`branches`]. Where nobody may be there to show that proof, its disk's [`expiry`] stops it, or
//! the lack of a [`stamp`]. And a network grows only once enough members are [`informed`], if only by a
//! [`forewarning`].

mod anchor;
mod backup;
mod branches;
mod expiry;
mod forewarning;
mod informed;
mod introduction;
mod later_era;
mod readiness;
mod retirement;
mod rollback;
mod stamp;
mod steer;
mod waiting;

use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::Gate;
use coppice_market::{Membership, Shapes};
use coppice_protocol::{Generation, GenesisFile, Promotion};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub(crate) use self::backup::end_of;
pub use self::backup::{anchor_of_backup, describe_backup};
pub(crate) use self::waiting::explain_wait;
use crate::log::{Identity, Log};
use crate::machine::{AnchorStore, Tasks};
use crate::peers::Peers;
use crate::replica::Replica;
use crate::storage::Storage;

/// How often each task looks at the market.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Does this node's part in every change of members.
pub(crate) struct Reconfigurer {
    pub(crate) anchor: Arc<dyn AnchorStore>,
    pub(crate) genesis: Arc<GenesisFile>,
    pub(crate) identity: Arc<Identity>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) storage: Arc<Storage>,
    pub(crate) shapes: Shapes,
    /// While it is not ready: when it had first asked the members that it knows for their anchors, or
    /// was last shown a branch that it could not rank.
    pub(crate) listening_since: Mutex<Option<Instant>>,
    /// Proofs of changes that the saved anchor lacks: the first that was shown, and the latest if that is another.
    pub(crate) promotions: Mutex<Vec<Promotion>>,
    /// The serial of the last of those that the market lacks.
    pub(crate) proved_lack: Mutex<Option<u64>>,
    /// The serial of the change for which this node had all the data when it last looked.
    pub(crate) ready_for: Mutex<Option<u64>>,
    /// Set once this node has been shown a later generation that it must enter.
    pub(crate) next_generation: tokio::sync::SetOnce<Generation>,
    /// Held while the anchor is saved, so that no older one takes its place.
    pub(crate) saving_anchor: tokio::sync::Mutex<()>,
    /// Set once this node has run for so long with no leader that its disk has expired.
    pub(crate) has_expired: tokio::sync::SetOnce<()>,
}

impl Reconfigurer {
    pub(crate) fn start(self: &Arc<Self>, tasks: &Tasks) {
        self.review_promotions(self.anchor.promotions());
        self.heed_own_forewarning();
        tasks.spawn_urgent(self.clone().judge_disk());
        tasks.spawn_urgent(self.clone().expire_without_a_leader());
        tasks.spawn_urgent(self.clone().listen_for_later_era());
        tasks.spawn_urgent(self.clone().mind_promotion());
        tasks.spawn(self.clone().compare_log_with_promotion());
        if let Some(rollback) = self.anchor.rollback() {
            tasks.spawn(self.clone().skip_lost_serials(rollback));
        }
        if let Some(generation) = self.anchor.generation() {
            tasks.spawn_urgent(self.clone().note_entry());
            // With no fence, a newcomer takes part without the file, and would set sound data aside for it.
            if generation.fence().is_some() {
                tasks.spawn(self.clone().announce(generation));
            }
        }
        tasks.spawn(self.peers.clone().follow_log(self.log.status()));
        // The boot gate waits for this, and the log must never wait behind proofs.
        tasks.spawn_urgent(self.clone().confirm_anchor());
        tasks.spawn_urgent(self.clone().introduce_self());
        tasks.spawn_urgent(self.clone().relay_promotion());
        tasks.spawn(self.clone().renew_anchor());
        tasks.spawn(self.clone().report_anchor());
        tasks.spawn(self.clone().brief_peers());
        tasks.spawn(self.clone().steer());
        tasks.spawn(self.clone().report_readiness());
        tasks.spawn(self.clone().endorse_promotions());
        tasks.spawn(self.clone().save_forewarnings());
    }

    pub(crate) fn is_past_gate(&self) -> bool {
        self.log.status().borrow().gate == Gate::Open
    }

    async fn brief_peers(self: Arc<Self>) {
        let mut known: Option<Membership> = None;
        loop {
            let membership = self.replica.membership();
            self.peers.note(&membership);
            let progress = |it: &Membership| (it.latest().serial, it.stage());
            if known.is_some_and(|known| progress(&known) != progress(&membership)) {
                let (change, members) =
                    (membership.latest().serial, membership.latest().addresses());
                match membership.stage() {
                    Some(stage) => tracing::info!(change, ?stage, ?members, "members are changing"),
                    None => tracing::info!(change, ?members, "the members have changed"),
                }
            }
            known = Some(membership);
            sleep(POLL_INTERVAL).await;
        }
    }
}
