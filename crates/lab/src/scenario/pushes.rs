//! The `[pushes]` table: how long blobs wait between workers on separate machines.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The `[pushes]` table. Only the simulator reads it, since a drill's pushes are real.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PushCosts {
    /// What a push waits for each megabyte that is ahead of it on its connection, between idle workers.
    #[serde(with = "humantime_serde")]
    pub per_megabyte: Duration,
    /// The same for each megabyte of the inputs with which a prover starts.
    #[serde(with = "humantime_serde")]
    pub per_fetched_megabyte: Duration,
    /// Both double when the network moves so many Mbit/s for each worker, and treble at twice as many.
    pub doubling_mbit: u32,
    /// On average, what a connection is given in this time is ahead of a push.
    #[serde(with = "humantime_serde")]
    pub backlog: Duration,
}
