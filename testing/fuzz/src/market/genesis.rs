//! The network in which a run takes place: usually an ordinary one, and sometimes an absurd one.

use coppice_market::{Amount, Genesis, Member, Policy, Rules};
use coppice_proof::{Address, SystemName};

use crate::dice::Dice;

/// Enough for the scheduler to keep some provers in reserve.
pub(super) const ACCOUNTS: usize = 40;
/// Stays out of the run, so that there is always someone to finish the work.
pub(super) const RESCUER: Address = account(ACCOUNTS);

pub(super) const fn account(number: usize) -> Address {
    Address([number as u8; 20])
}

pub(super) fn coordinator(number: usize) -> Member {
    Member {
        address: account(200 + number),
        rpc_url: "http://node:1".into(),
        peer: "node:2".into(),
    }
}

pub(super) fn systems() -> [SystemName; 2] {
    ["stand-in", "other"].map(|name| name.parse().expect("a valid name"))
}

/// Any genesis that passes validation.
pub(super) fn draw(dice: &mut Dice) -> Genesis {
    let policy = dice.pick(&[Policy::Race, Policy::Race, Policy::Timeout, Policy::Duplicate]);
    let ordinary = Genesis {
        rules: Rules { policy, ..Rules::default() },
        coordinators: (0..dice.pick(&[3, 1, 2, 5])).map(coordinator).collect(),
        systems: systems().into(),
        span_systems: systems().into(),
        balances: (0..=ACCOUNTS).map(|number| (account(number), Amount(1 << 40))).collect(),
        faucet: None,
        bridge: None,
    };
    let mut genesis = ordinary.clone();
    genesis.faucet = dice.one_in(2).then(|| Amount(dice.or_edge(1 << 41, 4)));
    if dice.one_in(2) {
        let most = Amount(u64::MAX / (ACCOUNTS as u64 + 1));
        genesis.balances.values_mut().for_each(|balance| *balance = most);
    }
    if dice.one_in(2) {
        (0..=dice.below(4)).for_each(|_| bend(&mut genesis.rules, dice));
    }
    if genesis.validate().is_ok() { genesis } else { ordinary }
}

fn bend(rules: &mut Rules, dice: &mut Dice) {
    let edge = dice.edge();
    let wide = [
        &mut rules.price.0,
        &mut rules.minimum_stake.0,
        &mut rules.registration_fee.0,
        &mut rules.order_fee.0,
        &mut rules.storage_price.0,
        &mut rules.check_price.0,
        &mut rules.reading_interval.0,
        &mut rules.heartbeat_interval.0,
        &mut rules.lease_clock_step.0,
        &mut rules.offer_lifetime.0,
        &mut rules.lease_allowance.0,
        &mut rules.make_good.0,
        &mut rules.slash_delay.0,
        &mut rules.verdict_lifetime.0,
        &mut rules.unbonding_delay.0,
    ];
    let narrow = [&mut rules.speedup, &mut rules.max_slots, &mut rules.max_backlog_limit];
    match dice.below(wide.len() + narrow.len()) {
        rule if rule < wide.len() => *wide[rule] = edge,
        rule => *narrow[rule - wide.len()] = edge as u32,
    }
}
