//! A bridge on a chain of its own.

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use alloy_sol_types::SolCall;
use coppice_ethereum::{
    BridgeReader, BridgeTerms, LocalChain, Poster, Transaction, deploy_bridge, deploy_test_token,
    deposit, mint, next_address, token_balance,
};
use coppice_market::{Amount, BridgeContract, BridgeFounding};
use coppice_proof::{Address, Digest};
use coppice_protocol::Key;
use coppice_testbed::CONTRACT_TOOLS;
use rand::Rng;
use rand::rngs::StdRng;
use serde_json::json;

pub(crate) const UNIT: u64 = 1_000_000_000_000;
pub(crate) const NETWORK: Digest = Digest([7; 32]);
/// What the owner starts with, in the ledger's units.
pub(crate) const FUNDS: u64 = 1_000_000_000;

alloy_sol_types::sol! {
    /// Of `contracts/test/support/HostileToken.sol`.
    function charge(uint256 fee);
    function chargeSender(uint256 fee);
    function blocklist(address account);
}

pub(crate) struct World {
    pub(crate) anvil: LocalChain,
    pub(crate) bridge: BridgeReader,
    pub(crate) members: Vec<Key>,
    /// It has the tokens, and is the guardian.
    pub(crate) owner: Key,
}

pub(crate) fn keys(name: &str, count: usize) -> Vec<Key> {
    (0..count).map(|index| Key::from_seed(format!("{name} {index}").as_bytes())).collect()
}

pub(crate) fn addresses(keys: &[Key]) -> BTreeSet<Address> {
    keys.iter().map(Key::address).collect()
}

pub(crate) fn terms(guardian: Address) -> BridgeTerms {
    BridgeTerms { cap: Amount(FUNDS / 2), guardian, dispute_period: 86_400, timeout: 7 * 86_400 }
}

impl World {
    pub(crate) async fn start() -> Option<World> {
        let anvil = coppice_testbed::anvil().await?;
        let mut poster = Poster::new(anvil.chain(), anvil.key(0).await.unwrap());
        let token = deploy_test_token(&mut poster).await.unwrap();
        Some(World::with_token(anvil, token).await)
    }

    pub(crate) async fn with_token(anvil: LocalChain, token: Address) -> World {
        let (chain, owner, members) =
            (anvil.chain(), anvil.key(0).await.unwrap(), keys("member", 5));
        let poster = &mut Poster::new(anvil.chain(), owner.clone());
        mint(poster, token, owner.address(), u128::from(FUNDS) * u128::from(UNIT)).await.unwrap();
        let address = next_address(&chain, owner.address()).await.unwrap();
        let contract = BridgeContract { chain_id: chain.id(), address, token, unit: UNIT };
        let (founding, terms) =
            (BridgeFounding { network: NETWORK, contract }, terms(owner.address()));
        let bridge = deploy_bridge(poster, founding, &addresses(&members), terms).await.unwrap();
        World { anvil, bridge, members, owner }
    }

    pub(crate) fn poster(&self) -> Poster {
        Poster::new(self.anvil.chain(), self.owner.clone())
    }

    /// In the ledger's units.
    pub(crate) async fn tokens(&self, owner: Address) -> u64 {
        let (chain, token) = (self.anvil.chain(), self.bridge.contract().token);
        let balance =
            token_balance(&chain, token, owner, chain.latest().await.unwrap()).await.unwrap();
        assert_eq!(balance % u128::from(UNIT), 0);
        (balance / u128::from(UNIT)).try_into().unwrap()
    }

    /// Its token can be told to misbehave.
    pub(crate) async fn with_hostile_token() -> Option<World> {
        static BYTECODE: LazyLock<String> = LazyLock::new(|| {
            let mut forge = Command::new(format!("{CONTRACT_TOOLS}/forge"));
            let built = forge.args(["inspect", "HostileToken", "bytecode"]).output().unwrap();
            assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
            String::from_utf8(built.stdout).unwrap()
        });
        let anvil = coppice_testbed::anvil().await?;
        let mut poster = Poster::new(anvil.chain(), anvil.key(0).await.unwrap());
        let token = poster.create(&BYTECODE, &[]).await.unwrap();
        Some(World::with_token(anvil, token).await)
    }

    pub(crate) async fn tell_token(&self, call: impl SolCall) {
        self.poster().send(Transaction::call(self.bridge.contract().token, &call)).await.unwrap();
    }

    pub(crate) async fn deposit(&self, account: Address, amount: u64) {
        deposit(&mut self.poster(), &self.bridge, account, Amount(amount), None).await.unwrap();
    }

    /// Lets so many days pass, in a block that is finalized.
    pub(crate) async fn skip_days(&self, days: u64) {
        self.anvil.skip(Duration::from_hours(24 * days)).await.unwrap();
        self.anvil.mine(LocalChain::FINALITY).await.unwrap();
    }

    /// From now on only the test makes blocks.
    pub(crate) async fn stop_mining(&self) {
        self.anvil.request("evm_setIntervalMining", json!([0])).await.unwrap();
    }

    /// Mines a block after a random fault: a reorg, a pool that forgets, or a fee of 1, 40 or 400 gwei.
    pub(crate) async fn mine_roughly(&self, random: &mut StdRng, weather: &mut Weather) {
        match random.random_range(0..40) {
            0..2 => {
                self.anvil.reorg(random.random_range(1..=LocalChain::FINALITY)).await.unwrap();
                weather.reorgs += 1;
            }
            2 => _ = self.anvil.request("anvil_dropAllTransactions", json!([])).await.unwrap(),
            3 => (weather.gwei, weather.spikes) = (40, weather.spikes + 1),
            4 => weather.gwei = 400,
            5..12 => weather.gwei = 1,
            _ => {}
        }
        let fee = format!("{:#x}", weather.gwei.max(1) * 1_000_000_000);
        self.anvil.request("anvil_setNextBlockBaseFeePerGas", json!([fee])).await.unwrap();
        self.anvil.mine(1).await.unwrap();
    }
}

/// The chain's base fee, and what it has been through.
#[derive(Debug, Default)]
pub(crate) struct Weather {
    gwei: u64,
    pub(crate) reorgs: u32,
    pub(crate) spikes: u32,
}
