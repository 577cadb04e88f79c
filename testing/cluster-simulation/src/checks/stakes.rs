//! The guilty are slashed, on time, and nobody else is.
//!
//! The lab's checker asks whether each slash had grounds. This asks more, since it knows who could
//! reach whom: a stock daemon gives no grounds, and a forger or a silent staller does not get away.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use coppice_lab::history::{Fact, Observation, Step};
use coppice_market::{LeaseId, LeaseTime, Market, OpenLease, OpenPhase, Pot, Reason, Span};
use coppice_proof::BatchId;

use super::liveness::sound_majorities;
use super::losses::Losses;
use super::redundancy::has_copy;
use crate::log_watch;
use crate::network::{Place, SITES};
use crate::world::World;

const GLANCE: Duration = Duration::from_millis(100);
/// The cast's group of stock daemons that are never stopped.
const HONEST: &str = "honest";
/// What a slash may take beyond `slash_delay`: an election, and the coordinators' word on the lease.
const TO_SLASH: Duration = Duration::from_secs(5);
/// For a forgery to be checked and logged, with an election and a failover.
const TO_JUDGE: Duration = Duration::from_secs(8);
/// More than an outage of the coordinators may take from a lease.
const LOST_TO_AN_OUTAGE: Span = Span::seconds(3);
/// How long before a claim a missing input may excuse the lease: the market's excuse lasts 15 s, and the
/// reports that it rests on may be 15 s old.
const EXCUSED_AFTER_A_LACK: Duration = Duration::from_secs(30);

/// The grace after a jam, as the guarantees have it: so many times the delay, up to a bound.
const GRACE_PER_DELAY: u64 = 20;
/// A member that is silent for this long may be as jammed as the worst.
const SILENCE: Span = Span::seconds(2);

#[derive(Default)]
pub(crate) struct Stakes {
    next_glance: Duration,
    /// When each site could not reach a sound majority.
    cut_off: [BTreeSet<Duration>; SITES],
    /// When the coordinators were not all that the guarantees need to be quick.
    troubled: BTreeSet<Duration>,
    /// When one of each batch's blobs was on no sound node that all running nodes could reach.
    lacks: BTreeMap<BatchId, BTreeSet<Duration>>,
    /// When some node was a censor.
    censored: BTreeSet<Duration>,
    /// When that node also led.
    led_by_a_censor: BTreeSet<Duration>,
    losses: Losses,
    /// Those that the market may still hold leases for.
    batches: BTreeSet<BatchId>,
    /// The last lease time at which each batch was known not to be abandoned, for those that were.
    abandoned: BTreeMap<BatchId, LeaseTime>,
    lease_time: LeaseTime,
    /// When the grace of the jams so far is used up. It shrinks by half a second each second.
    grace_ends_at: LeaseTime,
    /// The last glance at which some node's market was current.
    last_seen: Duration,
    leases: BTreeMap<LeaseId, Lease>,
}

/// A lease that was claimed, as the market showed it.
struct Lease {
    last: OpenLease,
    /// From the first glance at it to the last.
    open: Range<Duration>,
    /// The last glance before its expiry or its give-back.
    held_until: Duration,
    /// The first glance that showed either.
    lapsed_at: Option<Duration>,
    /// Another's proof of the job no longer releases it.
    is_binding: bool,
    /// The market says that its job's inputs were missing while it was open. That excuses its expiry
    /// only if the disks and links bear it out.
    lacked_inputs: bool,
    /// The end of its time to make good.
    cut_off: LeaseTime,
    /// How far past its time to make good, and any grace, it was still open, by the lease clock.
    outlived: Duration,
}

/// What its prover did about a lease, and what came of it.
#[derive(Default)]
struct Deeds {
    worked_for: Duration,
    worked_until: Duration,
    valid_proof: Option<Duration>,
    forgery: Option<Duration>,
    give_back: Option<Duration>,
    /// By the ledger, since a prover that has gone away never hears of its win.
    is_won: bool,
    is_slashed: bool,
}

impl Stakes {
    pub(super) fn inspect(&mut self, world: &World) {
        let now = world.now();
        if !world.plot.checks_stakes() {
            return;
        }
        // A jam or a loss may show in the readings for less than a glance.
        for node in world.hosts().filter_map(|host| host.node()) {
            node.inspect(|market, _| {
                self.note_jam(market);
                self.losses.note_readings(market, now);
            });
        }
        if now < self.next_glance {
            return;
        }
        self.next_glance = now + GLANCE;
        let (network, censor) = (&world.network, world.network.censor());
        let is_sound = |it: &usize| {
            let host = world.host(*it);
            host.is_sound() && !host.has_lost_worker() && Some(host.place()) != censor
        };
        let majorities = sound_majorities(world).filter(|nodes| nodes.iter().all(is_sound));
        let majorities: Vec<_> = majorities.collect();
        for (site, cut_off) in self.cut_off.iter_mut().enumerate() {
            let is_in_reach = |node: &usize| {
                let (a, b) = (Place::Site(site), Place::Node(*node));
                network.is_clear((a, b)) && network.is_clear((b, a))
            };
            if !majorities.iter().any(|nodes| nodes.iter().all(is_in_reach)) {
                cut_off.insert(now);
            }
        }
        let is_short = world.hosts().any(|it| it.disks.storage.with(|disk| disk.size.is_some()));
        if majorities.is_empty() || is_short {
            self.troubled.insert(now);
        }
        self.censored.extend(censor.map(|_| now));
        if censor.is_some() && censor == world.leader().map(Place::Node) {
            self.led_by_a_censor.insert(now);
        }
        self.losses.note_disks(world);
        let nodes: Vec<_> = world.hosts().filter_map(|host| host.node()).collect();
        if let Some(node) = nodes.iter().max_by_key(|node| node.inspect(|_, applied| applied)) {
            node.inspect(|market, _| {
                self.note_leases(market, now);
                // A sound majority has every blob, unless one of it is still repairing an old disk.
                let is_whole = |node: &usize| world.host(*node).has_everything();
                if !majorities.iter().any(|nodes| nodes.iter().all(is_whole)) {
                    self.note_lacks(world, market, is_sound);
                }
            });
        }
        if self.last_seen < now {
            // No node shows the market, so a lease that was held is held still. One that has
            // time left must be seen so afterwards, since an outage expires nothing.
            let soon = self.lease_time + LOST_TO_AN_OUTAGE;
            let held = self.leases.values_mut().filter(|it| it.held_until >= self.last_seen);
            let ending = held.filter(|it| it.last.term.is_some_and(|term| term.expires_at < soon));
            ending.for_each(|it| it.held_until = now);
        }
    }

    fn note_lacks(&mut self, world: &World, market: &Market, is_sound: impl Fn(&usize) -> bool) {
        let running =
            Vec::from_iter(world.hosts().filter(|it| it.is_running()).map(|it| it.number));
        let is_in_reach = |holder: &usize| {
            running.iter().filter(|it| *it != holder).all(|node| {
                let (a, b) = (Place::Node(*holder), Place::Node(*node));
                world.network.is_clear((a, b)) && world.network.is_clear((b, a))
            })
        };
        let sources = Vec::from_iter(running.iter().copied().filter(is_sound).filter(is_in_reach));
        for (batch, blob) in market.open_blobs() {
            if !sources.iter().any(|it| has_copy(&world.host(*it), blob)) {
                self.lacks.entry(batch).or_default().insert(world.now());
            }
        }
    }

    fn note_jam(&mut self, market: &Market) {
        let earned =
            majority_delay(market).scaled(GRACE_PER_DELAY, 1) - market.rules().lease_allowance;
        let longest = market.rules().longest_slash_delay().scaled(1, 2);
        let ends_at = market.lease_time() + earned.min(longest).scaled(2, 1);
        self.grace_ends_at = self.grace_ends_at.max(ends_at);
    }

    fn note_leases(&mut self, market: &Market, now: Duration) {
        if market.lease_time() < self.lease_time {
            return;
        }
        let grace = (self.grace_ends_at - market.lease_time()).scaled(1, 2);
        self.batches.extend(market.open_blobs().map(|(batch, _)| batch));
        self.batches.retain(|batch| market.batch(*batch).is_some());
        for &batch in &self.batches {
            if market.batch(batch).is_some_and(|view| view.record.abandonment.is_some()) {
                self.abandoned.entry(batch).or_insert(self.lease_time);
            }
            for last in market.tree(batch).into_iter().flatten().flat_map(|job| job.open) {
                let Some(term) = last.term else { continue };
                // The market may shorten this time, and no word of its own lengthens it.
                let longest = term.make_good_until(market.rules().make_good);
                let cut_off = last.make_good_until.map_or(term.expires_at, |it| it.min(longest));
                let outlived = (market.lease_time() - cut_off.max(term.expires_at + grace)).into();
                let lease = self.leases.entry(last.lease).or_insert(Lease {
                    last,
                    open: now..now,
                    held_until: now,
                    lapsed_at: None,
                    is_binding: false,
                    lacked_inputs: false,
                    cut_off,
                    outlived,
                });
                lease.cut_off = cut_off;
                (lease.last, lease.open.end, lease.outlived) = (last, now, outlived);
                lease.is_binding |= matches!(last.phase, OpenPhase::Overdue | OpenPhase::Expired);
                if matches!(last.phase, OpenPhase::Expired | OpenPhase::GivenBack) {
                    lease.lapsed_at.get_or_insert(now);
                } else {
                    lease.held_until = now;
                }
            }
        }
        // The report may have come after the last glance at a lease that has ended since.
        for (id, lease) in self.leases.iter_mut().filter(|it| it.1.open.end >= self.last_seen) {
            let claim = lease.last.term.map(|term| term.claimed_at);
            lease.lacked_inputs |= claim.is_some_and(|at| {
                market.has_missed_inputs_since(id.job.batch, lease.last.job_span(), at)
            });
        }
        (self.lease_time, self.last_seen) = (market.lease_time(), now);
    }

    /// Demands that no stock daemon lost stake while it could reach a majority.
    pub(crate) fn judge_the_honest(&self, world: &World, history: &[Observation]) -> Result<()> {
        let (stage, deeds) = (&world.plot.stage, deeds_in(history, &self.leases));
        for (id, lease) in &self.leases {
            let mut honest = stage.cast.provers.iter().filter(|it| it.group.name == HONEST);
            let prover = honest.find(|it| stage.address_of(it) == lease.last.prover);
            let (Some(prover), Some(done)) = (prover, deeds.get(id).filter(|it| it.is_slashed))
            else {
                continue;
            };
            let cut_off = &self.cut_off[prover.number as usize % SITES];
            let limit = if cut_off.range(lease.open.start..=lease.held_until).next().is_some() {
                "was cut off"
            } else if self.was_outdone(lease, done, &deeds) {
                "ran out of time where another was quick"
            } else {
                bail!(
                    "a stock daemon was slashed for {id}, which it claimed at {:?}",
                    lease.open.start
                )
            };
            log_watch::count(format!("stakes: a stock daemon that {limit} was slashed"));
        }
        Ok(())
    }

    /// Whether it lacked the time, and the winner would have fitted in its lease. Then a give-back
    /// costs the bond, so a proof that was finished only after the expiry has lost nothing more.
    fn was_outdone(&self, lease: &Lease, done: &Deeds, deeds: &BTreeMap<LeaseId, Deeds>) -> bool {
        let Some(term) = lease.last.term else { return false };
        let (job, allowed) =
            (lease.last.lease.job, Duration::from(term.expires_at - term.claimed_at));
        let covers = |id: &LeaseId| {
            let span = self.leases.get(id).map(|it| it.last.job_span());
            id.job.batch == job.batch && span.is_some_and(|it| it.contains(job.position))
        };
        let rivals = deeds.iter().filter(|(id, _)| id.job == job || covers(id));
        let mut winners = rivals.filter(|(_, it)| it.is_won);
        let is_given_back = lease.last.phase == OpenPhase::GivenBack && done.valid_proof.is_none();
        let was_too_slow =
            done.valid_proof.is_some() && lease.lapsed_at.is_some_and(|at| done.worked_until > at);
        // The lease clock stands still in an outage, so a winner may then seem quicker than it was.
        let was_quick = |(id, won): (&LeaseId, &Deeds)| {
            won.worked_for <= allowed.mul_f64(0.9)
                || is_given_back
                    && self.leases.get(id).is_some_and(|it| !self.was_calm(it.open.clone()))
        };
        (is_given_back || was_too_slow) && winners.any(was_quick)
    }

    /// Demands that each lease which brought nothing, or only a forgery, was slashed in time.
    pub(crate) fn judge_the_guilty(&self, world: &World, history: &[Observation]) -> Result<()> {
        let (deeds, unheard_of) = (deeds_in(history, &self.leases), Deeds::default());
        let limit = Duration::from(world.plot.genesis.rules.slash_delay) + TO_SLASH;
        let audit = history.iter().rfind(|it| it.fact == Fact::ProbeStopped);
        for (id, lease) in &self.leases {
            let (done, Range { start, end }) = (deeds.get(id).unwrap_or(&unheard_of), &lease.open);
            if done.valid_proof.is_some() || done.give_back.is_some() {
                continue;
            }
            // A leader that censors arrivals delays every slash for as long as it leads.
            let censored = self.led_by_a_censor.range(end.saturating_sub(lease.outlived)..=*end);
            let censored: Duration = censored.map(|_| GLANCE).sum();
            ensure!(
                lease.outlived <= limit + censored || !self.was_calm(*start..*end),
                "{id}, which was claimed at {start:?}, was still open {:?} after its time to make good",
                lease.outlived
            );
            if let Some(sent) = done.forgery.filter(|sent| *sent + TO_JUDGE < lease.held_until) {
                let hindered = self.cut_off.iter().chain([&self.troubled]).chain([&self.censored]);
                let mut hindered = hindered.flat_map(|times| times.range(sent..sent + TO_JUDGE));
                ensure!(
                    hindered.next().is_some(),
                    "the forgery for {id} at {sent:?} was not judged"
                );
            }
            let expiry = lease.last.term.map(|term| term.expires_at);
            let is_void = self.abandoned.get(&id.job.batch).is_some_and(|at| Some(*at) < expiry);
            // The ledger is read to its end only after this, and once the cast's bonds have settled.
            let stage = &world.plot.stage;
            let is_cast =
                stage.cast.provers.iter().any(|it| stage.address_of(it) == lease.last.prover);
            let has_ended = is_cast || audit.is_some_and(|audit| *end + GLANCE < audit.at);
            let period = start.saturating_sub(EXCUSED_AFTER_A_LACK)..=*end;
            let is_excused = lease.lacked_inputs
                && self
                    .lacks
                    .get(&id.job.batch)
                    .is_some_and(|it| it.range(period).next().is_some());
            if lease.is_binding && is_excused && !done.is_slashed {
                log_watch::count("stakes: a lease was excused for missing inputs".into());
            } else if lease.is_binding && self.may_be_forgotten(lease) && !done.is_slashed {
                log_watch::count("stakes: a lease was excused for a majority's losses".into());
            } else if lease.is_binding && has_ended && !is_void {
                ensure!(done.is_slashed, "{id}, which was claimed at {start:?}, cost no stake");
                log_watch::count("stakes: a forger or a staller was slashed".into());
            }
        }
        Ok(())
    }

    fn may_be_forgotten(&self, lease: &Lease) -> bool {
        lease.last.term.is_some_and(|term| {
            self.losses.has_majority_forgotten(term.claimed_at..=lease.cut_off, lease.open.start)
        })
    }

    fn was_calm(&self, period: Range<Duration>) -> bool {
        self.troubled.range(period.start..=period.end).next().is_none()
    }
}

/// How long requests wait at a majority, by the coordinators' own readings.
fn majority_delay(market: &Market) -> Span {
    let quorum = market.membership().quorum();
    let reported = |member| market.coordinator(member).map_or(Span::ZERO, |it| it.workload.delay);
    let worst = quorum.members().into_iter().map(reported).max().unwrap_or_default();
    quorum.reached(|member| if market.silence(member) < SILENCE { reported(member) } else { worst })
}

fn deeds_in(
    history: &[Observation],
    leases: &BTreeMap<LeaseId, Lease>,
) -> BTreeMap<LeaseId, Deeds> {
    let (mut deeds, mut began) = (BTreeMap::<_, Deeds>::new(), BTreeMap::new());
    let (mut sent_ahead, mut worked_ahead) = (BTreeMap::new(), BTreeMap::new());
    let mut proved_ahead = BTreeMap::new();
    let mut holders = BTreeMap::from_iter(leases.iter().map(|(id, it)| (*id, it.last.prover)));
    for &Observation { at, ref fact } in history {
        match *fact {
            Fact::Slash(ref slash) => deeds.entry(slash.lease).or_default().is_slashed = true,
            Fact::Entry(ref entry) => {
                if let Reason::Slash(lease) = entry.reason {
                    deeds.entry(lease).or_default().is_slashed = true;
                }
                if let (Reason::Reward(lease), Pot::Balance(winner)) = (entry.reason, entry.to) {
                    // No glance shows a lease that its delivery claims and wins at once.
                    holders.insert(lease, winner);
                    deeds.entry(lease).or_default().is_won = true;
                }
            }
            Fact::Lease { prover, lease, step: Step::WorkedAhead { took, .. }, .. } => {
                worked_ahead.insert((lease, prover), (took, at));
            }
            Fact::Lease { prover, lease, step: Step::DeliveringAhead { valid }, .. } => {
                sent_ahead.insert((lease, prover), (at, valid));
                proved_ahead.extend(valid.then_some(((lease, prover), at)));
            }
            Fact::Lease { prover, lease, step, .. } => {
                let (done, began) =
                    (deeds.entry(lease).or_default(), began.entry(lease).or_insert(at));
                match step {
                    Step::Worked { .. } => (done.worked_for, done.worked_until) = (at - *began, at),
                    Step::Delivering { valid: true } => _ = done.valid_proof.get_or_insert(at),
                    Step::Delivering { valid: false } => _ = done.forgery.get_or_insert(at),
                    // Its prover takes any proof that it sent on a notice for refused or lost.
                    Step::Claiming => _ = sent_ahead.remove(&(lease, prover)),
                    Step::GivingBack => _ = done.give_back.get_or_insert(at),
                    _ => {}
                }
            }
            _ => {}
        }
    }
    // Work on a notice counts for the lease that followed, unless its prover had to start again.
    for ((id, prover), (took, at)) in worked_ahead {
        if holders.get(&id) == Some(&prover)
            && let done = deeds.entry(id).or_default()
            && done.worked_until < at
        {
            (done.worked_for, done.worked_until) = (took, at);
        }
    }
    for ((id, prover), (at, is_valid)) in sent_ahead {
        if leases.get(&id).is_some_and(|lease| lease.last.prover == prover) {
            let done = deeds.entry(id).or_default();
            (if is_valid { &mut done.valid_proof } else { &mut done.forgery }).get_or_insert(at);
        }
    }
    // A proof that its prover took for lost may still arrive, and win.
    for ((id, prover), at) in proved_ahead {
        if holders.get(&id) == Some(&prover)
            && let Some(done) = deeds.get_mut(&id).filter(|it| it.is_won)
        {
            done.valid_proof.get_or_insert(at);
        }
    }
    deeds
}
