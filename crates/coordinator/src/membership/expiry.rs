//! Old disks expire: with no running majority, a node starts by itself only if it has served within the last
//! hour, and its files are no copies.
//!
//! A restored network is, byte for byte, one that lost its power at the moment of the backup. Only a clock or a
//! person can tell them apart. So a disk is dated by the node's own last reading in it, which every release logs
//! several times a second, and which no start can renew without a majority. A watermark does not help,
//! since it is restored with a machine's memory.

use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::{Doubt, Gate};
use coppice_market::{Span, Timestamp};
use coppice_protocol::log::Record;
use tokio::time::{Instant, sleep};

use super::{POLL_INTERVAL, Reconfigurer};
use crate::machine::Stamp;
use crate::peers::Assurance;
use crate::upgrade::Releases;

/// How long a disk, or an operator's word, is believed.
const LIFETIME: Span = Span::seconds(3_600);
/// How far a sound clock may be stepped back across a restart.
const CLOCK_STEP: Span = Span::seconds(10);

impl Reconfigurer {
    /// Tells the boot gate what speaks for this node's disk, until the gate is open.
    pub(super) async fn judge_disk(self: Arc<Self>) {
        let (started, served_at) = (Instant::now(), self.last_reading().await);
        while !self.is_past_gate() {
            let stamp = self.anchor.read_stamp().await;
            *self.peers.assurance.write() = self.judge(stamp, served_at, started.elapsed().into());
            sleep(POLL_INTERVAL).await;
        }
    }

    fn judge(&self, stamp: Stamp, served_at: Option<Timestamp>, waited: Span) -> Assurance {
        let now = self.replica.wall_time();
        // A founder has its operator's word until it first serves, however long the other founders take.
        // Any other word is for the files that were there when it was given.
        let holds = |word| served_at.is_none() || check_age(word, now).is_ok() && !stamp.is_copy;
        if stamp.is_intact && stamp.word.is_some_and(holds) {
            return Assurance::Word;
        }
        let Some(dated) = served_at.or(stamp.word) else {
            return Assurance::Lacking(Doubt::Expired);
        };
        // A clock that has gone back catches up with any disk in time, so it is judged as of this start.
        if served_at.is_some_and(|it| it + waited > now + CLOCK_STEP) {
            return Assurance::Lacking(Doubt::ClockWentBack);
        }
        match check_age(dated, now) {
            Err(doubt) => Assurance::Lacking(doubt),
            // The previous release served in this process until a moment ago.
            Ok(()) if Releases::follows_previous() => Assurance::Stamp,
            Ok(()) if stamp.is_copy => Assurance::Lacking(Doubt::Copy),
            Ok(()) if stamp.is_intact && !stamp.is_on_unknown_volume => Assurance::Stamp,
            Ok(()) => Assurance::Youth { small_era: self.shapes.small_era() },
        }
    }

    /// What this node's clock said in its last reading on this disk. A log that cannot be read gives no later one
    /// than the snapshot.
    async fn last_reading(&self) -> Option<Timestamp> {
        let (own, network) = (self.replica.own, self.identity.network);
        let applied = self.replica.market().coordinator(own).filter(|it| it.boot.is_some());
        let logged = self.log.consensus.find_last(|record| {
            Record::reading(record, network).filter(|&(coordinator, _)| coordinator == own)
        });
        logged.await.ok().flatten().map(|(_, time)| time).or(applied.map(|it| it.time))
    }

    /// A node that has been cut off or paused is as far behind as one that was down, and could make a majority with a
    /// machine that is restored with its memory. So it, too, needs an assurance after an hour.
    pub(super) async fn expire_without_a_leader(self: Arc<Self>) {
        let (status, mut led_at) = (self.log.status(), Instant::now());
        // The status is stale after a pause, so the time is looked at first.
        while led_at.elapsed() <= Duration::from(LIFETIME) || status.borrow().voters.len() == 1 {
            let takes_part = matches!(status.borrow().gate, Gate::CatchingUp(_) | Gate::Open);
            if !takes_part || status.borrow().leader.is_some() {
                led_at = Instant::now();
            }
            sleep(POLL_INTERVAL).await;
        }
        _ = self.has_expired.set(());
    }
}

fn check_age(dated: Timestamp, now: Timestamp) -> Result<(), Doubt> {
    match dated {
        _ if dated > now + CLOCK_STEP => Err(Doubt::ClockWentBack),
        _ if dated + LIFETIME < now => Err(Doubt::Expired),
        _ => Ok(()),
    }
}
