//! What every case works with: a network under load, and the moment of its switch.

use std::time::Instant;

use coppice_lab::live::Clock;
use coppice_testbed::S3Server;

use crate::Options;
use crate::case::Case;
use crate::features::Features;
use crate::network::Network;
use crate::verdict::{Past, Switch};

/// A network under load, as a case sees it.
pub(crate) struct Trial<'a> {
    pub(crate) options: &'a Options,
    pub(crate) network: Network,
    pub(crate) features: Option<Features>,
    pub(crate) store: Option<S3Server>,
    /// What the earlier releases have served.
    pub(crate) pasts: Vec<Past>,
    pub(crate) switch: Option<Switch>,
    /// False if a race among the nodes kept the case from the situation that it is about.
    pub(crate) is_staged: bool,
    /// The clock of the load's observations.
    pub(crate) clock: Clock,
    pub(crate) narrator: Narrator,
}

/// Says how far a case has come.
#[derive(Clone, Copy)]
pub(crate) struct Narrator(pub(crate) Case, pub(crate) Instant);

impl Narrator {
    pub(crate) fn say(self, news: &str) {
        eprintln!("upgrade, {:?}, {:3} s: {news}", self.0, self.1.elapsed().as_secs());
    }
}
