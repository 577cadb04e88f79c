//! A slow and breakable network between real processes, without root.
//!
//! Every connection is relayed byte for byte over a [`Link`], which delays what it carries and can
//! be cut. Coordinators dial each other through a [`Mesh`] of proxies, one for each directed pair.
//! Clients live in the lab's own processes, so an [`Uplink`] relays their connections in memory,
//! which costs no port and no extra file however many provers there are.

mod link;
mod mesh;
mod uplink;

pub(crate) use link::Conditions;
use link::Link;
pub use mesh::Mesh;
pub(crate) use uplink::Uplink;
