//! Who is connected, and who has to go when there is no more room.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::FarmSize;
use coppice_proof::Address;
use tokio::time::Instant;

use crate::visitor::Number;
use crate::{Allowance, Class, Limits, Port, Role, Visitor};

/// One stake buys only so much. The oldest gives way, as it may well be dead.
const REGULARS_PER_STAKE: usize = 8;
/// A machine at work has its stream, and perhaps a dead one, or a call that was hedged to this node.
const REGULARS_PER_BOND: usize = 2;
/// The least time between two warnings that the seats are taken.
const WARNING_INTERVAL: Duration = Duration::from_mins(1);

/// How many regulars one account may have. A farm gets what its stake would buy if it were divided,
/// or else enough for every machine that the market has given work to.
fn most_regulars(FarmSize { staked_machines, bonded_machines }: FarmSize) -> usize {
    (REGULARS_PER_STAKE * staked_machines.max(1)).max(REGULARS_PER_BOND * bonded_machines)
}

pub(crate) struct ConnectionTable {
    limits: Limits,
    next: Number,
    seats: BTreeMap<Number, Seat>,
    sources: BTreeMap<IpAddr, Source>,
    /// Each source's count of strangers, and its oldest. The last is the first to go.
    crowds: BTreeSet<(usize, Reverse<Number>)>,
    strangers: usize,
    regulars: BTreeMap<Address, VecDeque<Number>>,
    /// The number of regulars in each [`Role`].
    regulars_by_role: [usize; 4],
    warned_at: Option<Instant>,
}

struct Seat {
    visitor: Arc<Visitor>,
    source: IpAddr,
    /// Whom a regular acts for, and how.
    account: Option<(Address, Role)>,
}

struct Source {
    allowance: Arc<Allowance>,
    strangers: BTreeSet<Number>,
}

impl Source {
    fn new() -> Source {
        Source { allowance: Arc::new(Allowance::of_source()), strangers: BTreeSet::new() }
    }

    fn crowd(&self) -> Option<(usize, Reverse<Number>)> {
        self.strangers.first().map(|oldest| (self.strangers.len(), Reverse(*oldest)))
    }

    /// A source is remembered while it owes anything, or hanging up would clear its debts.
    fn matters(&self, now: Instant) -> bool {
        Arc::strong_count(&self.allowance) > 1
            || !self.allowance.handshakes.lock().is_full(now)
            || !self.allowance.purses.are_full(now)
    }
}

impl ConnectionTable {
    pub(crate) fn new(limits: Limits) -> ConnectionTable {
        ConnectionTable {
            limits,
            next: Number::default(),
            seats: BTreeMap::new(),
            sources: BTreeMap::new(),
            crowds: BTreeSet::new(),
            strangers: 0,
            regulars: BTreeMap::new(),
            regulars_by_role: [0; 4],
            warned_at: None,
        }
    }

    /// Seats a stranger, in another stranger's place if the seats are taken.
    ///
    /// One that would only wait in line for a handshake displaces nobody. The oldest of its source is
    /// the one whose turn has just come, so no handshake would ever be finished.
    pub(crate) fn enter(&mut self, port: &Arc<Port>, source: IpAddr) -> Option<Arc<Visitor>> {
        while self.seats.len() >= self.limits.connections || self.strangers >= self.limits.strangers
        {
            if self.sources.get(&source).is_some_and(|source| source.allowance.has_a_line()) {
                return None;
            }
            let &(_, Reverse(oldest)) = self.crowds.last()?;
            self.dismiss(oldest);
        }
        let number = self.next;
        self.next.0 += 1;
        let allowance = self.sources.entry(source).or_insert_with(Source::new).allowance.clone();
        let visitor = Arc::new(Visitor::new(number, port.clone(), allowance));
        self.seats.insert(number, Seat { visitor: visitor.clone(), source, account: None });
        self.set_stranger(number, source, true);
        Some(visitor)
    }

    /// Makes a stranger a regular of `account`, if its `role` has a seat left.
    pub(crate) fn promote(&mut self, number: Number, account: Address, role: Role, size: FarmSize) {
        if self.seats.get(&number).is_none_or(|seat| seat.account.is_some()) {
            return;
        }
        if let Some(regulars) = self.regulars.get(&account)
            && regulars.len() >= most_regulars(size)
        {
            self.demote(regulars[0]);
        }
        if self.regulars_by_role.iter().sum::<usize>() >= self.limits.regulars()
            || self.regulars_by_role[role as usize] >= self.limits.regulars_of_one_role()
        {
            return self.warn_of_no_seat(role);
        }
        self.regulars.entry(account).or_default().push_back(number);
        self.reseat(number, Some((account, role)));
    }

    fn warn_of_no_seat(&mut self, role: Role) {
        if self.warned_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
            self.warned_at = Some(Instant::now());
            tracing::warn!(
                ?role,
                connections = self.limits.connections,
                "there are too many clients, so some may be disconnected; \
                 raise `limits.connections` and the limit on open files"
            );
        }
    }

    /// Makes a regular a stranger.
    pub(crate) fn demote(&mut self, number: Number) {
        if let Some((account, _)) = self.seats.get(&number).and_then(|seat| seat.account) {
            self.strike_off(number, account);
            self.reseat(number, None);
        }
    }

    /// Ends a connection, if it has not ended already.
    pub(crate) fn dismiss(&mut self, number: Number) {
        let Some(Seat { visitor, source, account }) = self.seats.remove(&number) else { return };
        visitor.dismissal.cancel();
        let Some((account, role)) = account else {
            return self.set_stranger(number, source, false);
        };
        self.regulars_by_role[role as usize] -= 1;
        self.strike_off(number, account);
    }

    fn strike_off(&mut self, number: Number, account: Address) {
        let regulars = self.regulars.entry(account).or_default();
        regulars.retain(|other| *other != number);
        if regulars.is_empty() {
            self.regulars.remove(&account);
        }
    }

    /// Dismisses the idle, and those who hold most of a class's memory when it holds too much.
    pub(crate) fn sweep(&mut self) {
        let now = Instant::now();
        let (mut idle, mut strangers, mut regulars) = (Vec::new(), Vec::new(), Vec::new());
        for (&number, Seat { visitor, account, .. }) in &self.seats {
            match (visitor.burden(now), account) {
                (None, _) => idle.push(number),
                (Some(bytes), None) => strangers.push((bytes, number)),
                (Some(bytes), Some(_)) => regulars.push((bytes, number)),
            }
        }
        idle.into_iter().for_each(|number| self.dismiss(number));
        self.shed(strangers, self.limits.stranger_memory);
        self.shed(regulars, self.limits.regular_memory);
        self.sources.retain(|_, source| source.matters(now));
    }

    /// Dismisses those who leave their answers lying, until a class's room has no `shortage`.
    pub(crate) fn clear_room(&mut self, class: Class, shortage: u64) {
        if shortage > 0 {
            let now = Instant::now();
            let overdue = |(&number, seat): (&Number, &Seat)| {
                Some((seat.visitor.overdue_answers(class, now)?, number))
            };
            let overdue = Vec::from_iter(self.seats.iter().filter_map(overdue));
            let total: u64 = overdue.iter().map(|(bytes, _)| bytes).sum();
            self.shed(overdue, total.saturating_sub(shortage));
        }
    }

    fn shed(&mut self, mut burdens: Vec<(u64, Number)>, limit: u64) {
        let mut total: u64 = burdens.iter().map(|(bytes, _)| bytes).sum();
        if total > limit {
            burdens.sort_unstable();
        }
        while total > limit
            && let Some((bytes, number)) = burdens.pop()
        {
            self.dismiss(number);
            total -= bytes;
        }
    }

    fn reseat(&mut self, number: Number, account: Option<(Address, Role)>) {
        let seat = self.seats.get_mut(&number).expect("only the seated are moved");
        if let Some((_, role)) = std::mem::replace(&mut seat.account, account) {
            self.regulars_by_role[role as usize] -= 1;
        }
        if let Some((_, role)) = account {
            self.regulars_by_role[role as usize] += 1;
        }
        seat.visitor.move_to(if account.is_some() { Class::Regular } else { Class::Stranger });
        let source = seat.source;
        self.set_stranger(number, source, account.is_none());
    }

    fn set_stranger(&mut self, number: Number, source: IpAddr, is_stranger: bool) {
        let source = self.sources.get_mut(&source).expect("a source outlives its visitors");
        if let Some(crowd) = source.crowd() {
            self.crowds.remove(&crowd);
        }
        match is_stranger {
            true => self.strangers += usize::from(source.strangers.insert(number)),
            false => self.strangers -= usize::from(source.strangers.remove(&number)),
        }
        self.crowds.extend(source.crowd());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn port(connections: usize, strangers: usize) -> Arc<Port> {
        Port::new(Limits { connections, strangers, stranger_memory: 100, regular_memory: 100 })
    }

    fn enter(port: &Arc<Port>, source: u8) -> Option<Arc<Visitor>> {
        port.table.lock().enter(port, [10, 0, 0, source].into())
    }

    fn regular(port: &Arc<Port>, account: u8) -> Arc<Visitor> {
        acting_as(Role::Prover, port, account)
    }

    fn acting_as(role: Role, port: &Arc<Port>, account: u8) -> Arc<Visitor> {
        enter(port, 1)
            .inspect(|visitor| visitor.promote([account; 20].into(), role, FarmSize::default))
            .unwrap()
    }

    fn stays(visitor: &Visitor) -> bool {
        !visitor.dismissal.is_cancelled()
    }

    #[test]
    fn a_crowd_displaces_neither_regulars_nor_another_source_s_strangers() {
        let port = port(100, 10);
        let (regular, outsider) = (regular(&port, 1), enter(&port, 2).unwrap());
        let crowd: Vec<_> = (0..1_000).filter_map(|_| enter(&port, 1)).collect();
        assert!(stays(&regular) && stays(&outsider));
        assert_eq!(crowd.iter().position(|visitor| stays(visitor)), Some(991));
    }

    #[test]
    fn one_account_cannot_take_every_seat() {
        let port = port(20, 20);
        let replays: Vec<_> = (0..100).map(|_| regular(&port, 1)).collect();
        assert_eq!(replays.iter().filter(|it| it.class() == Class::Regular).count(), 8);
        let others = [2, 3].map(|account| regular(&port, account));
        assert!(others.iter().all(|other| stays(other) && other.class() == Class::Regular));
    }

    #[test]
    fn no_role_takes_the_seats_of_strangers_or_of_another_role() {
        for (many, few) in [(Role::Prover, Role::Operator), (Role::Operator, Role::Prover)] {
            let port = port(128, 8_192);
            let crowd = Vec::from_iter((0..200).map(|account| acting_as(many, &port, account)));
            let (probe, other) = (enter(&port, 2).unwrap(), acting_as(few, &port, 255));
            (0..1_000).for_each(|_| _ = acting_as(many, &port, 200));
            assert!(stays(&probe) && stays(&other));
            assert_eq!(crowd.iter().position(|visitor| !stays(visitor)), Some(84));

            drop(crowd[0].clone().stay(async {}));
            crowd[1].demote();
            let next = [201, 202, 203].map(|account| acting_as(many, &port, account).class());
            assert_eq!(next, [Class::Regular, Class::Regular, Class::Stranger]);
        }
    }

    #[test]
    fn a_farm_has_seats_for_its_stake_or_for_its_machines_at_work() {
        let regulars = |staked_machines, bonded_machines| {
            let (port, size) = (port(1_000, 1_000), FarmSize { staked_machines, bonded_machines });
            let farm: Vec<_> = (0..500).filter_map(|_| enter(&port, 1)).collect();
            farm.iter().for_each(|machine| machine.promote(Address::ZERO, Role::Prover, || size));
            farm.iter().filter(|machine| machine.class() == Class::Regular).count()
        };
        assert_eq!([regulars(1, 1), regulars(10, 0), regulars(1, 250)], [8, 80, 500]);
    }

    #[test]
    fn a_third_of_twenty_thousand_provers_may_come_at_once_from_one_address() {
        let port = Port::new(Limits::default());
        let _settled: Vec<_> = (0..=255).map(|account| regular(&port, account)).collect();
        let rush: Vec<_> = (0..6_700).filter_map(|_| enter(&port, 1)).collect();
        let goes_at_once = |it: &Visitor| it.turn_to_shake_hands().now_or_never().is_some();
        assert!(rush.iter().all(|visitor| stays(visitor) && goes_at_once(visitor)));
    }

    /// Whether one connection gets through its handshake, which `takes` so long.
    async fn shake_hands(port: &Arc<Port>, takes: Duration) -> bool {
        let (Some(visitor), mut is_done) = (enter(port, 1), false) else { return false };
        let visit = async {
            visitor.turn_to_shake_hands().await;
            if !takes.is_zero() {
                tokio::time::sleep(takes).await;
            }
            is_done = true;
        };
        visitor.clone().stay(visit).await;
        is_done
    }

    /// Whether one connection gets as far as its handshake.
    async fn knock(port: &Arc<Port>) -> bool {
        shake_hands(port, Duration::ZERO).await
    }

    /// Each connection of a flood is made anew as soon as it ends. There are 64 seats for strangers.
    async fn flooded_by(connections: usize) -> Arc<Port> {
        let port = port(100, 64);
        for port in vec![port.clone(); connections] {
            tokio::spawn(async move {
                loop {
                    knock(&port).await;
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            });
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        port
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_gets_its_turn_during_a_flood_from_its_own_address() {
        let port = flooded_by(60).await;
        for _ in 0..20 {
            assert!(knock(&port).await, "the newcomer is turned away");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_that_tries_again_gets_in_though_its_own_address_overfills_the_seats() {
        let port = flooded_by(100).await;
        for _ in 0..500 {
            if shake_hands(&port, Duration::from_millis(10)).await {
                return;
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        panic!("no handshake is ever finished");
    }

    /// A limit: see `journal/bugs/handshake-line.md`. Whichever of these is the newcomer, the port sees the same.
    #[tokio::test(start_paused = true)]
    async fn of_more_connections_from_one_address_than_there_are_seats_some_must_try_again() {
        let port = flooded_by(100).await;
        let just_before_it: Vec<_> = (0..64).filter_map(|_| enter(&port, 1)).collect();
        assert!(!knock(&port).await);
        let outsider = enter(&port, 2).unwrap();
        outsider.turn_to_shake_hands().await;
        assert!(stays(&outsider) && just_before_it.len() < 64);
    }

    #[tokio::test(start_paused = true)]
    async fn the_sweep_takes_the_heaviest_and_then_the_idle() {
        let port = port(10, 10);
        let [light, heavy, idle] = [1, 1, 1].map(|source| enter(&port, source).unwrap());
        let regular = regular(&port, 1);
        let _held = [light.hold(30), heavy.hold(80), regular.hold(90)];
        port.table.lock().sweep();
        assert_eq!(
            [&light, &heavy, &idle, &regular].map(|it| stays(it)),
            [true, false, true, true]
        );

        tokio::time::advance(Duration::from_secs(3_600)).await;
        port.table.lock().sweep();
        assert_eq!([&light, &idle].map(|it| stays(it)), [true, false]);
    }
}
