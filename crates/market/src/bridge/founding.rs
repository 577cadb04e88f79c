//! A bridge is named at the founding or never, and all of a bridged network's money has come through it.
//! No command, amendment or migration makes one, so play money never becomes tokens.

use coppice_proof::{Address, Digest};
use serde::{Deserialize, Serialize};

use super::BridgeContract;
use crate::{Genesis, GenesisError, Membership};

/// The bridge of a new network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BridgeFounding {
    /// The network's id, with which the contract is deployed.
    pub network: Digest,
    /// That contract.
    pub contract: BridgeContract,
}

impl Genesis {
    pub(crate) fn check_bridge(&self) -> Result<(), GenesisError> {
        let Some(BridgeFounding { contract, .. }) = self.bridge else { return Ok(()) };
        let required = [
            ("bridge.chain_id", contract.chain_id > 0),
            ("bridge.address", contract.address != Address::ZERO),
            ("bridge.token", contract.token != Address::ZERO),
            ("bridge.unit", contract.unit > 0),
        ];
        if let Some((name, _)) = required.into_iter().find(|(_, present)| !present) {
            return Err(GenesisError::Missing(name));
        }
        if self.faucet.is_some() {
            return Err(GenesisError::PlayMoney("faucet"));
        }
        if !self.balances.is_empty() {
            return Err(GenesisError::PlayMoney("balances"));
        }
        if self.coordinators.len() <= Membership::SMALL_ERA {
            return Err(GenesisError::TooFewForBridge);
        }
        Ok(())
    }
}
