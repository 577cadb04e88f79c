//! Whole coordinators and their clients under seeded faults, on a simulated network, clock and disk.
//!
//! The code under test is the code that ships: Raft, the boot gate, vetting, storage and repair,
//! the gRPC service, the SDK and the prover daemon, with real signatures. Only what lies below the
//! coordinator's seams is simulated. (`coppice sim` is the opposite: the real market alone, among
//! modelled coordinators, which is what lets it play 20,000 provers.)
//!
//! A run stays on one thread. On each tick the `faults` act, the `network` delivers, every
//! `process` runs, and the `checks` look inside the nodes. After a minute of that the faults end,
//! and the network must mend itself and finish its work. The lab's history checker then judges what
//! the `clients` saw. The seed decides everything, so a run can be replayed exactly.

mod bridge;
mod chain;
mod checks;
mod clients;
mod faults;
mod history_store;
mod host;
mod log_watch;
mod network;
mod plot;
mod process;
mod rollback;
mod system_clock;
mod worker_host;
mod world;

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use coppice_lab::cast::Seed;
use coppice_lab::history::{Fact, Observation, Step, merge};
use coppice_lab::report::{Judge, Run, Violation};
use coppice_market::BatchChange;
use coppice_proof::Digest;

use crate::bridge::Bridgework;
use crate::checks::{Inspector, Recovery, broke};
use crate::clients::Clients;
use crate::faults::{Faults, Record};
pub use crate::log_watch::Paths;
use crate::plot::{CHAOS, Plot, TIMELINE};
use crate::world::World;

/// What came of one seed.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The promises that were broken.
    pub violations: Vec<Violation>,
    /// How long the run lasted, in simulated time.
    pub length: Duration,
    /// How many faults struck.
    pub faults: usize,
    /// How often each notable thing happened.
    pub paths: Paths,
    /// Covers all that clients saw, and the time and size of each message between coordinators.
    pub digest: Option<Digest>,
}

/// Runs one seed. With `trace` it prints all that is logged, and all that clients see.
pub fn simulate(seed: u64, trace: bool) -> Outcome {
    // Libraries keep state in the thread, which must not pass from one run to the next.
    let thread = std::thread::spawn(move || run_watched(seed, trace));
    thread.join().expect("a run's panics are caught")
}

fn run_watched(seed: u64, trace: bool) -> Outcome {
    system_clock::set(Duration::ZERO);
    log_watch::begin(trace);
    let run = AssertUnwindSafe(|| run(clients::funded(Plot::draw(Seed(seed))), trace));
    let mut outcome = catch_unwind(run).unwrap_or_default();
    if let Some(evidence) = log_watch::panic() {
        outcome.violations = vec![Violation { promise: "no_panic", evidence }];
    }
    Outcome { paths: log_watch::end(), ..outcome }
}

fn run(plot: Plot, trace: bool) -> Outcome {
    let (world, record) = (World::new(plot), RefCell::default());
    let mut clients = Clients::start(&world.plot, &world.network);
    if world.plot.has_rollbacks() {
        return rollback::run(&world, &mut clients, &record);
    }
    let mut inspector = Inspector::default();
    let played = play(&world, &mut clients, &record, &mut inspector);
    let (length, traffic) = (world.now(), world.network.trace());
    let Record { faults, observations } = record.into_inner();
    let amnesties = std::mem::take(&mut inspector.amnesties.observations);
    let history: Vec<_> = merge([observations, amnesties, clients.into_history()]).collect();
    let digest = Some(Digest::of_value("run", &(traffic.as_bytes(), &history)));
    history.iter().for_each(|observation| note(observation, trace));

    let (mut scenario, rules) = (world.plot.stage.scenario.clone(), &world.plot.genesis.rules);
    let outcome = Outcome { length, faults: faults.len(), digest, ..Outcome::default() };
    if let Err(violation) = played.and_then(|()| inspector.judge(&world, &history)) {
        // A history that breaks off has more loose ends than it has lessons.
        let evidence = format!("at {length:.3?}, {}", violation.evidence);
        let violations =
            inspector.early_gate.into_iter().chain([Violation { evidence, ..violation }]);
        return Outcome { violations: violations.collect(), ..outcome };
    }
    scenario.faults = faults;
    let mut judge =
        Judge::new(Run { scenario, rules: rules.clone(), timeline: TIMELINE, burn: false });
    history.into_iter().for_each(|observation| judge.observe(observation));
    let violations = inspector.early_gate.into_iter().chain(judge.finish().violations);
    Outcome { violations: violations.collect(), ..outcome }
}

fn play(
    world: &World,
    clients: &mut Clients,
    record: &RefCell<Record>,
    inspector: &mut Inspector,
) -> Result<(), Violation> {
    let (mut faults, mut bridge) = (Faults::draw(world, record), Bridgework::new(&world.plot));
    let (mut recovery, mut clients_have_finished) = (None, false);
    while log_watch::panic().is_none() {
        let now = world.now();
        system_clock::set(now);
        let is_healed = faults.run() && now >= CHAOS;
        world.run().map_err(broke("keeps_running"))?;
        if !clients_have_finished && let Some(result) = clients.run(now, world.plot.tick) {
            result.map_err(broke("sound_answers"))?;
            clients_have_finished = true;
        }
        bridge.run(world)?;
        inspector.inspect(world)?;
        if is_healed {
            let recovery = recovery.get_or_insert(Recovery::starting_at(now));
            if recovery.inspect(world, clients_have_finished).map_err(broke("progress"))? {
                break;
            }
        }
    }
    Ok(())
}

/// Counts what the market did, as the logs count what the nodes did.
fn note(Observation { at, fact }: &Observation, trace: bool) {
    if trace {
        println!("{:8.3} observed {fact:?}", at.as_secs_f64());
    }
    let path = match fact {
        Fact::Lease { step: Step::Ended(outcome), .. } => {
            format!("lease {}", format!("{outcome:?}").split(' ').next().unwrap_or_default())
        }
        Fact::Lease { step: Step::DeliveringAhead { valid }, .. } => {
            format!("{} sent on a notice", if *valid { "proof" } else { "forgery" })
        }
        Fact::Submitted(submitted) => match &submitted.answer {
            Ok(_) => "batch accepted".into(),
            Err(code) => format!("batch refused: {code}"),
        },
        Fact::Event { reader: 0, event } if event.change == BatchChange::Late => {
            "batch late".into()
        }
        Fact::Abandoned { answer, .. } if answer.is_ok() => "batches abandoned".into(),
        Fact::Probed { .. } => "payment made".into(),
        _ => return,
    };
    log_watch::count(format!("market: {}", path.to_lowercase()));
}
