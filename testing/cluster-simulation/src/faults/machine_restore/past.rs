//! The backups of one restore. Each machine's is from a stage of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_lab::cast::Draws;
use coppice_market::Stage;
use rand::Rng;

use super::limits::Observations;
use crate::host::{Backup, Host};
use crate::world::World;

/// The backups, and who has seen each node since.
pub(super) struct Past<'a> {
    world: &'a World,
    pub(super) backups: BTreeMap<usize, Backup>,
    pub(super) observations: Observations,
    /// The step of a change at which each node was last seen, and how many it has been through.
    steps: BTreeMap<usize, (Step, u32)>,
    /// Without these, every backup is from the start.
    draws: Option<Draws>,
}

/// Whether a node serves, the last change in its market, the stage of that, and the last changes
/// that its anchor has as promoted and as complete.
type Step = (bool, u64, Option<Stage>, [u64; 2]);

fn step_of(host: &Host) -> Option<Step> {
    let (node, anchor) = (host.node()?, host.anchor.saved());
    let (serial, stage) = node
        .inspect(|market, _| (market.membership().latest().serial, market.membership().stage()));
    Some((host.is_sound(), serial, stage, [anchor.latest().serial, anchor.present().serial]))
}

impl<'a> Past<'a> {
    pub(super) fn back_up(world: &'a World, draws: Option<Draws>) -> Self {
        let backups = world.hosts().map(|host| (host.number, host.back_up())).collect();
        Self {
            world,
            backups,
            observations: Observations::default(),
            steps: BTreeMap::new(),
            draws,
        }
    }

    pub(super) async fn wait(&mut self, longest: Duration, is_over: impl Fn() -> bool) {
        let (world, end) = (self.world, self.world.now() + longest);
        let watch = || {
            self.back_up_at_new_steps();
            self.observations.update(world, &self.backups);
            is_over() || world.now() >= end
        };
        world.until(watch).await;
    }

    /// Each step that a node has been through is as likely as any other to be that of its backup.
    fn back_up_at_new_steps(&mut self) {
        let Some(draws) = &mut self.draws else { return };
        for host in self.world.hosts() {
            let (Some(step), last) = (step_of(&host), self.steps.get(&host.number)) else {
                continue;
            };
            if last.is_none_or(|(last, _)| *last != step) {
                let count = last.map_or(1, |(_, count)| count + 1);
                self.steps.insert(host.number, (step, count));
                if draws.random_ratio(1, count) {
                    self.backups.insert(host.number, host.back_up());
                    self.observations.forget(host.number);
                }
            }
        }
    }
}
