//! Whatever happens on the chain and in the market, the bridge can pay all that it owes, and pays it once.
//!
//! The members whose numbers end in 4, 5, 9 or 0 are false, and tell the same lies. They are always a minority.

use std::collections::BTreeMap;

use coppice_market::Instruction::*;
use coppice_market::*;
use coppice_pages::Page;
use coppice_proof::{Address, Work};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Bridged, HOUR, bridged_genesis};
use crate::world::*;
use coppice_chain_model::DISPUTE_PERIOD;

const OWNERS: [Address; 6] = [OPERATOR, ADA, BEN, address(4), address(5), DEAD_ADDRESS];

/// How often each rare thing has happened.
type Tally = BTreeMap<&'static str, usize>;
/// Each kind of step, with its weight.
type Menu = [(u32, fn(&mut Play))];

const EVERYTHING: &Menu = &[
    (6, Play::deposit),
    (10, Play::move_the_chain),
    (14, Play::sight),
    (6, Play::lie),
    (8, Play::relay),
    (6, Play::collect),
    (4, Play::change_members),
    (12, Play::order),
    (4, Play::submit),
    (2, Play::abandon_or_hand_over),
    (14, Play::work),
    (6, Play::pass_time),
];

struct Play {
    scene: Bridged,
    random: StdRng,
    tally: Tally,
    next_member: u8,
    may_freeze: bool,
}

fn is_false(member: Address) -> bool {
    matches!(member.0[0] % 5, 4 | 0)
}

/// The holdings after these `entries`, worked out from them alone.
fn holdings_after<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<Holding> {
    let (mut payers, mut sums) = (BTreeMap::new(), BTreeMap::<Address, [i128; 2]>::new());
    for entry in entries {
        if let (Pot::Balance(payer), Pot::Escrow(batch)) = (entry.from, entry.to) {
            payers.insert(batch, payer);
        }
        for (pot, sign) in [(entry.from, -1), (entry.to, 1)] {
            let (owner, column) = match pot {
                Pot::Mint => continue,
                Pot::Burnt => (DEAD_ADDRESS, 0),
                Pot::CashedOut(owner) => (owner, 0),
                Pot::Escrow(batch) => (payers[&batch], 1),
                _ => (pot.account().unwrap(), 1),
            };
            sums.entry(owner).or_default()[column] += sign * i128::from(entry.amount.0);
        }
    }
    let holding = |(owner, sums): (Address, [i128; 2])| {
        let [cashed_out, held] = sums.map(|sum| Amount(sum.try_into().unwrap()));
        Holding { owner, cashed_out, held }
    };
    sums.into_iter().map(holding).collect()
}

impl Play {
    fn new(seed: u64) -> Play {
        let mut genesis = bridged_genesis();
        genesis.rules =
            Rules { lease_clock_step: Span::seconds(1), ..Rules::default().sped_up(20) };
        let mut scene = Bridged::funded(&genesis, 2);
        scene.world.join(ADA, 4);
        scene.world.join(BEN, 1);
        let (random, tally) = (StdRng::seed_from_u64(seed), Tally::new());
        Play { scene, random, tally, next_member: 206, may_freeze: seed % 4 == 3 }
    }

    fn count(&mut self, what: &'static str, has_happened: bool) {
        *self.tally.entry(what).or_default() += usize::from(has_happened);
    }

    fn pick<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        items.choose(&mut self.random).cloned()
    }

    fn owner(&mut self) -> Address {
        self.pick(&OWNERS).unwrap()
    }

    fn deposit(&mut self) {
        let (account, amount) = (self.owner(), Amount(self.random.random_range(1..=FUNDS.0)));
        _ = self.scene.chain.mine(12).deposit(account, amount);
    }

    fn move_the_chain(&mut self) {
        let chain = &mut self.scene.chain;
        let (inflows, sheets) = (chain.head().inbox.len(), chain.head().sheets.len());
        match self.random.random_range(0..40) {
            0 if self.may_freeze => _ = chain.mine(12).freeze(),
            0..10 => chain.reorganise(self.random.random_range(1..8)),
            10..22 => _ = chain.mine(HOUR),
            _ => chain.finalized = self.random.random_range(chain.finalized..chain.blocks.len()),
        }
        let is_lost = [chain.head().inbox.len() < inflows, chain.head().sheets.len() < sheets];
        self.count("a reorg drops an inflow", is_lost[0]);
        self.count("a reorg drops a sheet", is_lost[1]);
    }

    /// Some members are down, and the nodes of others lag.
    fn sight(&mut self) {
        for member in self.scene.enrolled() {
            if self.random.random_ratio(if is_false(member) { 1 } else { 3 }, 4) {
                let lag = self.pick(&[0, 0, 0, 3]).unwrap();
                let block = self.scene.chain.finalized.saturating_sub(lag);
                self.scene.say(self.scene.sighting(member, block));
            }
        }
        self.scene.all_repeat();
    }

    fn lie(&mut self) {
        let (kind, scene) = (self.random.random_range(0..7), &mut self.scene);
        for member in scene.enrolled().into_iter().filter(|&it| is_false(it)) {
            let block = if kind < 2 { scene.chain.blocks.len() - 1 } else { scene.chain.finalized };
            let mut lie = scene.sighting(member, block);
            match kind {
                1 => lie.inflows.iter_mut().take(1).for_each(|it| it.account = STRANGER),
                2 => lie.time = 1,
                3 => lie.time = u64::MAX,
                4 => lie.is_frozen = true,
                5 => lie.posted.time += 100 * HOUR,
                6 => {
                    let Some(PendingSheet { sheet, .. }) = scene.bridge().pending_sheet() else {
                        return;
                    };
                    let BalanceSheet { number, time, .. } = sheet;
                    lie.posted = PostedSheet { number, short_hash: sheet.short_hash(), time };
                }
                _ => {}
            }
            scene.say(lie);
        }
        scene.all_repeat();
    }

    /// The contract takes every pending sheet that it lacks, and that is the ledger's at its point.
    fn relay(&mut self) {
        let Some(sheet) = self.scene.bridge().pending_sheet().map(|it| it.sheet) else { return };
        let head = self.scene.chain.head();
        if head.posted().number == sheet.number || head.frozen_at.is_some() {
            return assert!(self.scene.post().is_err());
        }
        self.scene.post().unwrap();
        let published = self.scene.chain.head().sheets[sheet.number as usize].0.iter();
        let expected = holdings_after(self.scene.entries().take(sheet.entry_count as usize));
        assert_eq!(Vec::from_iter(published), expected);
        self.count("a sheet is posted", true);
    }

    /// Somebody tries every way to be paid, by any sheet.
    fn collect(&mut self) {
        let (owner, inbox) = (self.owner(), self.scene.chain.head().inbox.clone());
        let inflow = self.pick(&inbox).unwrap();
        let contract = self.scene.chain.mine(12);
        let claim = contract.claim(self.random.random_range(0..contract.sheets.len()), owner);
        _ = (contract.escape(owner), contract.refund(inflow));
        self.count("a cash-out is claimed", claim.is_ok() && owner != DEAD_ADDRESS);
    }

    fn change_members(&mut self) {
        let known = self.scene.world.market.membership().clone();
        if known.stage() == Some(Stage::Joint)
            || known.stage().is_some() && self.random.random_ratio(5, 6)
        {
            self.scene.wait(1);
            let refusal = self.scene.end_stage().err().map(|it| it.code());
            let is_held_back = refusal == Some(RefusalCode::ChangeUnderWay);
            assert!(is_held_back || refusal.is_none_or(|it| it == RefusalCode::StaleSighting));
            self.count("a change waits for the chain", is_held_back);
            return self.count(
                "an era begins",
                self.scene.world.market.membership().eras.len() > known.eras.len(),
            );
        }
        let mut members = Vec::from_iter(known.present().addresses());
        members.retain(|_| self.random.random_ratio(2, 3));
        while members.len() < 3
            || members.iter().filter(|&&it| is_false(it)).count() * 2 >= members.len()
        {
            let mut newcomer = address(self.next_member);
            newcomer.0[1] = known.latest().serial as u8;
            members.push(newcomer);
            self.next_member = 206 + (self.next_member - 205) % 40;
        }
        self.scene.wait(1);
        self.scene.agree_on(&members);
    }

    fn order(&mut self) {
        let (account, to) = (self.pick(&OWNERS[..5]).unwrap(), self.owner());
        let state = self.scene.world.market.account(account);
        let halves = self.random.random_range(1..=2);
        let most = |it: Amount| it.scaled(halves, 2);
        let instructions = [
            Transfer { to, amount: state.balance.scaled(1, 5) },
            CashOut { to, amount: state.balance.scaled(1, 5) },
            CashOut { to, amount: most(state.balance) },
            Stake(STAKE),
            Stake(STAKE),
            Unbond(most(state.stake - state.bonded)),
            Withdraw(state.unbonding),
        ];
        let instruction = self.pick(&instructions).unwrap();
        _ = self.scene.world.order(account, instruction);
    }

    fn verdicts(&self) -> Vec<Verdict> {
        let (world, members) =
            (&self.scene.world, self.scene.world.market.membership().quorum().members());
        members
            .into_iter()
            .map(|coordinator| Verdict { coordinator, ..world.verdicts()[0] })
            .collect()
    }

    fn kestrel(&self) -> RollupView {
        self.scene.world.market.rollup(kestrel(0).rollup).unwrap()
    }

    fn submit(&mut self) {
        let rollup = self.kestrel();
        let mut vetted = self.scene.world.submission(rollup.next_batch(), "data");
        vetted.signed = signed(rollup.operator, vetted.signed.request);
        vetted.finding.manifest.leaves.iter_mut().for_each(|leaf| leaf.work = Work(200));
        (vetted.finding.manifest.merge_work, vetted.verdicts) = (Work(100), self.verdicts());
        let BatchFinding { profile, manifest, .. } = &vetted.finding;
        let rules = self.scene.world.market.rules();
        let price = rules.fees(profile, manifest.tree(), None, |_| Work(0), 4).handling_fee;
        if let Ok(Receipt::Admitted(it)) = self.scene.world.apply(Command::Submit(vetted)) {
            self.count("a handling fee is prepaid", it.handling_fee < price);
        }
    }

    fn abandon_or_hand_over(&mut self) {
        let (RollupView { operator, epoch, next_final: from, .. }, rollup) =
            (self.kestrel(), kestrel(0).rollup);
        let (heir, world) = (self.pick(&OWNERS[..5]).unwrap(), &mut self.scene.world);
        if self.random.random_ratio(1, 2) {
            let request = signed(operator, Abandon { rollup, from, epoch, data: None });
            let answer = world.apply(Command::Abandon(request));
            let reserves =
                matches!(answer, Ok(Receipt::Abandoned(it)) if it.reserved > Amount::ZERO);
            return self.count("an abandon leaves escrow", reserves);
        }
        _ = world.order(operator, OfferRollup { rollup, to: Some(heir) });
        let has_escrow = world.market.supply().escrowed > Amount::ZERO;
        let is_done = world.order(heir, AcceptRollup(rollup)).is_ok() && heir != operator;
        self.count("escrow outlives its payer's rollup", is_done && has_escrow);
    }

    /// A prover claims, proves, forges, or lets a lease run out.
    fn work(&mut self) {
        let (prover, slots) = self.pick(&[(ADA, 4), (BEN, 1)]).unwrap();
        _ = self.scene.world.announce(prover, slots);
        for lease in self.scene.world.assignments(prover) {
            _ = self.scene.world.claim(&lease);
            if self.random.random_ratio(1, 2) {
                let delivery = self.scene.world.delivery(&lease, self.random.random_ratio(7, 8));
                let vetted = Vetted { verdicts: self.verdicts(), ..delivery };
                let answer = self.scene.world.apply(Command::Deliver(vetted));
                let wins = matches!(answer, Ok(Receipt::Delivered(LeaseOutcome::Won { .. })));
                self.count("a span wins", wins && lease.span.is_some());
            }
        }
    }

    fn pass_time(&mut self) {
        let seconds = self.pick(&[1, 1, 1, 12]).unwrap();
        self.scene.wait(seconds);
    }

    fn check(&self) {
        let (Bridged { chain, world }, bridge) = (&self.scene, self.scene.bridge());
        chain.head().assert_solvent();
        let finalized = &chain.blocks[chain.finalized];
        let minted = self.scene.entries().filter(|it| it.from == Pot::Mint);
        let credit =
            |it: &Inflow| (Reason::Deposit(it.number), Pot::Balance(it.account), it.amount);
        let credits = finalized.inbox[..bridge.inflow_count() as usize].iter().map(credit);
        assert!(minted.map(|it| (it.reason, it.to, it.amount)).eq(credits));

        let settled = bridge.settled_sheet();
        assert_eq!(finalized.sheets[settled.number as usize].0.sheet(), settled);
        assert!(finalized.frozen_at.is_some() || !bridge.is_frozen());
        assert_eq!(bridge.compare_with_chain(chain.head().posted()), ChainComparison::Agrees);
        let known = world.market.membership();
        let can_sign = [known.present(), known.latest()].map(|it| committee_hash(&it.addresses()));
        assert!(bridge.is_frozen() || can_sign.contains(&chain.head().committee));
    }

    fn run(&mut self, menu: &Menu, steps: usize) {
        for _ in 0..steps {
            menu.choose_weighted(&mut self.random, |it| it.0).unwrap().1(self);
            self.check();
        }
    }

    /// Every coordinator is destroyed. Each owner ends with exactly what the ledger gave it, however often it asks.
    fn escape(&mut self) {
        self.count("the market sees a freeze", self.scene.bridge().is_frozen());
        let contract = self.scene.chain.mine(self.random.random_range(0..DISPUTE_PERIOD));
        _ = contract.freeze();
        for _ in 0..2 {
            OWNERS.iter().for_each(|&it| {
                _ = (contract.escape(it), contract.claim(contract.last_mature(), it))
            });
            contract.inbox.clone().into_iter().for_each(|it| _ = contract.refund(it));
        }
        let contract = self.scene.chain.head();
        let last = contract.sheets[contract.last_mature()].0.sheet();
        let mut due = BTreeMap::<Address, Amount>::new();
        let holdings = holdings_after(self.scene.entries().take(last.entry_count as usize));
        let refunds =
            contract.inbox[last.inflow_count as usize..].iter().map(|it| (it.account, it.amount));
        for (owner, amount) in
            holdings.iter().map(|it| (it.owner, it.cashed_out + it.held)).chain(refunds)
        {
            *due.entry(owner).or_default() += amount;
        }
        due.retain(|_, amount| *amount > Amount::ZERO);
        assert_eq!((contract.balance, &contract.sent), (Amount::ZERO, &due));
    }
}

fn play(seed: u64) -> Tally {
    let mut play = Play::new(seed);
    play.run(EVERYTHING, 300);
    let market = &play.scene.world.market;
    let restored: Market = postcard::from_bytes(&postcard::to_stdvec(market).unwrap()).unwrap();
    assert!(restored == *market);
    assert_eq!(Page::seal(&restored.into()), Page::seal(&market.clone().into()));
    play.escape();
    for slash in Vec::from_iter(play.scene.world.slashes().into_iter().cloned()) {
        play.count("a forger is slashed", matches!(slash.evidence, Evidence::Forgery { .. }));
        play.count("a staller is slashed", matches!(slash.evidence, Evidence::Expiry { .. }));
    }
    play.tally
}

#[test]
fn in_a_thousand_runs_the_bridge_can_always_pay_what_it_owes_and_pays_nobody_twice() {
    let mut runs_with = Tally::new();
    for seed in 0..1_000 {
        let tally = std::panic::catch_unwind(|| play(seed));
        for (what, count) in tally.unwrap_or_else(|_| panic!("seed {seed} fails")) {
            *runs_with.entry(what).or_default() += count.min(1);
        }
    }
    println!("{runs_with:#?}");
    assert!(runs_with.values().all(|&runs| runs >= 50), "too rare: {runs_with:#?}");
}

#[test]
fn of_a_thousand_inflows_under_reorgs_and_lies_each_finalized_one_is_credited_once_and_no_other() {
    let mut play = Play::new(0);
    let menu: &Menu = &[
        (12, Play::deposit),
        (8, Play::move_the_chain),
        (2, Play::sight),
        (2, Play::lie),
        (1, Play::relay),
        (1, Play::change_members),
    ];
    while play.scene.chain.head().inbox.len() < 1_000 {
        play.run(menu, 1);
    }
    play.scene.catch_up();
    play.check();
    assert_eq!(play.scene.bridge().inflow_count(), 1_000);
    assert!(
        play.tally["a reorg drops an inflow"] >= 20 && play.tally["an era begins"] >= 2,
        "{:?}",
        play.tally
    );
}
