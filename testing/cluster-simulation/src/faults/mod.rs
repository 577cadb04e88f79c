//! What goes wrong, a file for each fault.
//!
//! A fault is an async function that runs outside every process. Faults overlap freely, and may
//! stop any number of nodes. The one limit is the promise's own: those that have lost data and are
//! still catching up stay a minority.

macro_rules! faults {
    ($($name:ident),*) => {
        [$((stringify!($name), |strike| $name::inflict(strike).boxed_local())),*]
    };
}

mod ambush;
mod casualty;
mod censor;
mod churn;
mod crash;
mod ethereum;
mod failed_read;
mod failed_sync;
mod full_disk;
mod half_disk;
mod history_store;
mod long_packets;
mod loss;
mod machine_restore;
mod membership;
mod moment;
mod one_way;
mod partition;
mod pause;
mod relocation;
mod restart;
mod rollback;
mod rot;
mod short_disk;
mod skew;
mod slow_disk;
mod slow_hosts;
mod stranded_proof;
mod strike;
pub(crate) mod theft;
mod thin_lines;
mod wipe;
mod worker;

use std::cell::RefCell;
use std::time::Duration;

use coppice_lab::cast::Draws;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use rand::Rng;
use rand::seq::IndexedRandom;

pub(crate) use self::strike::Record;
use self::strike::Strike;
use crate::plot::{CHAOS, Widening, pick};
use crate::world::World;

/// The founders have written their disks by then.
const FIRST_STRIKE: Duration = Duration::from_millis(500);
const LONGEST: Duration = Duration::from_secs(20);

type Fault = for<'a> fn(Strike<'a>) -> LocalBoxFuture<'a, ()>;

/// Those that are listed twice are drawn twice as often.
const FAULTS: [(&str, Fault); 19] = faults![
    crash, crash, full_disk, loss, membership, membership, one_way, partition, partition, pause,
    restart, rollback, rollback, rot, short_disk, skew, slow_disk, wipe, wipe
];

/// Those that a seed with failing disks adds.
const DISK_FAULTS: [(&str, Fault); 3] = faults![failed_read, failed_sync, failed_sync];

/// Those that a wide seed may add.
const WIDE_FAULTS: [(&str, Fault); 4] = faults![casualty, churn, half_disk, relocation];

/// Those that a hostile seed adds.
const HOSTILE_FAULTS: [(&str, Fault); 2] = faults![censor, censor];

/// Those that a seed with restores adds, beside the one restore that it always has.
const RESTORE_FAULTS: [(&str, Fault); 2] = faults![machine_restore, machine_restore];

/// All that a seed with rollbacks has. It changes the members itself, and needs every disk to work.
const ROLLBACK_FAULTS: [(&str, Fault); 10] =
    faults![crash, crash, loss, one_way, partition, pause, restart, rollback, rollback, wipe];

/// The one that a seed with stranded proofs adds.
const STRANDING_FAULTS: [(&str, Fault); 1] = faults![stranded_proof];

/// Those that a seed with history stores adds.
const STORE_FAULTS: [(&str, Fault); 4] = faults![history_store, history_store, history_store, wipe];

/// Those that a seed with narrow paths adds.
const PATH_FAULTS: [(&str, Fault); 3] = faults![long_packets, long_packets, long_packets];

/// Those that a seed with lines that fill adds.
const LINE_FAULTS: [(&str, Fault); 3] = faults![thin_lines, thin_lines, thin_lines];

/// The faults of one run that have yet to end.
pub(crate) struct Faults<'a>(Vec<LocalBoxFuture<'a, ()>>);

impl<'a> Faults<'a> {
    /// A run draws from only a few kinds, so that it can pile up the same ones. Half the faults
    /// come hard on the start or the end of the one before, while the cluster is off balance.
    pub(crate) fn draw(world: &'a World, record: &'a RefCell<Record>) -> Self {
        let seed = world.plot.seed;
        let draws = &mut seed.draws("faults", 0);
        let kinds = draws.random_range(2..=6);
        let mut kinds: Vec<_> = FAULTS.choose_multiple(draws, kinds).collect();
        let Widening { casualties, churn, half_disks, relocations, ambushes } = world.plot.wide;
        let added = WIDE_FAULTS.iter().zip([casualties, churn, half_disks, relocations]);
        kinds.extend(added.filter_map(|(fault, is_added)| is_added.then_some(fault)));
        if ambushes {
            kinds.extend([&WIDE_FAULTS[1]; 2]);
        }
        if world.plot.has_failing_disks() {
            kinds.extend(&DISK_FAULTS);
        }
        if world.plot.is_hostile() {
            kinds.extend(&HOSTILE_FAULTS);
        }
        if world.plot.has_restores() {
            kinds.extend(&RESTORE_FAULTS);
        }
        if world.plot.has_history_stores() {
            kinds.extend(&STORE_FAULTS);
        }
        if world.plot.strands_proofs() {
            kinds.extend(&STRANDING_FAULTS);
        }
        if world.plot.drops_long_packets() {
            kinds.extend(&PATH_FAULTS);
        }
        if world.plot.has_thin_lines() {
            kinds.extend(&LINE_FAULTS);
        }
        if world.plot.has_rollbacks() {
            kinds = ROLLBACK_FAULTS.iter().collect();
        }
        let mut edges = [FIRST_STRIKE; 2];
        // Slow hosts need long enough between faults to show that they get anywhere.
        let has_few = world.plot.has_slow_hosts() || world.plot.has_rollbacks();
        let counts = if has_few { 0..=4 } else { 4..=24 };
        let faults = (0..draws.random_range(counts)).map(|number| {
            let &&(name, inflict) = kinds.choose(draws).expect("there are kinds");
            let longest = pick(draws, [LONGEST / 40, LONGEST / 10, LONGEST / 4, LONGEST]);
            let length = draws.random_range(longest / 20..longest);
            let start = start_after(pick(draws, edges), number == 0, draws).min(CHAOS - length);
            edges = [start, start + length];
            let draws = seed.draws("fault", number as u64);
            let mut strike = Strike { world, record, name, number, length, draws };
            let fault = async move {
                world.sleep(start).await;
                moment::wait(world, CHAOS - length, &mut strike.draws).await;
                inflict(strike).await;
            };
            fault.boxed_local()
        });
        let restore = world.plot.has_restores().then(|| restore_across_changes(world, record));
        let slowness = world.plot.has_slow_hosts().then(|| slow_down(world, record));
        let of_workers = (!world.plot.has_rollbacks()).then(|| worker::draw(world, record));
        let faults = faults.chain(restore).chain(slowness).chain(of_workers.into_iter().flatten());
        Self(faults.chain(trouble_ethereum(world, record)).collect())
    }

    /// Starts and ends whatever is due, and says whether all is over.
    pub(crate) fn run(&mut self) -> bool {
        self.0.retain_mut(|fault| fault.now_or_never().is_none());
        self.0.is_empty()
    }
}

/// It starts early, since the members must change first.
fn restore_across_changes<'a>(
    world: &'a World,
    record: &'a RefCell<Record>,
) -> LocalBoxFuture<'a, ()> {
    let (name, number) = ("restore_across_changes", usize::MAX);
    let mut draws = world.plot.seed.draws(name, 0);
    let fault = async move {
        world.sleep(draws.random_range(CHAOS / 12..CHAOS / 4)).await;
        let strike = Strike { world, record, name, number, length: LONGEST / 2, draws };
        machine_restore::across_changes(strike).await;
    };
    fault.boxed_local()
}

/// It lasts from just after the first election until the faults end.
fn slow_down<'a>(world: &'a World, record: &'a RefCell<Record>) -> LocalBoxFuture<'a, ()> {
    let (name, number, start) = ("slow_hosts", usize::MAX, CHAOS / 12);
    let (length, draws) = (CHAOS - start, world.plot.seed.draws(name, 0));
    let fault = async move {
        world.sleep(start).await;
        slow_hosts::inflict(Strike { world, record, name, number, length, draws }).await;
    };
    fault.boxed_local()
}

/// It goes on beside the other faults, in a run with a bridge.
fn trouble_ethereum<'a>(
    world: &'a World,
    record: &'a RefCell<Record>,
) -> Option<LocalBoxFuture<'a, ()>> {
    let (name, number, length) = ("false_sheet", usize::MAX, Duration::ZERO);
    let strike =
        Strike { world, record, name, number, length, draws: world.plot.seed.draws(name, 0) };
    Some(ethereum::inflict(strike, world.plot.ethereum.as_ref()?).boxed_local())
}

fn start_after(edge: Duration, is_first: bool, draws: &mut Draws) -> Duration {
    if is_first || draws.random() {
        return draws.random_range(FIRST_STRIKE..CHAOS);
    }
    let longest = Duration::from_millis(pick(draws, [50, 400, 3_000]));
    edge + draws.random_range(Duration::ZERO..longest)
}
