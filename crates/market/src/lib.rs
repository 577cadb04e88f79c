//! The market.

mod amount;
mod command;
mod event;
mod genesis;
mod lease;
mod ledger;
mod receipt;
mod refusal;
mod rules;
mod settled;
mod time;
mod view;

pub use amount::Amount;
pub use command::*;
pub use event::*;
pub use genesis::{Genesis, GenesisError};
pub use lease::terms::*;
pub use ledger::entry::{Entry, Pot, Reason};
pub use receipt::{Admission, Receipt};
pub use refusal::{Refusal, RefusalCode};
pub use rules::{Policy, Rules};
pub use settled::*;
pub use time::{LeaseTime, Span, Timestamp};
pub use view::*;
