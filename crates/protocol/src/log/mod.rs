//! What the coordinators' log holds, and how anybody can check it.
//!
//! A [`Record`] is a client's [`Request`], or a coordinator's [`Testimony`], or both. It is public
//! because a slash's evidence is a record, and because nothing rests on who proposes one.

mod accusers;
pub(crate) mod endorsement;
mod record;
mod request;
mod sealed;

pub use self::accusers::accusers;
pub use self::endorsement::endorse;
pub use self::record::{MAX_GROUP, Record};
pub use self::request::{Request, Terms};
pub use self::sealed::{Attestation, Finding, Sealed, Testimony};
