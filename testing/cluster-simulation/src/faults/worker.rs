//! Remote workers fail, leave and join, beside the faults of the coordinators.
//!
//! A coordinator that has lost a worker counts as failed until it has repaired, and the failed
//! coordinators stay a minority. To drain or add a worker is no failure.

use std::cell::RefCell;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::strike::DISTURBANCE;
use super::{FIRST_STRIKE, LONGEST, Record, Strike};
use crate::plot::{CHAOS, pick};
use crate::world::World;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    PowerCut,
    Pause,
    Wipe,
    HungDisk,
    Drain,
    Addition,
    /// The worker starts again with an empty cache, and drains while its reads fail.
    UnreadableDrain,
    /// Its coordinator is killed as it begins to drain.
    RestartedDrain,
}

/// Those that are listed twice are drawn twice as often.
const KINDS: [(&str, Kind); 8] = [
    ("worker_power_cut", Kind::PowerCut),
    ("worker_pause", Kind::Pause),
    ("worker_wipe", Kind::Wipe),
    ("worker_wipe", Kind::Wipe),
    ("worker_hung_disk", Kind::HungDisk),
    ("worker_drain", Kind::Drain),
    ("worker_drain", Kind::Drain),
    ("worker_addition", Kind::Addition),
];

/// Those of which the seeds with troubled drains draw half their faults.
const DRAINS: [(&str, Kind); 4] = [
    ("worker_unreadable_drain", Kind::UnreadableDrain),
    ("worker_unreadable_drain", Kind::UnreadableDrain),
    ("worker_restarted_drain", Kind::RestartedDrain),
    ("worker_addition", Kind::Addition),
];

/// The faults of one run's workers, if the run has workers.
pub(super) fn draw<'a>(
    world: &'a World,
    record: &'a RefCell<Record>,
) -> impl Iterator<Item = LocalBoxFuture<'a, ()>> {
    let seed = world.plot.seed;
    let count =
        world.plot.has_workers().then(|| seed.draws("worker faults", 0).random_range(6..=18));
    (0..count.unwrap_or(0)).map(move |number| {
        let mut draws = seed.draws("worker fault", number as u64);
        let is_drain = world.plot.has_troubled_drains() && number % 2 == 0;
        let (name, kind) =
            if is_drain { pick(&mut draws, DRAINS) } else { pick(&mut draws, KINDS) };
        let longest = pick(&mut draws, [LONGEST / 20, LONGEST / 4, LONGEST]);
        let longest = if kind == Kind::UnreadableDrain { LONGEST } else { longest };
        let length = draws.random_range(longest / 4..longest);
        let start = draws.random_range(FIRST_STRIKE..CHAOS - length);
        let fault = async move {
            world.sleep(start).await;
            inflict(Strike { world, record, name, number, length, draws }, kind).await;
        };
        fault.boxed_local()
    })
}

/// Waits for a victim. Half the failures wait for a victim that is in the middle of a write.
async fn inflict(mut strike: Strike<'_>, kind: Kind) {
    let (world, mid_write) = (strike.world, strike.draws.random());
    let (node, seat) = loop {
        match victim(&mut strike, kind, mid_write) {
            _ if world.now() + strike.length > CHAOS => return,
            Some(victim) => break victim,
            None => world.sleep(world.plot.tick).await,
        }
    };
    {
        let (worker, end) = (&mut world.host(node).workers[seat], world.now() + strike.length);
        match kind {
            Kind::PowerCut | Kind::UnreadableDrain => worker.cut_power(),
            Kind::Wipe => worker.wipe(),
            _ => {}
        }
        match kind {
            Kind::PowerCut | Kind::Wipe | Kind::Pause => worker.stop_until(end),
            Kind::HungDisk => worker.hang_until(end),
            Kind::Drain | Kind::RestartedDrain => worker.drain(),
            Kind::UnreadableDrain => worker.drain_unreadable_until(end),
            Kind::Addition => worker.is_vacant = false,
        }
    }
    if kind == Kind::RestartedDrain {
        world.host(node).kill();
    }
    tracing::info!(node, seat, "a worker is struck");
    strike.last(DISTURBANCE, &[node]).await;
}

/// A node, and the seat of one of its workers.
fn victim(strike: &mut Strike<'_>, kind: Kind, mid_write: bool) -> Option<(usize, usize)> {
    let is_failure = !matches!(kind, Kind::Drain | Kind::RestartedDrain | Kind::Addition);
    let world = strike.world;
    let mut nodes = Vec::from_iter(world.hosts().map(|host| host.number));
    nodes.retain(|node| !is_failure || world.can_spare(*node));
    let seats_of = |node| {
        let seats = world.host(node).workers.len();
        (0..seats).map(move |seat| (node, seat))
    };
    let suits = |&(node, seat): &(usize, usize)| {
        let worker = &world.host(node).workers[seat];
        worker.is_vacant == (kind == Kind::Addition)
            && (!(is_failure && mid_write) || worker.disk.with(|disk| disk.has_unsynced_blobs()))
    };
    nodes.into_iter().flat_map(seats_of).filter(suits).choose(&mut strike.draws)
}
