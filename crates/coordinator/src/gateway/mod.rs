//! The public API, which every node serves: [`Writes`], [`Reads`], and the provers' [`Work`].
//!
//! What this node has applied is committed, so an answer found here is true, but it may be old.
//! Reads therefore pass a barrier first, and so does every "no": a client takes a refusal as final.

mod at_stake;
mod batches;
mod bridge;
mod declarations;
mod doubt;
mod finality;
mod follow;
mod lists;
mod reads;
mod relay;
mod repeats;
mod resend;
mod roll_call;
mod same_members;
mod screening;
mod tree;
mod uploads;
mod vetting_limit;
mod work;
mod writes;

pub(crate) use self::declarations::Declarations;
pub(crate) use self::follow::{Cursor, Follower};
pub use self::reads::Reads;
pub(crate) use self::roll_call::{RollCall, whole_members};
pub(crate) use self::work::MAX_STREAM_CALLS;
pub use self::work::{Feed, Work};
pub(crate) use self::writes::InFlightLimits;
pub use self::writes::Writes;
