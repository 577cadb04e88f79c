//! Which release runs on a data directory, and what the directory says of that.
//!
//! See [`crate::upgrade`] for the protocol. Each step here is one atomic change of one file, and each
//! start decides afresh from the files, so a crash at any point only repeats some work.

use std::convert::Infallible;
use std::future::pending;
use std::path::Path;
use std::time::Duration;

use coppice_market::{Proposal, VERSION};
use coppice_protocol::{Anchor, GenesisFile};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{data_dir, rewrite_data_dir, saved_anchor};
use crate::layout::LAYOUT;
use crate::log::layout_of;
use crate::replica::Handover;
use crate::upgrade::{Releases, handover_file, settings};
use crate::{Config, Node, NodeError};

/// How often a node with no state looks whether the previous release should run.
const GLANCE: Duration = Duration::from_millis(50);

/// One start's part in an upgrade.
pub(super) struct Succession {
    /// The state that the previous release has left, migrated.
    pub(super) handover: Option<Handover>,
    /// An earlier release founded the network.
    began_earlier: bool,
    /// Nothing on this machine says that the network has left the previous release.
    seems_earlier: bool,
    /// The log has a snapshot by this release, and so needs the hand-over file no longer.
    has_own_snapshot: bool,
    releases: Releases,
}

impl Succession {
    /// Reads the data directory and the trust anchor, and changes the contents of neither.
    pub(super) async fn read(config: &Config, genesis: &GenesisFile) -> Result<Self, NodeError> {
        let (config, genesis) = (config.clone(), genesis.clone());
        let read = spawn_blocking(move || Self::read_blocking(&config, &genesis));
        read.await.map_err(|panic| NodeError::DataDirectory(panic.into()))?
    }

    fn read_blocking(config: &Config, genesis: &GenesisFile) -> Result<Self, NodeError> {
        let version_of = |anchor: Anchor| genesis.rules_version(anchor.latest());
        let began_earlier =
            version_of(Anchor::of_founders(genesis)) < VERSION && !config.has_no_predecessor;
        let has_own_snapshot = began_earlier && has_own_snapshot(&config.data_dir);
        let (releases, mut handover, mut seems_earlier) = (Releases::find(), None, false);
        if began_earlier && !has_own_snapshot {
            handover = handover_in(&config.data_dir, genesis)?;
            if handover.is_none() && !Releases::follows_previous() {
                seems_earlier = version_of(saved_anchor(config)?) < VERSION;
                if seems_earlier {
                    releases.previous()?;
                }
            }
            rewrite_data_dir(&config.data_dir)?;
        }
        Ok(Succession { handover, began_earlier, seems_earlier, has_own_snapshot, releases })
    }

    /// Waits until the `node` cannot go on, and leaves its directory ready for the release that can.
    pub(super) async fn until_failed(&self, node: &Node, data_dir: &Path) -> NodeError {
        let failure = tokio::select! {
            biased;
            failure = node.failed() => failure,
            _ = node.core.replica.switch.missed.wait(), if self.releases.has_next() => {
                NodeError::Superseded
            }
            Err(failure) = self.take_over(node, data_dir) => failure,
        };
        let left = match failure {
            NodeError::Superseded => hand_over(node, data_dir).await,
            NodeError::Premature => data_dir::give_back(data_dir, node),
            _ => Ok(()),
        };
        left.map_or_else(NodeError::DataDirectory, |()| failure)
    }

    /// Makes the directory this release's, unless the previous release has to run first.
    async fn take_over(&self, node: &Node, data_dir: &Path) -> Result<Infallible, NodeError> {
        tokio::select! {
            biased;
            () = node.core.replica.switch.until_taken_over() => {}
            () = self.until_previous_is_needed(node) => return Err(NodeError::Premature),
        }
        data_dir::take_over(data_dir, node).map_err(NodeError::DataDirectory)?;
        if self.has_own_snapshot {
            handover_file::remove(data_dir).map_err(NodeError::DataDirectory)?;
            settings::remove(data_dir).map_err(NodeError::DataDirectory)?;
        } else if self.began_earlier {
            // With no earlier entry left, neither a wiped member nor a backup needs an earlier release.
            node.core.replica.until_ready_is(true).await;
            _ = node.core.log.consensus.drop_log().await;
        }
        pending().await
    }

    /// Earlier releases take silence to mean that the members have not changed, and the first takes no
    /// proof of a later era. So this one listens for that proof, and waits for its assurance, on their behalf.
    async fn until_previous_is_needed(&self, node: &Node) {
        let found_on_disk = node.core.log.consensus.synced_in_this_run().start;
        loop {
            let missed = node.listen_for_later_era().await.map(|proof| proof.proposal);
            let is_needed = node.core.replica.switch.was_sent_earlier_rules(found_on_disk)
                || self.seems_earlier && missed.as_ref().is_none_or(|it| it.version < VERSION);
            match missed {
                _ if node.core.log.consensus.awaits_assurance() => sleep(GLANCE).await,
                None if is_needed => return,
                Some(change) if is_needed && cannot_fork(node, &change).await => return,
                _ => sleep(GLANCE).await,
            }
        }
    }
}

/// Whether the previous release would wait for the members of a `change` that this node has missed.
/// It would if the boot gate has heard them already, or once the saved anchor names them.
async fn cannot_fork(node: &Node, change: &Proposal) -> bool {
    let trusted = node.core.peers.trusted();
    let is_anchored =
        trusted.present().serial >= change.serial && node.core.anchor.save(&trusted).await.is_ok();
    is_anchored || node.is_past_gate()
}

/// The state that the previous release has left in `data_dir`, as this release takes it up.
pub(super) fn handover_in(
    data_dir: &Path,
    genesis: &GenesisFile,
) -> Result<Option<Handover>, NodeError> {
    let mut handover = handover_file::load(data_dir)?;
    if let Some(handover) = &mut handover {
        handover.snapshot.market.learn_span_systems(&genesis.market());
    }
    Ok(handover)
}

/// A snapshot that cannot be read is dealt with when the log is opened.
fn has_own_snapshot(data_dir: &Path) -> bool {
    let state = coppice_consensus::read_snapshot(&data_dir.join("log"));
    state.ok().flatten().is_some_and(|state| layout_of(&state) == Some(LAYOUT))
}

async fn hand_over(node: &Node, data_dir: &Path) -> std::io::Result<()> {
    let Some(handover) = node.handover().await? else { return Ok(()) };
    tracing::info!(index = handover.snapshot.index, "handing over to the next release");
    handover_file::save(data_dir, handover)
}
