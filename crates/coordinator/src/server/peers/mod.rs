//! The real [`crate::machine::Network`]: gRPC over mutual TLS, with a connection of its own for
//! each lane to each peer. Each end knows the other by the holder of its certificate.

mod answer;
mod dial;

use coppice_protocol::MAX_RESPONSE_BYTES;

pub(super) use self::answer::serve;
pub(super) use self::dial::Dialler;

#[allow(missing_docs, unreachable_pub, clippy::all, clippy::restriction, reason = "generated")]
mod generated {
    include!(concat!(env!("OUT_DIR"), "/coppice.peer.Peer.rs"));
}

/// The server name by which a dialler says that a connection will carry proofs or bulk. Both ends
/// keep those on the [heavy runtime](crate::Machine::heavy_runtime).
const HEAVY_NAME: &str = "heavy.coordinator.coppice.invalid";
/// Room for the largest batch that any genesis file allows, and the rest of its group.
const MAX_MESSAGE_BYTES: usize = MAX_RESPONSE_BYTES + (8 << 20);
/// Enough to keep a fast link between distant sites full.
const WINDOW_BYTES: u32 = 16 << 20;
