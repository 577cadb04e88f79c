//! A bridge on a chain of its own.

use std::collections::BTreeSet;

use coppice_ethereum::{
    BridgeReader, BridgeTerms, LocalChain, Poster, deploy_bridge, deploy_test_token, mint,
    next_address, token_balance,
};
use coppice_market::{Amount, BridgeContract, BridgeFounding};
use coppice_proof::{Address, Digest};
use coppice_protocol::Key;

pub(crate) const UNIT: u64 = 1_000_000_000_000;
pub(crate) const NETWORK: Digest = Digest([7; 32]);
/// What the owner starts with, in the ledger's units.
pub(crate) const FUNDS: u64 = 1_000_000_000;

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
}
