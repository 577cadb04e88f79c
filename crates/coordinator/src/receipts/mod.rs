//! Receipts: which deliveries and give-backs this coordinator received in time.
//!
//! The [`journal`] keeps receipts across a restart. After a reboot, the [`inquiry`] asks the other
//! members for the receipts that this coordinator may have lost.

mod inquiry;
mod journal;

pub(crate) use self::inquiry::{Inquirer, answer_inquiry};
pub(crate) use self::journal::ReceiptJournal;
