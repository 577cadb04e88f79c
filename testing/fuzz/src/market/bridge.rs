//! The same moves in a market with a bridge, among deposits, sightings, sheets and cash-outs.
//!
//! In half of the runs every sighting is true. The contract must then take each sheet, and pay everybody.
//! In the rest the members say anything, and the market must only keep its own books.

use coppice_chain_model::Chain;
use coppice_market::*;
use coppice_proof::{Address, Digest};

use super::clients::Clients;
use super::genesis::{self, account, coordinator};
use super::mischief::anyone;
use crate::dice::Dice;

const NETWORK: Digest = Digest([7; 32]);
const CONTRACT: BridgeContract =
    BridgeContract { chain_id: 1, address: account(250), token: account(251), unit: 1 };

pub(super) struct Bridged {
    pub(super) clients: Clients,
    chain: Chain,
    is_truthful: bool,
}

impl Bridged {
    pub(super) fn found(dice: &mut Dice) -> Bridged {
        let mut genesis = genesis::draw(dice);
        let opening = std::mem::take(&mut genesis.balances);
        genesis.coordinators = (0..genesis.coordinators.len().max(3)).map(coordinator).collect();
        genesis.bridge = Some(BridgeFounding { network: NETWORK, contract: CONTRACT });
        genesis.faucet = None;
        let clients = Clients::new(&genesis);
        let mut chain = Chain::deploy(NETWORK, &clients.coordinators().into_iter().collect());
        let block = chain.mine(1);
        opening.into_iter().for_each(|(to, amount)| block.deposit(to, amount).expect("it is live"));
        let mut bridged = Bridged { clients, chain, is_truthful: !dice.one_in(2) };
        bridged.sight(bridged.clients.coordinators(), |_| {});
        bridged
    }

    pub(super) fn make_a_move(&mut self, dice: &mut Dice) {
        match dice.below(16) {
            0 => self.deposit(dice),
            1 => self.cash_out(dice),
            2..=4 => self.pass_time(dice),
            5 if !self.is_truthful => self.lie(dice),
            6 if dice.one_in(32) => _ = self.chain.mine(1).freeze(),
            _ => self.clients.make_a_move(dice),
        }
        self.chain.head().assert_solvent();
    }

    /// Everybody escapes, and nothing is left.
    pub(super) fn wind_up(&mut self) {
        self.chain.mine(1).wind_up();
    }

    fn deposit(&mut self, dice: &mut Dice) {
        let deposited: Amount = self.chain.head().inbox.iter().map(|it| it.amount).sum();
        // The contract takes nothing that would overflow its total.
        let amount = dice.or_edge(1 << 30, 8).min(u64::MAX - deposited.0);
        if amount > 0 {
            _ = self.chain.mine(12).deposit(anyone(dice), Amount(amount));
        }
    }

    fn cash_out(&mut self, dice: &mut Dice) {
        let (owner, other) = (anyone(dice), anyone(dice));
        let all = self.clients.market().account(owner).balance.0;
        let (usual, to) = (dice.pick(&[all / 2, all, 1]), dice.pick(&[owner, other, DEAD_ADDRESS]));
        let instruction = Instruction::CashOut { to, amount: Amount(dice.or_edge(usual, 8)) };
        self.clients.referee.apply(Command::Order(self.clients.order(owner, instruction)));
        let block = self.chain.mine(12);
        _ = block.claim(dice.below(block.last_mature() + 1), owner);
    }

    fn pass_time(&mut self, dice: &mut Dice) {
        self.clients.tick(Span(1));
        let block = self.chain.mine(dice.pick(&[Bridge::SHEET_INTERVAL, 12]));
        let pending = self.clients.market().bridge().and_then(Bridge::pending_sheet);
        let is_new = |it: &PendingSheet| it.sheet.number > block.posted().number;
        if let Some(pending) = pending.filter(is_new).filter(|_| self.is_truthful) {
            assert!(matches!(block.post(pending), Ok(()) | Err("IsFrozen")));
        }
        self.sight(self.clients.most_coordinators(dice), |_| {});
    }

    fn lie(&mut self, dice: &mut Dice) {
        let bridge = self.bridge();
        let (kind, edge, to) = (dice.below(7), dice.edge(), anyone(dice));
        let (pending, number) =
            (bridge.pending_sheet().map(|it| it.sheet), bridge.inflow_count() + 1);
        let previous = self.chain.head().inbox.last().map(Inflow::hash);
        self.sight(self.clients.most_coordinators(dice), |sighting| {
            match (kind, pending, previous) {
                (0, ..) => sighting.time = edge,
                (1, ..) => sighting.serial = edge,
                (2, ..) => sighting.posted.time = edge,
                (3, Some(it), _) => {
                    sighting.posted =
                        PostedSheet { number: it.number, short_hash: it.short_hash(), time: edge }
                }
                (4, _, Some(previous)) => {
                    let inflow =
                        Inflow { number, previous, account: to, amount: Amount(edge), time: 0 };
                    sighting.inflows.push_front(inflow);
                }
                (5, ..) => sighting.read_after = Some(edge),
                _ => sighting.posted.number = edge,
            }
        });
    }

    fn sight(&mut self, members: Vec<Address>, falsify: impl Fn(&mut Sighting)) {
        // A word counts only once it has been repeated.
        for (place, coordinator) in members.repeat(2).into_iter().enumerate() {
            let (bridge, block) = (self.bridge(), self.chain.head());
            let inflows = block.inflows_after(bridge.inflow_count());
            let mut sighting = bridge.sighting_by(coordinator, block.state(), inflows);
            sighting.read_after = (place > 0).then_some(bridge.moment());
            falsify(&mut sighting);
            self.clients.referee.apply(Command::Sighting(sighting));
        }
    }

    fn bridge(&self) -> &Bridge {
        self.clients.market().bridge().expect("it was founded with one")
    }
}
