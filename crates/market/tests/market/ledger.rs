//! Properties of the ledger, against a model that is too simple to be wrong.

use std::collections::BTreeMap;

use coppice_market::*;
use coppice_proof::Address;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::world::*;

const OWNERS: [Address; 3] = [ADA, BEN, STRANGER];

#[derive(Clone, Debug)]
enum Step {
    Order(Address, Instruction),
    Wait(Span),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let owner = || prop::sample::select(&OWNERS[..]);
    let amount = || {
        let round = (0..=4u64).prop_map(|quarters| FUNDS.0 / 4 * quarters);
        // The most that can be paid out of a round sum along with its fee, and one more.
        let fee = Rules::default().order_fee.0;
        let net =
            (round.clone(), 0..2u64).prop_map(move |(it, over)| it.saturating_sub(fee) + over);
        prop_oneof![4 => round, 2 => net, 2 => 0..3u64, 1 => Just(u64::MAX), 1 => any::<u64>()]
            .prop_map(Amount)
    };
    let instruction = prop_oneof![
        Just(Instruction::Faucet),
        (owner(), amount()).prop_map(|(to, amount)| Instruction::Transfer { to, amount }),
        amount().prop_map(Instruction::Stake),
        amount().prop_map(Instruction::Unbond),
        amount().prop_map(Instruction::Withdraw),
    ];
    let order = (owner(), instruction).prop_map(|(owner, it)| Step::Order(owner, it));
    let wait = prop::sample::select(&[1, 119_999, 120_000][..]).prop_map(|it| Step::Wait(Span(it)));
    prop::collection::vec(prop_oneof![5 => order, 1 => wait], 0..60)
}

/// Plain sums, which may go below zero or above any `Amount`.
#[derive(Default)]
struct Model {
    pots: BTreeMap<Pot, i128>,
    unbonded_at: BTreeMap<Address, LeaseTime>,
    orders: BTreeMap<Address, u64>,
}

impl Model {
    fn of(events: &[Event]) -> Model {
        let mut model = Model::default();
        for event in events {
            if let Event::Entry(entry) = event {
                model.shift(entry.from, entry.to, entry.amount);
            }
        }
        model
    }

    fn holds(&self, pot: Pot) -> i128 {
        self.pots.get(&pot).copied().unwrap_or_default()
    }

    fn shift(&mut self, from: Pot, to: Pot, amount: Amount) {
        *self.pots.entry(from).or_default() -= i128::from(amount.0);
        *self.pots.entry(to).or_default() += i128::from(amount.0);
    }

    /// Carries out the order if it should be accepted, and says whether it should.
    fn obey(&mut self, owner: Address, instruction: &Instruction, market: &Market) -> bool {
        let [balance, stake, unbonding] =
            [Pot::Balance, Pot::Stake, Pot::Unbonding].map(|pot| pot(owner));
        let is_ripe = |at: &LeaseTime| market.lease_time() - *at >= market.rules().unbonding_delay;
        let (from, to, amount) = match *instruction {
            Instruction::Faucet => {
                (Pot::Mint, balance, STAKE.saturating_sub(Amount(self.holds(balance) as u64)))
            }
            Instruction::Transfer { to, amount } => (balance, Pot::Balance(to), amount),
            Instruction::Stake(amount) => (balance, stake, amount),
            Instruction::Unbond(amount) => (stake, unbonding, amount),
            Instruction::Withdraw(amount) if self.unbonded_at.get(&owner).is_some_and(is_ripe) => {
                (unbonding, balance, amount)
            }
            _ => return false,
        };
        let can_pay = from == Pot::Mint || self.holds(from) >= amount.0.into();
        let is_free = match instruction {
            Instruction::Faucet => true,
            Instruction::Transfer { .. } => false,
            _ if from != balance && self.holds(from) == amount.0.into() => true,
            _ => self.orders.get(&owner).is_none_or(|&given| given < 16),
        };
        let fee = if is_free { Amount::ZERO } else { market.rules().order_fee };
        let spent = if from == balance { amount.0.into() } else { 0 };
        if amount == Amount::ZERO || !can_pay || self.holds(balance) < spent + i128::from(fee.0) {
            return false;
        }
        self.shift(from, to, amount);
        self.shift(balance, Pot::Burnt, fee);
        *self.orders.entry(owner).or_default() += 1;
        if to == unbonding {
            self.unbonded_at.insert(owner, market.lease_time());
        }
        true
    }

    fn assert_agrees_with(&self, market: &Market) {
        for owner in OWNERS {
            let AccountView { balance, stake, unbonding, .. } = market.account(owner);
            let pots = [Pot::Balance, Pot::Stake, Pot::Unbonding].map(|pot| self.holds(pot(owner)));
            assert_eq!([balance, stake, unbonding].map(|amount| i128::from(amount.0)), pots);
        }
        assert_eq!(-self.holds(Pot::Mint), market.supply().minted.0.into());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn an_order_is_accepted_exactly_when_it_can_be_paid_and_the_entries_explain_it(steps in steps()) {
        let mut world = World::new(Policy::Race, 0);
        let mut model = Model::of(&world.events);
        for step in steps {
            match step {
                Step::Wait(span) => world.wait_in_steps(span, world.market.rules().lease_clock_step),
                Step::Order(owner, instruction) => {
                    let is_due = model.obey(owner, &instruction, &world.market);
                    prop_assert_eq!(world.order(owner, instruction).is_ok(), is_due);
                }
            }
            model.assert_agrees_with(&world.market);
        }
        Model::of(&world.events).assert_agrees_with(&world.market);
    }

    #[test]
    fn a_fee_covers_every_reward_and_premium(price: u32, leaf: u32, merge: u32, levels in 0..=8u8) {
        let rules = Rules { price: Amount(price.into()), ..Rules::default() };
        let depth = coppice_proof::Depth::new(levels).unwrap();
        let [leaf, merge] = [leaf, merge].map(|work| coppice_proof::Work(work.into()));
        let settings = coppice_proof::StandInSettings::new(leaf, merge);
        let works = depth.tree().positions().map(|position| settings.work(position));
        let most: Amount = works.map(|work| rules.reward(work) + rules.premium(work)).sum();
        let fees = rules.fees(&settings.profile(depth), depth.tree(), None, |job| settings.work(job), 0);
        prop_assert_eq!(fees.fee, most);
    }
}
