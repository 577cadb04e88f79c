//! The chain of a run whose network has a bridge, and each coordinator's node of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use coppice_chain_model::Chain;
use coppice_lab::cast::Seed;
use coppice_market::{Amount, BridgeContract};
use coppice_proof::Address;
use coppice_protocol::GenesisFile;
use coppice_testbed::EthereumNode;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IteratorRandom;

pub(crate) const CONTRACT: BridgeContract = BridgeContract {
    chain_id: 31_337,
    address: Address([250; 20]),
    token: Address([251; 20]),
    unit: 1,
};
/// These get cash-outs, and nothing else.
pub(crate) const PAYEES: [Address; 2] = [Address([240; 20]), Address([241; 20])];

pub(crate) struct Ethereum {
    pub(crate) chain: Arc<Mutex<Chain>>,
    pub(crate) nodes: Vec<Arc<EthereumNode>>,
    /// The coordinators whose nodes lie together. They are a minority of every era. Any other lies alone.
    pub(crate) liars: Vec<usize>,
    /// The first deposits, which take the place of the opening balances.
    pub(crate) opening: BTreeMap<Address, Amount>,
    /// Once set, each block takes an hour.
    pub(crate) is_hurried: AtomicBool,
}

impl Ethereum {
    /// Gives the `genesis` a bridge in place of its balances, for a run with so many `machines`.
    pub(crate) fn deploy(genesis: &mut GenesisFile, machines: usize, seed: Seed) -> Ethereum {
        let opening = std::mem::take(&mut genesis.balances);
        (genesis.bridge, genesis.faucet) = (Some(CONTRACT), None);
        let founders = genesis.coordinators.iter().map(|it| it.address).collect();
        let mut chain = Chain::deploy(genesis.id().0, &founders);
        let block = chain.mine(1);
        opening.iter().for_each(|(&to, &amount)| block.deposit(to, amount).expect("it is live"));
        chain.finalize();
        chain.mine(1);
        let (chain, draws) = (Arc::new(Mutex::new(chain)), &mut seed.draws("liars", 0));
        let count = if founders.len() >= 5 && draws.random_ratio(2, 3) { 2 } else { 1 };
        Ethereum {
            nodes: (0..machines).map(|_| EthereumNode::of(&chain)).collect(),
            liars: (0..founders.len()).choose_multiple(draws, count),
            chain,
            opening,
            is_hurried: AtomicBool::default(),
        }
    }
}
