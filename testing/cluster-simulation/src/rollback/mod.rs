//! A run in which every disk is lost, once or twice, and the [`operators`] follow the runbook.
//!
//! Such a run has several histories, so the usual checks do not fit it, and it has [`checks`] of its own.
//! The usual clients fill the first history with batches and leases, and stop when it is lost.

mod checks;
mod ending;
mod operators;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use anyhow::anyhow;
use coppice_lab::report::Violation;
use coppice_proof::Digest;
use coppice_telemetry::Monitored;
use futures::FutureExt;

use self::checks::Books;
use self::ending::Ending;
use crate::bridge::Bridgework;
use crate::checks::broke;
use crate::clients::Clients;
use crate::faults::{Faults, Record};
use crate::plot::CHAOS;
use crate::world::World;
use crate::{Outcome, log_watch, system_clock};

/// For every member to be whole, after the last fault and the operators' last step. A node that lacks an
/// open batch's blob writes it off only after a minute.
const TO_MEND: Duration = Duration::from_secs(100);

pub(crate) fn run(world: &World, clients: &mut Clients, record: &RefCell<Record>) -> Outcome {
    let played = play(world, clients, record);
    let length = world.now();
    let dated =
        |it: Violation| Violation { evidence: format!("at {length:.3?}, {}", it.evidence), ..it };
    Outcome {
        violations: played.err().map(dated).into_iter().collect(),
        length,
        faults: record.borrow().faults.len(),
        digest: Some(Digest::of(world.network.trace().as_bytes())),
        ..Outcome::default()
    }
}

fn play(world: &World, clients: &mut Clients, record: &RefCell<Record>) -> Result<(), Violation> {
    let (books, last_step) = (RefCell::new(Books::new(world)), Cell::default());
    let mut faults = Faults::draw(world, record);
    let mut operators = operators::work(world, &books, &last_step).boxed_local().fuse();
    let (mut bridge, mut ending) = (Bridgework::new(&world.plot), Ending::default());
    let mut have_finished = false;
    while log_watch::panic().is_none() {
        let now = world.now();
        system_clock::set(now);
        let is_healed = faults.run() && now >= CHAOS;
        have_finished |= (&mut operators).now_or_never().is_some();
        world.run().map_err(broke("keeps_running"))?;
        let books = &mut *books.borrow_mut();
        if books.generation() == 0 {
            clients.run(now, world.plot.tick);
        }
        books.inspect(world)?;
        bridge.run(world)?;
        if ending.inspect(world, books).map_err(broke("no_service_behind_the_bridge"))? {
            break;
        }
        let trouble = books.trouble(world).or((!have_finished).then(|| "no rollback ends".into()));
        match trouble {
            None if is_healed && books.close(world)? => break,
            trouble if now > CHAOS.max(last_step.get()) + TO_MEND => {
                for host in world.hosts() {
                    let status = host.node().map(|it| (it.status(), it.readiness()));
                    tracing::info!(host.number, ?status, "at the end");
                }
                let trouble = trouble.unwrap_or("no payment or read is answered".into());
                return Err(broke("progress")(anyhow!(trouble)));
            }
            Some(_) => books.reopen(),
            None => {}
        }
    }
    Ok(())
}
