//! A market with a bridge, beside a model of its contract.

mod inflows;
mod leaving;
mod misled;
mod sheets;
mod solvency;
mod vectors;

use std::collections::BTreeSet;

use coppice_chain_model::Chain;
use coppice_market::*;
use coppice_proof::{Address, Digest, StandInSettings};

use crate::spans::genesis_with_spans;
use crate::world::*;

const NETWORK: Digest = Digest([7; 32]);
const CONTRACT: BridgeContract =
    BridgeContract { chain_id: 31_337, address: address(250), token: address(251), unit: 1 };
const HOUR: u64 = Bridge::SHEET_INTERVAL;

fn bridged_genesis() -> Genesis {
    let bridge = Some(BridgeFounding { network: NETWORK, contract: CONTRACT });
    Genesis { bridge, balances: [].into(), faucet: None, ..genesis_with_spans(Policy::Race) }
}

struct Bridged {
    world: World,
    chain: Chain,
}

impl Bridged {
    fn new() -> Bridged {
        Bridged::starting_from(&bridged_genesis())
    }

    fn starting_from(genesis: &Genesis) -> Bridged {
        let mut events = Vec::new();
        let market = Market::new(genesis, &mut events);
        let chain = Chain::deploy(NETWORK, &market.membership().present().addresses());
        let (workloads, boots) = Default::default();
        let world = World { market, events, workloads, boots, takes_custody: true };
        let mut scene = Bridged { world, chain };
        scene.clocks_read(Timestamp(1_000_000));
        scene
    }

    /// The operator, Ada and Ben have their funds, and kestrel is registered with a tree of `levels`.
    fn funded(genesis: &Genesis, levels: u8) -> Bridged {
        let mut scene = Bridged::starting_from(genesis);
        for account in [OPERATOR, ADA, BEN] {
            scene.chain.mine(12).deposit(account, FUNDS).unwrap();
        }
        scene.catch_up();
        let mut terms = registration(kestrel(0).rollup, levels);
        // Long proofs give spans something to save.
        let settings =
            StandInSettings { proof_bytes: 1 << 20, ..StandInSettings::new(LEAF, MERGE) };
        terms.profile = settings.profile(terms.profile.depth);
        scene.world.order(OPERATOR, Instruction::Register(terms)).unwrap();
        scene
    }

    fn bridge(&self) -> &Bridge {
        self.world.market.bridge().unwrap()
    }

    fn enrolled(&self) -> Vec<Address> {
        self.world.market.membership().enrolled().map(|it| it.address).collect()
    }

    fn clocks_read(&mut self, time: Timestamp) {
        for _ in 0..3 {
            self.enrolled().into_iter().for_each(|member| self.world.clock_reads(member, time));
            if self.world.market.now() == time {
                break;
            }
        }
    }

    fn wait(&mut self, seconds: u64) {
        (0..seconds).for_each(|_| self.clocks_read(self.world.market.now() + Span::seconds(1)));
    }

    /// What `coordinator` would say if its Ethereum node called this `block` finalized.
    fn sighting(&self, coordinator: Address, block: usize) -> Sighting {
        let contract = &self.chain.blocks[block];
        let is_repeat = self.bridge().awaits_repeat(coordinator, self.world.market.membership());
        Sighting {
            coordinator,
            serial: self.bridge().next_sighting(coordinator),
            read_after: is_repeat.then_some(self.bridge().moment()),
            time: contract.now,
            inflows: contract.inflows_after(self.bridge().inflow_count()).into(),
            posted: contract.posted(),
            is_frozen: contract.frozen_at.is_some(),
        }
    }

    fn say(&mut self, sighting: Sighting) {
        self.world.apply(Command::Sighting(sighting)).unwrap();
    }

    /// Those of these `members` for whom the market waits read their Ethereum nodes again, and find the same.
    fn repeat(&mut self, members: &[Address]) {
        for &member in members {
            let (bridge, known) = (self.bridge(), self.world.market.membership());
            if bridge.awaits_repeat(member, known) {
                let (serial, read_after) = (bridge.next_sighting(member), Some(bridge.moment()));
                self.say(Sighting {
                    serial,
                    read_after,
                    ..bridge.sighting_of(member).unwrap().clone()
                });
            }
        }
    }

    /// Everybody stands by its last word.
    fn all_repeat(&mut self) {
        self.repeat(&self.enrolled());
    }

    fn sight(&mut self, members: &[Address]) {
        members.iter().for_each(|&it| self.say(self.sighting(it, self.chain.finalized)));
        self.all_repeat();
    }

    /// The whole chain is finalized, and every member sees that.
    fn catch_up(&mut self) {
        self.chain.finalize();
        self.sight(&self.enrolled());
    }

    /// An hour passes on the chain, and the sheet that this makes due is completed.
    fn cut(&mut self) -> BalanceSheet {
        self.chain.mine(HOUR);
        self.catch_up();
        self.wait(1);
        self.bridge().pending_sheet().expect("one is due").sheet
    }

    fn post(&mut self) -> Result<(), &'static str> {
        let pending = self.world.market.bridge().unwrap().pending_sheet();
        self.chain.mine(12).post(pending.ok_or("none is pending")?)
    }

    fn settle(&mut self) {
        self.post().unwrap();
        self.catch_up();
    }

    fn cash_out(&mut self, account: Address, to: Address, amount: Amount) -> Answer {
        self.world.order(account, Instruction::CashOut { to, amount })
    }

    /// All present members consent that these be the `members`.
    fn agree_on(&mut self, members: &[Address]) {
        let known = self.world.market.membership().clone();
        let proposal = known.propose(members.iter().copied().map(member).collect());
        for member in known.present().addresses() {
            self.world.consent(member, &proposal).unwrap();
        }
    }

    /// Takes the change under way through its present stage.
    fn end_stage(&mut self) -> Result<(), Refusal> {
        let known = self.world.market.membership().clone();
        let (serial, stage) = (known.latest().serial, known.stage().unwrap());
        let incoming: BTreeSet<Address> = known.latest().addresses();
        if stage == Stage::Joint {
            for member in known.present().addresses() {
                self.world.endorse(member, Stage::Learning)?;
            }
            for &member in &incoming {
                self.world.endorse(member, Stage::Joint)?;
            }
        }
        for coordinator in incoming {
            if self.world.market.membership().stage() == Some(stage) {
                let time = self.world.market.lease_time();
                self.world.apply(Command::Ready(Readiness { coordinator, serial, stage, time }))?;
            }
        }
        self.all_repeat();
        Ok(())
    }

    fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.world.events.iter().filter_map(|event| match event {
            Event::Entry(entry) => Some(entry),
            _ => None,
        })
    }
}
