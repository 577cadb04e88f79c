//! No honest prover that can reach the coordinators is slashed, whatever happens to them and to
//! their workers.
//!
//! After an outage of the market, the SDK's own timeouts may add up to more than the shortened
//! `slash_delay` of most runs. So only the default one has to outlast an outage too.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_lab::history::{Fact, Observation};
use coppice_market::Rules;

use crate::faults::Isolation;
use crate::host::Host;
use crate::network::Place;
use crate::plot::Plot;
use crate::world::World;

/// The group in `cast.toml` that has no vices, and never leaves.
const HONEST: &str = "honest";
/// A multiple of every tick.
const GLANCE: Duration = Duration::from_millis(500);

/// The times for which no majority was in service.
#[derive(Default)]
pub(crate) struct Outages(Vec<Range<Duration>>);

impl Outages {
    pub(crate) fn inspect(&mut self, world: &World) {
        let now = world.now();
        if !now.as_millis().is_multiple_of(GLANCE.as_millis()) {
            return;
        }
        let is_ready =
            |host: &Host| host.is_sound() && host.node().is_some_and(|it| it.status().ready);
        let ready = world.hosts().filter(|host| is_ready(host));
        let ready = Vec::from_iter(ready.map(|host| world.plot.address(host.number)));
        if !world.quorum().is_met(|member| ready.contains(&member)) {
            self.0.push(now..now);
        }
    }
}

pub(crate) fn inspect(
    plot: &Plot,
    history: &[Observation],
    cuts: &[Isolation],
    outages: &Outages,
) -> Result<()> {
    let has_short_margin = plot.genesis.rules.slash_delay < Rules::default().slash_delay;
    let honest = plot.stage.cast.provers.iter().filter(|prover| prover.group.name == HONEST);
    let sites = honest.map(|it| (plot.stage.prover_address(it), Place::site(it.number as usize)));
    let (sites, mut offered_at) = (BTreeMap::from_iter(sites), BTreeMap::new());
    for Observation { at, fact } in history {
        match fact {
            Fact::Lease { lease, .. } => _ = offered_at.entry(*lease).or_insert(*at),
            Fact::Slash(slash) => {
                let Some(site) = sites.get(&slash.prover) else { continue };
                let from = offered_at.get(&slash.lease).unwrap_or(at);
                let cuts = cuts.iter().filter(|cut| cut.place == *site).map(|cut| &cut.during);
                let mut excuses = cuts.chain(outages.0.iter().filter(|_| has_short_margin));
                let is_excused = excuses.any(|during| during.start <= *at && *from <= during.end);
                let (lease, prover) = (slash.lease, slash.prover);
                ensure!(is_excused, "{prover} was slashed for {lease}, at {at:.3?}");
            }
            _ => {}
        }
    }
    Ok(())
}
