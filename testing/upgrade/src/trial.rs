//! What every case works with: a network under load, and the moment of its switch.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use coppice_lab::live::Clock;
use coppice_market::{LeaseTime, Timestamp};
use coppice_proof::{Digest, RollupName, Sequence};
use coppice_protocol::RecentQuery;
use coppice_testbed::S3Server;

use crate::Options;
use crate::case::{Case, Leg};
use crate::features::Features;
use crate::network::Network;
use crate::terminal::wait_for;

/// The digest of each batch's final proof.
pub(crate) type Proofs = BTreeMap<(RollupName, Sequence), Digest>;

/// A network under load, as a case sees it.
pub(crate) struct Trial<'a> {
    pub(crate) options: &'a Options,
    pub(crate) network: Network,
    /// The releases around the next switch, or around the last.
    pub(crate) leg: Leg,
    pub(crate) features: Option<Features>,
    pub(crate) store: Option<S3Server>,
    /// Those that were final before the latest switch, as the release of that time served them.
    pub(crate) old_proofs: Proofs,
    pub(crate) switches: Vec<Switch>,
    /// False if a race among the nodes kept the case from the situation that it is about.
    pub(crate) is_staged: bool,
    /// The clock of the load's observations.
    pub(crate) clock: Clock,
    pub(crate) narrator: Narrator,
}

/// Bounds on the moment at which the rules changed.
pub(crate) struct Switch {
    /// By the load's clock.
    pub(crate) during: Range<Duration>,
    /// The last reading of the lease clock under the old rules.
    pub(crate) before: LeaseTime,
    /// An entry with a later date than this was made under the new rules.
    pub(crate) after: Timestamp,
}

/// Says how far a case has come.
#[derive(Clone, Copy)]
pub(crate) struct Narrator(pub(crate) Case, pub(crate) Instant);

impl Narrator {
    pub(crate) fn say(self, news: &str) {
        eprintln!("upgrade, {:?}, {:3} s: {news}", self.0, self.1.elapsed().as_secs());
    }
}

impl Trial<'_> {
    pub(crate) async fn wait_for_a_slash(&self) -> Result<()> {
        wait_for("the forger's slash", async || {
            let query = RecentQuery { account: None, before: None, limit: 1 };
            Ok(self.network.client.recent_slashes(query).await?.slashes.pop().map(drop))
        })
        .await
    }
}
