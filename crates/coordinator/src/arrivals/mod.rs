//! Arrivals: how the log learns which deliveries and give-backs this coordinator received in time.
//!
//! | module | its part |
//! |---|---|
//! | [`journal`] | syncs a memo of each request as it comes, and reads the memos back after a restart |
//! | [`give_back`] | passes a give-back on, and keeps it behind the proofs that came before it |
//! | [`logger`] | logs an *arrival* for each request that stays undecided, and withdraws it if the request is void |
//! | [`frontier`] | says in each reading how far the arrivals are complete, and reports a *gap* after a reboot |
//! | [`stranded`] | finds the requests that nobody is working on any more |
//!
//! The market judges leases by those arrivals, frontiers and gaps. `journal/receipts.md` has the whole protocol.

pub(crate) mod frontier;
mod give_back;
mod journal;
mod logger;
mod stranded;

pub(crate) use self::journal::ArrivalJournal;
pub(crate) use self::logger::ArrivalLogger;
pub(crate) use self::stranded::{Resends, unchecked_proofs};
