//! What the coordinators' log holds, and how anybody can check it.
//!
//! The log holds [`Segment`]s, each a part of one coordinator's stream of [`Record`]s. A record is a
//! client's [`Request`], or the coordinator's own word. The format is public because nothing
//! rests on who proposes a segment.

mod accusers;
mod declaration;
mod record;
mod request;
mod sealed;
mod segment;
mod subject;

pub use self::accusers::{Accusation, Attestation, Finding, accusation, accusers};
pub use self::declaration::{CertifiedRegistration, DeclarationVote};
pub use self::record::Record;
pub use self::request::{Request, Terms};
pub use self::sealed::{Sealed, Testimony};
pub use self::segment::{Author, Head, Segment};
pub use self::subject::Subject;

/// The most signatures that are checked on one thing. It is far more than there are coordinators.
const MAX_SIGNERS: usize = 128;
