//! What the coordinators' log holds, and how anybody can check it.
//!
//! A [`Record`] is a client's [`Request`], or a coordinator's [`Testimony`], or both. It is public
//! because nothing rests on who proposes one. What lasts of a forgery's record is an [`Accusation`].

pub(crate) mod endorsement;
mod evidence;
mod record;
mod request;
mod sealed;

pub use self::endorsement::endorse;
pub use self::evidence::{Accusation, accusers};
pub use self::record::Record;
pub use self::request::{Request, Terms};
pub use self::sealed::{Attestation, Finding, NodeSigned, Testimony};

/// The most requests that are vetted together, and the most arrivals in one record.
pub const MAX_GROUP: usize = 128;
