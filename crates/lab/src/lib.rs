//! The laboratory: plays a scenario against the network, and judges what clients saw.
//!
//! ```text
//!                       ┌─▶ sim ───────────┐
//! scenario ─▶ cast ─────┤                  ├─▶ history ─▶ checker ─▶ report ─▶ page
//!             adversary └─▶ drill, on live ┘
//! ```
//!
//! A [`scenario`] file draws a [`cast`], whose provers may be any [`adversary`]. [`sim`] plays it in
//! virtual time over the real market, and [`drill`] on the real processes that [`live`] provides.
//! Both leave a [`history`], and one judge makes a [`report`] of either.
//!
//! The other commands are made of the same parts: [`attack`] on the simulator, [`dev`] and
//! [`bench`](mod@bench) on real processes. [`conformance`] tries a backend with the lab's forgeries.

pub mod adversary;
pub mod attack;
pub mod bench;
pub mod cast;
mod checker;
pub mod conformance;
pub mod dev;
pub mod drill;
pub mod history;
pub mod live;
pub mod page;
pub mod report;
pub mod scenario;
pub mod sim;
