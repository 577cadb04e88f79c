//! Those who run the coordinators: they take backups, lose every disk, and follow the runbook.
//!
//! The backups are of different ages, and a change of members may come between or after them. Each
//! member is then restored whole, or gets only its data, or has nothing left, or stays down with the
//! history that is lost. Afterwards one of them is restored from that history too.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coppice_lab::cast::Draws;
use coppice_protocol::Generation;
use coppice_testbed::sign_rollback;
use futures::FutureExt;
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::checks::{Books, Holdings};
use crate::checks::complaint;
use crate::clients::administrator::Change;
use crate::host::{Backup, Disks, Duty, Memory};
use crate::plot::{TIMELINE, pick};
use crate::world::World;

/// How long an operator looks on before it runs the command again.
const PATIENCE: Duration = Duration::from_secs(8);

type Backups = BTreeMap<usize, (Backup, Holdings)>;

struct Operators<'a> {
    world: &'a World,
    books: &'a RefCell<Books>,
    last_step: &'a Cell<Duration>,
    draws: Draws,
}

/// Notes in `last_step` when they last gave the nodes something to recover from.
pub(super) async fn work(world: &World, books: &RefCell<Books>, last_step: &Cell<Duration>) {
    let mut operators =
        Operators { world, books, last_step, draws: world.plot.seed.draws("operators", 0) };
    let mut backups = Backups::new();
    for _ in 0..pick(&mut operators.draws, [1, 1, 2]) {
        if backups.is_empty() || operators.draws.random() {
            backups = operators.back_up().await;
        }
        if operators.draws.random() {
            operators.change_members().await;
        }
        operators.wait(Duration::from_secs(8)).await;
        let lost: BTreeMap<_, _> = world.hosts().map(|it| (it.number, it.back_up())).collect();
        let (generation, absent) = operators.roll_back(&backups);
        operators.see_through(&generation, &absent).await;
        for &node in &absent {
            operators.wait(Duration::from_secs(6)).await;
            world.host(node).ail(|it| it.outages -= 1);
        }
        operators.see_through(&generation, &[]).await;
        world.is_rolling_back.set(false);
        operators.restore_one(lost);
        operators.see_through(&generation, &[]).await;
    }
}

impl Operators<'_> {
    async fn wait(&mut self, longest: Duration) {
        self.world.sleep(self.draws.random_range(Duration::ZERO..longest)).await;
    }

    fn members(&self) -> BTreeSet<usize> {
        self.world.member_sets().remove(0)
    }

    /// Each machine's is from a moment of its own, when all are whole. The members may change in between.
    async fn back_up(&mut self) -> Backups {
        let (world, mut backups) = (self.world, Backups::new());
        let mut nodes = Vec::from_iter(self.members());
        nodes.shuffle(&mut self.draws);
        let changes_at = self.draws.random_range(0..4 * nodes.len());
        for (place, node) in nodes.into_iter().enumerate() {
            if place == changes_at {
                self.change_members().await;
            }
            self.wait(Duration::from_secs(2)).await;
            world.until(|| world.hosts().all(|it| complaint(&it).is_none())).await;
            let host = world.host(node);
            if host.duty == Duty::Retired {
                continue;
            }
            backups.insert(node, (host.back_up(), self.books.borrow().holdings_of(&host)));
        }
        backups
    }

    /// Adds a spare, or puts it in the place of a member other than the first, whom clients can then always find.
    async fn change_members(&mut self) {
        let (world, mut members) = (self.world, self.members());
        let is_ripe = || world.hosts().all(|it| it.is_reliable() && complaint(&it).is_none());
        world.until(is_ripe).await;
        let leaver = members.iter().skip(1).copied().choose(&mut self.draws);
        members.extend(world.spare());
        if members.len() > 3 && self.draws.random() {
            members.retain(|it| Some(*it) != leaver);
        }
        if world.may_change_to(&members) {
            tracing::info!("the members change before a rollback");
            self.last_step.set(world.now());
            world.change_members(Change { members, has_false_start: false });
            world.until(|| !world.is_changing_members() && is_ripe()).await;
        }
    }

    /// Stops and restores the members of the newest backup, and has them sign. Gives those that stay down.
    fn roll_back(&mut self, backups: &Backups) -> (Generation, Vec<usize>) {
        let world = self.world;
        world.is_rolling_back.set(true);
        let eras = backups.values().map(|(backup, _)| backup.anchor.present());
        let era = eras.max_by_key(|it| it.serial).expect("there are backups").clone();
        let everyone = 0..world.plot.keys.len();
        let mut members =
            Vec::from_iter(everyone.clone().filter(|it| era.includes(world.plot.address(*it))));
        members.shuffle(&mut self.draws);
        // One backup of that era is sure to be restored.
        members.sort_by_key(|it| backups.get(it).is_none_or(|it| *it.0.anchor.present() != era));
        let absent =
            members.split_off(self.draws.random_range(members.len() / 2 + 1..=members.len()));

        let mut restored = Vec::new();
        for (place, &node) in members.iter().enumerate() {
            let mut host = world.host(node);
            match backups.get(&node).filter(|_| place == 0 || self.draws.random_ratio(2, 3)) {
                None => host.swap_disks(Disks::default()),
                Some((backup, holdings)) => {
                    // An anchor that is kept may be of a branch that lacks the backup's era.
                    match self.draws.random()
                        && host.anchor.saved().covers(&backup.anchor.membership())
                    {
                        true => host.swap_disks(backup.data()),
                        false => host.restore(backup.copy(), false),
                    }
                    restored.push(holdings);
                }
            }
        }
        let machines = Vec::from_iter(members.iter().map(|it| world.host(*it).signatory()));
        let now = TIMELINE.timestamp(world.now()).0 / 1_000;
        let generation =
            sign_rollback(&world.plot.genesis, &machines, now).expect("a majority signs");
        assert_eq!(*generation.members(), era, "the backup's era was not found in its data");
        tracing::info!(?members, ?absent, backup = ?generation.backup(), "the members roll back");

        for node in everyone {
            let mut host = world.host(node);
            if members.contains(&node) {
                host.install(generation.clone(), world.now());
                // The nodes start apart, so the newest backup may come last.
                host.restarts_at = world.now() + self.draws.random_range(Duration::ZERO..PATIENCE);
            } else if absent.contains(&node) {
                host.kill();
                host.ail(|it| it.outages += 1);
                host.memory = Memory::Lost;
            } else if host.duty == Duty::Enlisted {
                host.cut_power();
            }
            if host.duty != Duty::Spare {
                let is_member = era.includes(world.plot.address(node));
                host.duty = if is_member { Duty::Enlisted } else { Duty::Retired };
            }
        }
        world.begin_again(members.iter().chain(&absent).copied().collect());
        self.books.borrow_mut().begin(world, generation.serial(), inherit(&restored));
        (generation, absent)
    }

    /// Waits until every member is whole. If some are `absent` the rest need only serve, since those may
    /// have proofs that they lack. A node that has rebooted or lost its word before
    /// the rollback is complete gets the command again, and so does one that cannot trust the file unasked.
    async fn see_through(&self, generation: &Generation, absent: &[usize]) {
        let world = self.world;
        self.last_step.set(world.now());
        let present = || world.hosts().filter(|it| !absent.contains(&it.number));
        let is_done = || {
            present().all(|it| {
                let is_whole = it.anchor.saved().present().serial >= generation.serial()
                    && it.memory == Memory::Whole;
                it.generation() == generation.serial()
                    && if absent.is_empty() { is_whole } else { it.memory != Memory::Lost }
            })
        };
        while !is_done() {
            let end = world.now() + PATIENCE;
            world.until(|| is_done() || world.now() >= end).await;
            let is_starting =
                present().all(|it| it.anchor.saved().latest().serial < generation.serial());
            let sender = generation.backup().holder;
            for mut host in present().filter(|it| it.node().is_some_and(|it| !it.is_past_gate())) {
                let (own, anchor) = (world.plot.address(host.number), host.anchor.clone());
                let has_word = anchor.awaits_entry()
                    && anchor.read_stamp().now_or_never().is_some_and(|it| it.is_intact);
                if host.generation() != generation.serial() {
                    if !generation.binds(own, &anchor.saved(), sender) {
                        tracing::info!("an operator brings a member into the generation");
                        host.follow(generation.clone());
                    }
                } else if is_starting && !has_word {
                    tracing::info!("an operator installs the rollback again");
                    host.install(generation.clone(), world.now());
                }
            }
        }
    }

    /// One member gets its data back from the history that was `lost`, and perhaps its whole machine.
    fn restore_one(&mut self, mut lost: BTreeMap<usize, Backup>) {
        let world = self.world;
        let nodes =
            self.members().into_iter().filter(|it| lost.contains_key(it) && world.can_spare(*it));
        let Some(node) = nodes.choose(&mut self.draws) else { return };
        tracing::info!("a member is restored from the lost history");
        let backup = lost.remove(&node).expect("it has one");
        match self.draws.random() {
            true => world.host(node).swap_disks(backup.data()),
            false => world.host(node).restore(backup, self.draws.random()),
        }
    }
}

/// The newest of the `restored` backups holds all that any is sure to, and no more than some may.
fn inherit(restored: &[&Holdings]) -> Holdings {
    let mut inherited = Holdings::new();
    for (payer, range) in restored.iter().copied().flatten() {
        let known = inherited.entry(*payer).or_insert(0..=0);
        *known = *known.start().max(range.start())..=*known.end().max(range.end());
    }
    inherited
}
