//! The `[bridge]` table, which stands beside the frozen keys. A file without it keeps its text and its id.

use coppice_market::BridgeContract;
use coppice_proof::Digest;
use serde::{Deserialize, Serialize};

use super::v1::GenesisV1;

/// A genesis file's keys.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct AllKeys {
    #[serde(flatten)]
    pub frozen: GenesisV1,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bridge: Option<BridgeContract>,
}

impl AllKeys {
    /// The keys that may be left out have no names in the hash, so one could pass for another. A bridge
    /// must never, and is hashed apart.
    pub(super) fn digest(&self) -> Digest {
        let frozen = Digest::of_value("genesis", &self.frozen);
        self.bridge.map_or(frozen, |bridge| Digest::of_value("bridged genesis", &(frozen, bridge)))
    }
}
