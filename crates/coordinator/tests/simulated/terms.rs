//! Keys that have no vote, or should have none, try to move the members' terms.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_market::{Era, Member};
use coppice_protocol::codec;
use coppice_testbed::eventually;
use tokio::time::{Instant, sleep};

use crate::membership::FalseStanding;
use crate::network::{Manner, Tamper, body};
use crate::stage::{Stage, key, member};

const SECOND: Duration = Duration::from_secs(1);
const LEARNER: usize = 3;
const STRANGER: usize = 9;
/// The kinds of request in consensus.
const PROBE: u8 = 0;
const APPEND: u8 = 4;

fn number(node: usize) -> u64 {
    Member::number(key(node).address())
}

/// What a membership in the log says of `node`.
fn seat(node: &usize) -> (u64, String) {
    (number(*node), format!("{}@{}", key(*node).address(), member(*node).peer))
}

impl Stage {
    /// Sends the heartbeat of a leader in `term`: no entries, and no commit point.
    async fn send_heartbeat(&self, from: usize, to: usize, term: u64) {
        let network = self.nodes[0].genesis().id();
        let request = ([1, 0, 1, APPEND], term, number(from), true, [0_u8; 4]);
        let message = codec::encode_after(network.0.as_bytes(), &request);
        self.nodes[to].answer_peer(key(from).address(), message).await.unwrap();
    }

    /// As the leader in `term`, sends `to` an entry which makes these the `voters`.
    async fn send_voters(&self, from: usize, to: usize, term: u64, voters: &[usize]) {
        self.send_members(from, to, term, &[voters], voters.iter().map(seat).collect()).await;
    }

    /// The same, for any membership. Says whether `to` has taken it.
    async fn send_members(
        &self,
        from: usize,
        to: usize,
        term: u64,
        voters: &[&[usize]],
        seats: BTreeMap<u64, String>,
    ) -> bool {
        /// A term, its leader and an index.
        type LogId = (u64, u64, u64);
        /// A boot, its vote and its last entry.
        type Report = (u64, Option<(u64, u64)>, Option<LogId>);
        const MEMBERSHIP: u8 = 2;

        let (network, sender) = (self.nodes[0].genesis().id(), key(from).address());
        let probe = codec::encode_after(network.0.as_bytes(), &[1, 0, 1, PROBE]);
        let answer = self.nodes[to].answer_peer(sender, probe).await.unwrap();
        let report: Result<Report, u8> = postcard::from_bytes(&answer[1..]).unwrap();
        let last = report.unwrap().2.unwrap();

        let numbers = |set: &&[usize]| set.iter().copied().map(number).collect();
        let members = (voters.iter().map(numbers).collect::<Vec<BTreeSet<u64>>>(), seats);
        let entry = ((term, number(from), last.2 + 1), MEMBERSHIP, members);
        let append = (term, number(from), true, Some(last), vec![entry], None::<LogId>);
        let request = ([1, 0, 1, APPEND], append, false);
        let message = codec::encode_after(network.0.as_bytes(), &request);
        self.nodes[to].answer_peer(sender, message).await.unwrap().starts_with(&[1, 0, 0])
    }

    /// Three members, and a newcomer that learns for ever, since a second one never comes.
    async fn with_a_learner() -> Stage {
        let mut stage = Stage::new(3, 0, |_| {}).await;
        stage.start(LEARNER).await;
        stage.agree_by(&[0, 1], &[0, 1, 2, LEARNER, 4]).await;
        stage.until_these_serve(&[LEARNER]).await;
        stage
    }

    /// The learner says that its change is complete, and shows the true consents for it.
    fn forge_an_anchor(&self) {
        let mut forged = self.nodes[LEARNER].reads.local_membership();
        let agreement = forged.transition.take().unwrap().agreement;
        forged.eras.push(Era { agreement, ..forged.eras[0].clone() });
        self.tamper(LEARNER, Arc::new(FalseStanding(forged)));
    }

    /// For 10 s the learner tries to lead node 0, in a term that no election reaches.
    async fn assert_that_the_learner_cannot_lead(&self) {
        for _ in 0..100 {
            sleep(SECOND / 10).await;
            self.send_heartbeat(LEARNER, 0, 1_000).await;
            assert!(self.nodes[0].status().term < 1_000, "it follows the learner");
        }
    }

    pub(crate) async fn until_these_serve(&self, nodes: &[usize]) {
        for &node in nodes {
            eventually("it to serve", async || self.nodes[node].reads.market().await.ok()).await;
        }
    }

    fn terms(&self) -> Vec<u64> {
        self.nodes[..3].iter().map(|node| node.status().term).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_learner_s_heartbeat_moves_no_term() {
    let stage = Stage::with_a_learner().await;
    let before = stage.terms();
    for term in [before[0] + 1, u64::MAX] {
        for member in 0..3 {
            stage.send_heartbeat(LEARNER, member, term).await;
        }
        sleep(5 * SECOND).await;
        assert_eq!(stage.terms(), before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_learner_s_false_anchor_gives_it_no_vote() {
    for (rebooted, away) in [(&[0][..], None), (&[0, 1, 2], None), (&[0], Some(2))] {
        let mut stage = Stage::with_a_learner().await;
        stage.forge_an_anchor();
        stage.cut_power(rebooted).await;
        stage.until_these_serve(&[0, 1, 2]).await;
        if let Some(away) = away {
            stage.behave(away, Manner::CutOff);
            stage.nodes[0].stop().await;
            stage.restart_on(0, Some(stage.back_up(0))).await;
            stage.until_these_serve(&[0, 1]).await;
        }
        stage.assert_that_the_learner_cannot_lead().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_learner_s_false_anchor_misleads_no_member_that_is_cut_off() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.start(LEARNER).await;
    stage.agree_by(&[0, 1], &[0, LEARNER, 4]).await;
    stage.until_these_serve(&[0, LEARNER]).await;
    stage.forge_an_anchor();
    (1..3).for_each(|node| stage.behave(node, Manner::CutOff));
    stage.assert_that_the_learner_cannot_lead().await;
}

/// Says of every append, and to every probe, that it leads in this term.
struct LeadsIn(u64);

impl Tamper for LeadsIn {
    fn answer(&self, _: Lane, message: &Bytes, answer: Bytes) -> Bytes {
        const HIGHER_VOTE: u8 = 2;
        let vote = (self.0, number(LEARNER));
        match (message[33], body(message)) {
            (0, [_, APPEND, ..]) => codec::encode(&([1, 0, HIGHER_VOTE], vote, true)),
            (0, [_, PROBE]) => {
                type Start = ([u8; 2], u64, Option<(u64, u64)>);
                let ((head, boot, _), rest) = postcard::take_from_bytes::<Start>(&answer).unwrap();
                [&codec::encode(&(head, boot, Some(vote))), rest].concat().into()
            }
            _ => answer,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_learner_s_answers_give_nobody_the_last_term() {
    let mut stage = Stage::with_a_learner().await;
    let before = stage.terms();
    stage.tamper(LEARNER, Arc::new(LeadsIn(u64::MAX)));
    sleep(3 * SECOND).await;
    assert_eq!(stage.terms(), before);

    stage.cut_power(&[0, 1, 2]).await;
    sleep(5 * SECOND).await;
    stage.network.tampers.lock().clear();
    stage.until_these_serve(&[0, 1, 2]).await;
    assert!(stage.terms().iter().all(|term| *term < 100), "{:?}", stage.terms());
}

#[tokio::test(start_paused = true)]
async fn a_removed_key_cannot_take_a_node_that_missed_its_removal_out_of_the_others_reach() {
    let stage = Stage::new(5, 0, |_| {}).await;
    stage.behave(0, Manner::CutOff);
    stage.until_these_serve(&[1]).await;
    stage.agree_by(&[1, 2, 3], &[0, 1, 2, 3]).await;
    stage.nodes[4].failed().await;
    stage.nodes[4].stop().await;
    for _ in 0..100 {
        stage.send_heartbeat(4, 0, u64::MAX).await;
        stage.send_heartbeat(4, 0, stage.terms()[0] + 50_000).await;
        sleep(SECOND / 10).await;
    }
    let (before, misled) = (stage.terms()[1], stage.terms()[0]);
    assert!((500_000..1_000_000).contains(&misled), "it is at term {misled}");

    stage.behave(0, Manner::Sound);
    sleep(5 * SECOND).await;
    assert_eq!(stage.terms()[1], before, "the others hold no election on the way");
    stage.until_these_serve(&[0, 1, 2, 3]).await;
}

/// A limit: to that node this is just like a true leader that needs it for its majority.
#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_follows_a_key_whose_removal_it_missed_but_answers_nobody() {
    let stage = Stage::new(5, 0, |_| {}).await;
    stage.behave(0, Manner::CutOff);
    stage.until_these_serve(&[1]).await;
    stage.agree_by(&[1, 2, 3], &[0, 1, 2, 3]).await;
    stage.nodes[4].failed().await;
    stage.nodes[4].stop().await;
    for _ in 0..100 {
        stage.send_heartbeat(4, 0, 1_000).await;
        sleep(SECOND / 20).await;
    }
    assert_eq!(stage.nodes[0].status().leader, Some(key(4).address()));
    stage.nodes[0].reads.market().await.unwrap_err();

    stage.behave(0, Manner::Sound);
    stage.until_these_serve(&[0]).await;
    assert_ne!(stage.nodes[0].status().leader, Some(key(4).address()));
}

/// While node 0 is cut off, a removed key leads it and names `voters`. Then it is back in touch.
async fn assert_that_a_stranger_cannot_lead_after(voters: &[usize]) {
    let stage = Stage::new(5, 0, |_| {}).await;
    stage.behave(0, Manner::CutOff);
    stage.until_these_serve(&[1]).await;
    stage.agree_by(&[1, 2, 3], &[0, 1, 2, 3]).await;
    stage.nodes[4].failed().await;
    stage.nodes[4].stop().await;
    sleep(5 * SECOND).await;
    stage.send_voters(4, 0, 1_000, voters).await;

    stage.behave(0, Manner::Sound);
    let network = stage.nodes[0].genesis().id();
    let probe = codec::encode_after(network.0.as_bytes(), &[1, 0, 1, PROBE]);
    let is_heard =
        async |node| stage.nodes[0].answer_peer(key(node).address(), probe.clone()).await.is_ok();
    let mut have_others_served = false;
    // Each term is higher than any that the members have reached by an election.
    for round in 1..=300 {
        if is_heard(STRANGER).await {
            stage.send_heartbeat(STRANGER, 0, 1_000 + 10 * round).await;
        }
        sleep(SECOND / 10).await;
        have_others_served |= round > 100 && stage.nodes[1..4].iter().any(|it| it.status().ready);
    }
    assert!(!is_heard(4).await, "it has not heard of the removal");
    assert!(have_others_served, "a key that was never a member has stopped the network");
    let leader = stage.nodes[0].status().leader;
    assert_ne!(leader, Some(key(STRANGER).address()), "it follows a key that was never a member");
    stage.until_these_serve(&[0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_log_a_removed_key_has_added_to_serves_once_it_is_back_in_touch() {
    assert_that_a_stranger_cannot_lead_after(&[0, 1, 2, 3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn keys_that_a_removed_key_has_named_are_shut_out_with_it() {
    assert_that_a_stranger_cannot_lead_after(&[0, 1, 2, 3, 4, STRANGER]).await;
}

/// The sender is one of three, so that it is a majority with the node that it misleads.
#[tokio::test(start_paused = true)]
async fn a_node_takes_no_membership_that_a_majority_has_not_signed_for() {
    let stage = Stage::with_a_learner().await;
    stage.behave(0, Manner::CutOff);
    sleep(5 * SECOND).await;
    stage.nodes[2].stop().await;
    stage.behave(2, Manner::CutOff);
    let founders: &[usize] = &[0, 1, 2];
    let learning = |node| (number(node), format!("learning {}", seat(&node).1));
    let forgeries: [(_, &[&[usize]], _); 9] = [
        ("a stranger that votes", &[founders, &[0, STRANGER]], seat(&STRANGER)),
        ("a stranger that is next to vote", &[founders], seat(&STRANGER)),
        ("a stranger that learns", &[founders], learning(STRANGER)),
        ("a stranger in a member's seat", &[founders], (number(1), seat(&STRANGER).1)),
        ("a member elsewhere", &[founders], (number(1), format!("{}@far:1", key(1).address()))),
        ("a learner that votes", &[founders, &[0, 1, 2, LEARNER]], seat(&LEARNER)),
        ("a learner that is next to vote", &[founders], seat(&LEARNER)),
        ("fewer voters", &[&[0]], seat(&0)),
        ("no voters", &[], seat(&0)),
    ];
    let send = async |term, voters, extra| {
        let seats = founders.iter().map(seat).chain([extra]).collect();
        stage.send_members(2, 0, term, voters, seats).await
    };
    for (name, voters, extra) in forgeries {
        assert!(!send(1_000, voters, extra).await, "it has taken {name}");
    }

    stage.behave(0, Manner::Sound);
    stage.until_these_serve(&[0, 1]).await;
    (0..2).for_each(|node| stage.behave(node, Manner::CutOff));
    sleep(SECOND).await;
    assert!(send(2_000, &[founders], learning(LEARNER)).await, "it refuses the true members");
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_joins_at_once_however_far_a_removed_key_once_drove_the_term() {
    let mut stage = Stage::new(5, 0, |_| {}).await;
    stage.behave(0, Manner::CutOff);
    stage.until_these_serve(&[1]).await;
    stage.agree_by(&[1, 2, 3], &[0, 1, 2, 3]).await;
    stage.nodes[4].failed().await;
    stage.nodes[4].stop().await;
    for _ in 0..40 {
        stage.send_heartbeat(4, 0, u64::MAX).await;
        stage.send_heartbeat(4, 0, stage.terms()[0] + 50_000).await;
        sleep(SECOND / 2).await;
    }
    stage.behave(0, Manner::Sound);
    stage.until_these_serve(&[0, 1, 2, 3]).await;
    assert!(stage.terms()[1] > 1_000_000);

    stage.swap_disks(1, None).await;
    let start = Instant::now();
    stage.until_these_serve(&[1]).await;
    assert!(start.elapsed() < 10 * SECOND, "it took {:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_learner_that_is_ahead_gets_one_election_and_never_leads() {
    let stage = Stage::with_a_learner().await;
    let term = stage.terms()[0] + 10;
    stage.tamper(LEARNER, Arc::new(LeadsIn(term)));
    for _ in 0..100 {
        sleep(SECOND / 20).await;
        for member in 0..3 {
            stage.send_heartbeat(LEARNER, member, term).await;
            assert_ne!(stage.nodes[member].status().leader, Some(key(LEARNER).address()));
        }
    }
    stage.until_these_serve(&[0, 1, 2]).await;
    let after = stage.terms();
    assert!(after[0] > term);
    stage.tamper(LEARNER, Arc::new(LeadsIn(term + 10)));
    sleep(10 * SECOND).await;
    assert_eq!(stage.terms(), after);
}
