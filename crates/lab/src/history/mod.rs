//! What clients sent and got back: all that the report and the history checker may know.
//!
//! A history is a stream of [`Observation`]s in order of time. Every process of a drill stamps
//! its own on one shared [`Timeline`], and [`merge`] interleaves their records. A request appears
//! once however often it was resent, and one that was never answered may have had either outcome.

mod observation;
pub(crate) mod story;

pub use observation::{Extent, Fact, Observation, Step, Submitted, Timeline, merge};
