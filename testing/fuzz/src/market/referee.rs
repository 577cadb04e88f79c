//! Applies each command, and holds the market to what it promises of every command.

use std::cmp::Ordering;

use coppice_market::*;
use coppice_proof::{Address, Digest, RollupName, Sequence};

use super::books::Books;
use super::idleness::Idleness;
use super::prices::Prices;
use super::stories::Stories;
use super::terms::Terms;
use crate::dice::Dice;

type Answer = Result<Receipt, Refusal>;

pub(super) struct Referee {
    pub(super) market: Market,
    pub(super) stories: Stories,
    pub(super) commands: usize,
    /// Commits to what the market has made of every command.
    pub(super) outcomes: Digest,
    pub(super) idleness: Idleness,
    books: Books,
    prices: Prices,
    terms: Terms,
    first_rules: Rules,
    /// A replica that was restored from the latest snapshot, and has had every command since.
    restored: Option<Market>,
    accepted: Vec<Command>,
    /// The abandons that came too early, and name no data.
    void: Vec<Signed<Abandon>>,
    custodies: Vec<Custody>,
    /// By how much the monotonic clock has moved since the lease clock last did.
    unfollowed: Span,
}

impl Referee {
    pub(super) fn new(genesis: &Genesis) -> Referee {
        let (mut events, mut books) = (Vec::new(), Books::default());
        let market = Market::new(genesis, &mut events);
        books.follow(&events, &market);
        let (stories, accepted, void) = Default::default();
        Referee {
            market,
            stories,
            commands: 0,
            outcomes: Digest::ZERO,
            idleness: Idleness::default(),
            books,
            prices: Prices::default(),
            terms: Terms::default(),
            first_rules: genesis.rules.clone(),
            restored: None,
            accepted,
            void,
            custodies: Vec::new(),
            unfollowed: Span::ZERO,
        }
    }

    pub(super) fn apply(&mut self, command: Command) {
        let before = self.market.clone();
        let (answer, events) = self.apply_everywhere(&command);
        self.commands += 1;
        if let Command::Submit(submission) = &command {
            super::quotes::check(submission, &answer, &before);
            super::quotes::check_undoing(submission, &self.market);
        }
        match answer {
            Err(refusal) => assert!(before == self.market, "\"{refusal}\" changed the market"),
            Ok(receipt) => {
                check_authority(&command, &before, &events);
                check_consents(&command, &before, &self.market);
                let has_expired = expiry(&command).is_some_and(|it| it <= before.lease_time());
                assert!(!has_expired || before == self.market, "it applied after its expiry");
                self.check_abandon(&command, receipt, &before);
                if let Command::VotedGiveBack(report, _) = &command {
                    self.stories.uncleared.insert(report.request.lease);
                }
                if let Command::GiveBack(report) | Command::VotedGiveBack(report, _) = &command {
                    self.stories.given_back(report, &before);
                }
                self.follow(&command, Clocks::of(&before), &events);
                self.market.assert_consistent();
                self.repeat(&command, Some(receipt));
                // An old hint, checkup or receipt may rightly act on a lease that has been claimed since, and an
                // old word of readiness count until it is stale. Readings would crowd out the rest.
                if !matches!(
                    command,
                    Command::Hint(_)
                        | Command::Checkup(_)
                        | Command::Custody(_)
                        | Command::Arrivals(_)
                        | Command::Ready(_)
                        | Command::Reading(_)
                ) {
                    self.accepted.push(command);
                }
            }
        }
    }

    /// Only an early abandon becomes void, and none drops a batch that it was not meant for.
    fn check_abandon(&mut self, command: &Command, receipt: Receipt, before: &Market) {
        match command {
            Command::VoidAbandon(signed) => {
                let Abandon { rollup, from, epoch, data } = signed.request;
                let next = before.rollup(rollup).expect("it has an operator").next_batch();
                let is_early = (epoch, from) >= (next.epoch, next.sequence);
                assert_eq!(receipt == Receipt::Applied, is_early);
                assert!(is_early || *before == self.market, "a timely abandon was made void");
                self.void.extend((is_early && data.is_none()).then(|| signed.clone()));
            }
            Command::Abandon(Signed { digest, request, .. }) => {
                assert!(self.void.iter().all(|it| it.digest != *digest), "a void abandon applied");
                let data = data_of(before, request.rollup, request.from);
                assert!(request.data.is_none() || request.data == data, "it named other data");
            }
            _ => {}
        }
    }

    /// Sends again one whose batch has come.
    pub(super) fn resend_a_void_abandon(&mut self, dice: &mut Dice) {
        let has_come = |it: &&Signed<Abandon>| {
            data_of(&self.market, it.request.rollup, it.request.from).is_some()
        };
        if let Some(abandon) = dice.recall(&Vec::from_iter(self.void.iter().filter(has_come))) {
            self.apply(Command::Abandon(abandon.clone()));
        }
    }

    /// Most commands are sound readings, and copying the market for each would be most of the cost.
    pub(super) fn apply_sound_readings(&mut self, readings: Vec<Reading>) {
        for command in readings.into_iter().map(Command::Reading) {
            let before = Clocks::of(&self.market);
            let (answer, events) = self.apply_everywhere(&command);
            assert_eq!(answer, Ok(Receipt::Applied));
            self.follow(&command, before, &events);
        }
        self.commands += 1;
        self.market.assert_consistent();
        self.idleness.check(&self.market);
    }

    fn follow(&mut self, command: &Command, before: Clocks, events: &[Event]) {
        check_clocks(before, &mut self.unfollowed, &self.market);
        if events.iter().any(|event| matches!(event, Event::Amended(_))) {
            super::amendments::check(&self.first_rules, &self.market);
        }
        self.check_custody(command, events);
        self.books.follow(events, &self.market);
        self.idleness.follow(command, events, &self.market);
        self.prices.follow(command, events, &self.market);
        events.iter().for_each(|event| self.terms.follow(event, command, &self.market));
        self.stories.follow(command, events, &self.market);
    }

    /// Only a majority's live verdicts on one and the same final proof make a batch final.
    fn check_custody(&mut self, command: &Command, events: &[Event]) {
        if let Command::Custody(custody) = command {
            self.custodies.push(*custody);
        }
        for event in events {
            let Event::Proved(proved) = event else { continue };
            let vouches = |member| {
                let boot = self.market.coordinator(member).and_then(|it| it.boot);
                self.custodies.iter().any(|Custody { batch, final_proof, verdict }| {
                    (*batch, *final_proof) == (proved.batch, proved.final_proof)
                        && (verdict.coordinator, Some(verdict.boot)) == (member, boot)
                        && verdict.expires_at > self.market.lease_time()
                })
            };
            assert!(is_majority(&self.market, vouches), "final without a majority's custody");
        }
    }

    /// Sends again a command that was accepted at some time.
    pub(super) fn replay(&mut self, dice: &mut Dice) {
        if let Some(command) = dice.recall(&self.accepted) {
            self.repeat(&command, None);
        }
    }

    pub(super) fn take_a_snapshot(&mut self) {
        let snapshot = postcard::to_stdvec(&self.market).expect("a market can be saved");
        let restored: Market = postcard::from_bytes(&snapshot).expect("and read back");
        assert!(restored == self.market, "a snapshot lost something");
        self.restored = Some(restored);
        self.stories.read_every_view(&self.market);
    }

    fn repeat(&mut self, command: &Command, just_now: Option<Receipt>) {
        let before = self.market.clone();
        let (answer, events) = self.apply_everywhere(command);
        assert_eq!(events, [], "repeating {command:?} had effects");
        assert!(before == self.market, "repeating {command:?} changed the market");
        match (just_now, answer) {
            // History answers for what is forgotten, and no client sends what can go stale.
            (None, _) | (_, Err(Refusal::Forgotten | Refusal::StaleReading { .. })) => {}
            (_, Err(Refusal::StaleSighting { .. })) if matches!(command, Command::Sighting(_)) => {}
            (_, Err(Refusal::StaleConsent)) if matches!(command, Command::Ready(_)) => {}
            (Some(first), second) => assert_eq!(Ok(first), second, "a repeat got another answer"),
        }
    }

    fn apply_everywhere(&mut self, command: &Command) -> (Answer, Vec<Event>) {
        let apply = |market: &mut Market| {
            let mut events = Vec::new();
            (market.apply(command.clone(), &mut events), events)
        };
        let result = apply(&mut self.market);
        if let Some(restored) = &mut self.restored {
            assert_eq!(apply(restored), result, "a snapshot had another future");
        }
        // A refusal's code never changes, though its wording may.
        let answer = result.0.as_ref().map_err(|refusal| <&str>::from(refusal.code()));
        self.outcomes = Digest::of_value("outcomes", &(self.outcomes, answer, &result.1));
        result
    }
}

fn expiry(command: &Command) -> Option<LeaseTime> {
    match command {
        Command::Order(signed) | Command::Declared(signed, _) => signed.expires_at,
        Command::Announce(signed) => signed.expires_at,
        Command::Consent(signed) => signed.expires_at,
        Command::Amend(signed) => signed.expires_at,
        Command::Submit(vetted) => vetted.signed.expires_at,
        Command::Abandon(signed) | Command::VoidAbandon(signed) => signed.expires_at,
        _ => None,
    }
}

/// Only an owner moves money, only an operator abandons, and only a majority of live verdicts lets bytes count.
fn check_authority(command: &Command, before: &Market, events: &[Event]) {
    let verdicts = match command {
        Command::Order(order) | Command::Declared(order, _) => {
            return assert_eq!(order.signer, order.account);
        }
        Command::Abandon(signed) | Command::VoidAbandon(signed) => {
            let Signed { account, signer, request, .. } = signed;
            assert_eq!(before.rollup(request.rollup).map(|it| it.operator), Some(*account));
            return assert!(
                signer == account || before.account(*account).hot_keys().contains(signer)
            );
        }
        Command::Submit(vetted) if !events.is_empty() => &vetted.verdicts,
        Command::Upload(it) if before.preview_upload(&it.signed) == Ok(Preview::Vet(())) => {
            &it.verdicts
        }
        Command::Deliver(vetted) => &vetted.verdicts,
        _ => return,
    };
    let is_live = |verdict: &&Verdict| {
        let boot = before.coordinator(verdict.coordinator).and_then(|member| member.boot);
        boot == Some(verdict.boot) && verdict.expires_at > before.lease_time()
    };
    let vouches = |member| verdicts.iter().filter(is_live).any(|it| it.coordinator == member);
    assert!(is_majority(before, vouches), "a minority's word was enough");
}

/// Only a majority agrees an amendment, and only an urgent one gives provers no time to leave.
fn check_consents(command: &Command, before: &Market, after: &Market) {
    let Some(agreed) = after.amendments().get(before.amendments().len()) else { return };
    let (last, members) = match command {
        Command::Amend(last) => (Some(last.signer), before),
        Command::Ready(_) if before.membership().quorum() != after.membership().quorum() => {
            (None, after)
        }
        _ => panic!("only a consent or a change of members agrees an amendment"),
    };
    let mut pledges = before.rulebook().pledges;
    pledges.retain(|it| it.consent.amendment == agreed.amendment);
    let consents = |it| Some(it) == last || pledges.iter().any(|pledge| pledge.coordinator == it);
    assert!(is_majority(members, consents), "a minority amended the rules");
    let has_notice = agreed.due_at >= before.lease_time() + before.rules().unbonding_delay;
    assert!(has_notice || agreed.amendment.changes.iter().all(Change::is_urgent));
}

#[derive(Clone, Copy)]
struct Clocks {
    time: Timestamp,
    lease_time: LeaseTime,
    monotonic: Span,
}

impl Clocks {
    fn of(market: &Market) -> Clocks {
        // A stranger has been silent since the monotonic clock began.
        let monotonic = market.silence(Address::from([0xff; 20]));
        Clocks { time: market.now(), lease_time: market.lease_time(), monotonic }
    }
}

fn check_clocks(before: Clocks, unfollowed: &mut Span, market: &Market) {
    let after = Clocks::of(market);
    assert!(after.monotonic >= before.monotonic && after.lease_time >= before.lease_time);
    let (passed, step) = (after.monotonic - before.monotonic, after.lease_time - before.lease_time);
    let owed = *unfollowed + passed;
    assert!(step <= owed.min(market.rules().lease_clock_step), "leases ran through an outage");
    *unfollowed = if step == Span::ZERO { owed } else { Span::ZERO };
    let most = |says: &dyn Fn(CoordinatorView) -> bool| {
        is_majority(market, |member| market.coordinator(member).is_some_and(says))
    };
    let is_counted = most(&|it| it.monotonic.0 >= after.monotonic.0);
    assert!(passed == Span::ZERO || is_counted, "a minority moved the lease clock");
    // A clock that is off and behind consents to any later time that another clock has reached.
    let has_reached = |it: CoordinatorView| it.time >= after.time;
    let is_behind = |it: CoordinatorView| it.skew_ms < -(MAX_CLOCK_SKEW.0 as i64);
    let mut members = market.membership().quorum().members().into_iter();
    let is_vouched = members.any(|member| market.coordinator(member).is_some_and(has_reached));
    let is_agreed = match after.time.cmp(&before.time) {
        Ordering::Greater => is_vouched && most(&|it| has_reached(it) || is_behind(it)),
        Ordering::Less => most(&|it| it.time <= after.time),
        Ordering::Equal => true,
    };
    assert!(is_agreed, "a minority moved the time");
}

/// Counted here, so that a mistake in the market's own counting shows.
fn is_majority(market: &Market, agrees: impl Fn(Address) -> bool) -> bool {
    let membership = market.membership();
    let incoming = (membership.stage() == Some(Stage::Joint)).then(|| membership.latest());
    incoming.into_iter().chain([membership.present()]).all(|Proposal { members, .. }| {
        2 * members.iter().filter(|member| agrees(member.address)).count() > members.len()
    })
}

/// The digest of the data of the batch that has this number now.
pub(super) fn data_of(market: &Market, rollup: RollupName, number: Sequence) -> Option<Digest> {
    Some(market.batch(market.batch_id(rollup, number)?)?.record.data.digest)
}
