//! A coordinator, and the ways to reach it.

use std::collections::BTreeSet;

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

/// A coordinator.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// The address of its key.
    pub address: Address,
    /// Where clients reach it: `https://host:port`.
    pub rpc_url: String,
    /// Where the other coordinators reach it: `host:port`.
    pub peer: String,
}

impl Member {
    /// What consensus calls the coordinator with this `address`: its first eight bytes. A newcomer
    /// has to know that before it has heard from anybody.
    pub fn number(address: Address) -> u64 {
        u64::from_be_bytes(*address.0.first_chunk().expect("an address has twenty bytes"))
    }

    /// Says what to correct, unless `members` could run a network.
    pub fn check_list(members: &[Member]) -> Result<(), String> {
        if members.is_empty() {
            return Err("a network needs coordinators; list at least one".into());
        }
        let mut seen = BTreeSet::new();
        for Member { address, rpc_url, peer } in members {
            if !seen.insert(Member::number(*address)) {
                return Err(format!("{address} is listed twice; give each its own key"));
            }
            let place = rpc_url.strip_prefix("https://").or(rpc_url.strip_prefix("http://"));
            if !place.is_some_and(is_host_and_port) {
                return Err(format!("write rpc_url \"{rpc_url}\" as https://host:port"));
            }
            if !is_host_and_port(peer) {
                return Err(format!("write peer \"{peer}\" as host:port"));
            }
        }
        Ok(())
    }
}

fn is_host_and_port(text: &str) -> bool {
    let is_host = |host: &str| match host.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
        Some(address) => address.parse::<std::net::Ipv6Addr>().is_ok(),
        None => {
            !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
        }
    };
    let is_port = |port: &str| port.parse().is_ok_and(|number: u16| number.to_string() == port);
    text.rsplit_once(':').is_some_and(|(host, port)| is_host(host) && is_port(port))
}
