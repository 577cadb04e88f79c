//! A slow and breakable network between real processes, without root.
//!
//! Every connection is relayed byte for byte over a [`Link`], which delays what it carries and can
//! be cut. Coordinators dial each other through a [`Mesh`] of proxies, one for each directed pair.
//! Clients live in the lab's own processes, so an [`Uplink`] relays their connections in memory,
//! which costs no port and no extra file however many provers there are.
//!
//! A scenario that asks for real TCP needs root. Its packets go between [`Namespaces`], and its links add no delay.

mod conditions;
mod link;
mod mesh;
mod namespaces;
mod router;
mod uplink;

pub(crate) use conditions::{ClientHost, Conditions, worker_port};
use link::Link;
pub use mesh::Mesh;
pub(crate) use namespaces::{Namespaces, enter_new_namespace};
pub(crate) use uplink::Uplink;
