//! Small networks change their members, and some nodes start again at one step of the change.
//!
//! Each test tries every step, with everybody rebooted. `EVERY_INTERRUPTION=1` also tries every
//! set of nodes, other slow disks, restarts of processes, a dead member and a laggard. That takes hours.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::LogIndex;
use coppice_coordinator::machine::MemoryAnchors;
use coppice_market::Membership;
use coppice_market::Stage::Joint;
use coppice_protocol::Anchor;
use futures::FutureExt;
use itertools::{Itertools, iproduct};
use rayon::prelude::*;
use tokio::time::{Instant, sleep};

use crate::network::Manner;
use crate::stage::Stage;

const SLOW_SYNC: Duration = Duration::from_millis(40);
const TO_MEND: Duration = Duration::from_secs(30);

/// Whose disks lack the latest entry when the fault strikes.
#[derive(Clone, Copy, Debug)]
enum Slow {
    Founders,
    Leader,
    AllButLeader,
}

/// Nodes are numbered from the leader, and newcomers come after the founders.
#[derive(Clone, Debug)]
struct Case {
    founders: usize,
    members: &'static [usize],
    slow: Slow,
    victims: Vec<usize>,
    is_reboot: bool,
    /// A founder that dies with the fault, for good. The network then allows for no old disk.
    casualty: Option<usize>,
    /// A follower that is cut off from before the change until the fault.
    laggard: Option<usize>,
    /// No anchor has been saved with the promotion when the fault strikes.
    has_slow_anchors: bool,
}

impl Case {
    /// Strikes as soon as any node has taken this `step`. Says whether the change has so many.
    async fn play(&self, step: u8) -> bool {
        let mut stage = Stage::released_allowing_for(self.casualty.map(|_| 0), self.founders).await;
        let (leader, size) = (stage.leader(), self.founders);
        let place = |node: &usize| if *node < size { (node + leader) % size } else { *node };
        let mut members = self.members.iter().map(place).collect_vec();
        for &newcomer in self.members.iter().filter(|node| **node >= size) {
            stage.start(newcomer).await;
        }
        let laggard = self.laggard.as_ref().map(place);
        laggard.inspect(|it| stage.behave(*it, Manner::CutOff));
        let is_present = |node: &usize| Some(*node) != laggard;
        let signers = (0..size).filter(is_present).take(size / 2 + 1).collect_vec();
        stage.agree_by(&signers, &members).await;
        for (node, disk) in stage.log_disks.iter().enumerate() {
            if self.slow.holds_up(node == leader, node < size) {
                disk.set_sync_time(SLOW_SYNC);
            }
        }
        let present = members.iter().copied().filter(is_present).collect_vec();
        for _ in 0..step {
            let before = stage.progress();
            while stage.progress() == before {
                if stage.is_served_by(&present) {
                    return false;
                }
                sleep(Duration::from_millis(2)).await;
            }
        }

        let victims = self.victims.iter().map(place).collect_vec();
        laggard.inspect(|it| stage.behave(*it, Manner::Sound));
        if let Some(casualty) = self.casualty.as_ref().map(place) {
            stage.behave(casualty, Manner::CutOff);
            members.retain(|member| *member != casualty);
        }
        let founders = Anchor::of_founders(stage.nodes[0].genesis());
        for anchor in stage.anchors.iter_mut().filter(|_| self.has_slow_anchors) {
            if anchor.saved().present().serial == 0 {
                *anchor = Arc::new(MemoryAnchors::new(founders.clone()));
            }
        }
        // No machine is restored, so after a reboot the operators of a small era give their word.
        let is_small = self.founders.min(self.members.len()) <= Membership::SMALL_ERA;
        for &victim in victims.iter().filter(|_| self.is_reboot && is_small) {
            stage.give_word(&[victim]);
        }
        match self.is_reboot {
            true => stage.cut_power(&victims).await,
            false => stage.restart_processes(&victims).await,
        }
        stage.until_served_by(&members).await;
        true
    }

    /// Gives the steps at which the network does not recover.
    fn failures(&self) -> Vec<u8> {
        let mut failures = Vec::new();
        for step in 0..30 {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            runtime.rng_seed(tokio::runtime::RngSeed::from_bytes(b"coppice"));
            let runtime = runtime.enable_time().start_paused(true).build().unwrap();
            match catch_unwind(AssertUnwindSafe(|| runtime.block_on(self.play(step)))) {
                Ok(true) => {}
                Ok(false) => return failures,
                Err(_) => {
                    println!("{self:?} failed at step {step}");
                    failures.push(step);
                }
            }
        }
        panic!("{self:?} never ends");
    }
}

impl Slow {
    fn holds_up(self, is_leader: bool, is_founder: bool) -> bool {
        match self {
            Slow::Founders => is_founder,
            Slow::Leader => is_leader,
            Slow::AllButLeader => !is_leader,
        }
    }
}

impl Stage {
    /// The last membership on any disk, how far any market is, and whether any anchor is renewed.
    fn progress(&self) -> (Option<LogIndex>, Option<(usize, bool)>, bool) {
        let markets = self.nodes.iter().map(|node| {
            node.inspect(|it, _| {
                (it.membership().eras.len(), it.membership().stage() == Some(Joint))
            })
        });
        let logged = self.log_disks.iter().filter_map(|disk| disk.synced_membership()).max();
        (logged, markets.max(), self.nodes.iter().any(|node| node.status().anchor > 0))
    }

    fn is_served_by(&self, members: &[usize]) -> bool {
        members.iter().map(|node| self.nodes[*node].status()).all(|it| it.ready && it.anchor == 1)
    }

    /// Meanwhile a node that stops is gone.
    async fn until_served_by(&self, members: &[usize]) {
        let start = Instant::now();
        while !self.is_served_by(members) {
            let statuses = || self.nodes.iter().map(|node| node.status()).collect_vec();
            assert!(start.elapsed() < TO_MEND, "the network hangs: {:?}", statuses());
            let has_stopped = |node: &usize| self.nodes[*node].failed().now_or_never().is_some();
            (0..self.nodes.len())
                .filter(has_stopped)
                .for_each(|it| self.behave(it, Manner::CutOff));
            sleep(Duration::from_millis(50)).await;
        }
        for &member in members {
            self.nodes[member].reads.market().await.unwrap();
        }
    }
}

/// Everybody reboots.
fn cold_start(founders: usize, members: &'static [usize]) -> Case {
    let slow = Slow::Founders;
    let victims = (0..founders).chain(members.iter().copied()).unique().collect();
    Case {
        founders,
        members,
        slow,
        victims,
        is_reboot: true,
        casualty: None,
        laggard: None,
        has_slow_anchors: false,
    }
}

fn variants_of(case: Case) -> Vec<Case> {
    let Case { founders, members, .. } = case;
    let can_spare = |node: &usize| founders > 2 && (members.len() > 2 || !members.contains(node));
    let spared = |first| (first..founders).filter(can_spare).map(Some).chain([None]);
    let victims = case.victims.iter().copied().powerset();
    let slow = [Slow::Founders, Slow::Leader, Slow::AllButLeader];
    iproduct!(victims, [true, false], spared(0), spared(1), slow)
        .filter(|(victims, _, casualty, ..)| casualty.is_none_or(|it| !victims.contains(&it)))
        .map(|(victims, is_reboot, casualty, laggard, slow)| Case {
            slow,
            victims,
            is_reboot,
            casualty,
            laggard,
            ..case
        })
        .collect()
}

fn interrupt(founders: usize, members: &'static [usize]) {
    let case = cold_start(founders, members);
    let is_thorough = std::env::var_os("EVERY_INTERRUPTION").is_some();
    let cases = if is_thorough { variants_of(case) } else { vec![case] };
    let failed: Vec<_> = cases.par_iter().filter(|case| !case.failures().is_empty()).collect();
    assert!(failed.is_empty(), "{failed:?}");
}

#[test]
fn a_member_that_missed_a_replacement_starts_with_the_newcomer_on_the_leaver_s_word() {
    let case = cold_start(3, &[0, 1, 3]);
    let case = Case { victims: vec![1, 2, 3], casualty: Some(0), laggard: Some(1), ..case };
    assert_eq!(case.failures(), [0; 0]);
}

#[test]
fn a_network_that_grows_from_one_member_to_two_serves_after_both_have_rebooted() {
    interrupt(1, &[0, 1]);
    // Only the logs then say that the newcomer may stand for election.
    assert_eq!(Case { has_slow_anchors: true, ..cold_start(1, &[0, 1]) }.failures(), [0; 0]);
}

/// A follower takes a membership only once it has applied the agreement to it. After the reboot no
/// entry can be committed until it has.
#[test]
fn a_membership_that_only_the_leader_holds_is_taken_after_all_have_rebooted() {
    for members in [&[0, 1, 2][..], &[1]] {
        let case = Case { slow: Slow::AllButLeader, ..cold_start(2, members) };
        assert_eq!(case.failures(), [0; 0]);
    }
}

/// Each node waits 10 s to hear what the dead member had. It need not do so again for the change.
#[tokio::test(start_paused = true)]
async fn a_change_waits_only_once_for_a_dead_member_after_a_cold_start() {
    let mut stage = Stage::allowing_for(Some(0), 3).await;
    stage.agree_by(&[0, 1], &[0, 1]).await;
    while stage.nodes[0].reads.local_membership().stage() != Some(Joint) {
        sleep(Duration::from_millis(2)).await;
    }
    stage.behave(2, Manner::CutOff);
    stage.cut_power(&[0, 1]).await;
    let start = Instant::now();
    stage.until_served_by(&[0, 1]).await;
    assert!(start.elapsed() < Duration::from_secs(18), "it took {:?}", start.elapsed());
}

/// Each question to the dead member takes 2 s to fail. That is part of its 10 s, and holds up no other question.
#[tokio::test(start_paused = true)]
async fn a_dead_member_holds_up_a_change_for_ten_seconds_of_service_and_no_longer() {
    let mut stage = Stage::allowing_for(Some(0), 3).await;
    stage.start(3).await;
    stage.agree_by(&[0, 1], &[1, 2, 3]).await;
    while stage.nodes[3].reads.local_membership().stage() != Some(Joint) {
        sleep(Duration::from_millis(2)).await;
    }
    stage.behave(2, Manner::Vanished);
    stage.cut_power(&[0, 1, 3]).await;
    while ![1, 3].iter().all(|node| stage.nodes[*node].status().ready) {
        sleep(Duration::from_millis(2)).await;
    }
    let start = Instant::now();
    stage.until_served_by(&[1, 3]).await;
    assert!((9..12).contains(&start.elapsed().as_secs()), "it took {:?}", start.elapsed());
}

#[test]
fn one_member_becomes_three() {
    interrupt(1, &[0, 1, 2]);
}

#[test]
fn a_sole_member_is_replaced() {
    interrupt(1, &[1]);
}

#[test]
fn two_members_become_three() {
    interrupt(2, &[0, 1, 2]);
}

#[test]
fn the_leader_of_two_leaves() {
    interrupt(2, &[1]);
}

#[test]
fn the_follower_of_two_leaves() {
    interrupt(2, &[0]);
}

#[test]
fn the_leader_of_two_is_replaced() {
    interrupt(2, &[1, 2]);
}

#[test]
fn the_follower_of_two_is_replaced() {
    interrupt(2, &[0, 2]);
}

#[test]
fn three_members_become_four() {
    interrupt(3, &[0, 1, 2, 3]);
}

#[test]
fn the_leader_of_three_leaves() {
    interrupt(3, &[1, 2]);
}

#[test]
fn both_followers_of_three_leave() {
    interrupt(3, &[0]);
}

#[test]
fn the_leader_of_three_is_replaced() {
    interrupt(3, &[1, 2, 3]);
}

#[test]
fn a_follower_of_three_is_replaced() {
    interrupt(3, &[0, 1, 3]);
}
