//! The market: who has what money, which batches are open, and who is proving which job.
//!
//! A [`Market`] is a pure function of the commands applied to it. It has no sockets, files, clocks,
//! floats or hash maps, so every replica and every auditor that applies the same log reaches the
//! same state and sees the same [`Event`]s. No command can make it panic: a bad one gets a
//! [`Refusal`] and changes nothing. Every command is safe to send twice.
//!
//! # The life of a job
//!
//! ```text
//!            ┌─ lapses ─▶ prover paused, nothing lost
//!  wanted ─▶ offer ── claim ─▶ lease ─┬─ first valid proof ──────▶ won: the one reward
//!    ▲                                ├─ another wins before due ▶ cancelled, without blame
//!    │                                ├─ valid, but overdue ─────▶ discharged
//!    ├──── overdue or silent ◀────────┼─ cannot be checked ──────▶ excused: unpaid
//!    ├──── cannot be proved ◀─────────┼──────────────────────────▶ given back
//!    ├──── bad proof ◀────────────────┼──────────────────────────▶ forged: slashed
//!    └──── expiry ◀───────────────────┴──────────────────────────▶ expired: bond slashed
//! ```
//!
//! A leaf is wanted once its batch is admitted and its witness is stored, and a merge once both
//! children are proved. When the root is proved and every earlier batch of the rollup is final,
//! the batch is final. Until then its operator may abandon it.
//!
//! # Where things are
//!
//! - In: a `command`, which for a batch or a proof carries a majority's `verdict`. `commands/` has a
//!   file for each: first what refuses it, then what it does.
//! - Out: a `receipt` or a `refusal` for the sender, and an `event` for everybody. What is over goes
//!   to history as `settled`, and `read` gives a `view` of what is not, and `quote` of what could be.
//! - Steps that several commands share: `lease/` takes a lease from its offer to its end, and
//!   `finality` a batch. `lease/offer.rs` checks each offer that the scheduler proposes.
//!
//! The state is in parts, each of which takes what else it needs as arguments. A step that changes several
//! is a method of the `Market`, in the file of its topic.
//!
//! | part | what it holds |
//! |---|---|
//! | `ledger/` | the money |
//! | `account` | nonces, hot keys and unbonding delays |
//! | `rollup/` | rollups, each open `batch` with its leases, and the deadlines and alarms of those |
//! | `provers/` | who may be offered a job, and the slots and bonds that each has in use |
//! | `coppice_scheduler` | which job to offer next, and to which machine |
//! | `objection` | why provers cannot prove the leaves of a rollup's own program |
//! | `panel/` | whether a job that provers give back can be proved at all |
//! | `backpressure/` | how many offers, slashes and batches the coordinators can keep up with |
//! | `clock/` | the time, and how far each coordinator has logged its receipts |
//! | `membership/` | the coordinators, with the commands that change them |
//! | `bridge/` | what the members have seen of the contract that holds the tokens, and what that owes each owner |
//! | `governance/` | the amendments to the rules and the proof systems, with the command that makes them |

mod account;
mod amount;
mod backpressure;
mod batch;
mod bridge;
mod clock;
mod command;
mod commands;
mod consistency;
mod contents;
mod event;
mod finality;
mod genesis;
mod governance;
mod holders;
mod lease;
mod ledger;
mod market;
mod membership;
mod notice;
mod objection;
mod panel;
mod plan;
mod price;
mod proof_costs;
mod provers;
mod quote;
mod read;
mod receipt;
mod refusal;
mod rollup;
mod rules;
mod settled;
mod verdict;
mod view;

pub use amount::Amount;
pub use backpressure::{Carried, Footprint, Space, Workload};
pub use batch::{FailureReason, ObjectionSummary};
pub use bridge::*;
pub use clock::{
    JournalLoss, LEAST_OUTAGE, MAX_CLOCK_SKEW, MonotonicClock, ROUNDS_TO_STEP, Stagger,
};
pub use command::*;
pub use commands::custody::Custody;
pub use commands::submit::MOST_EARLY_BATCHES;
pub use contents::BatchContents;
pub use coppice_proof::{Blob, InvalidLeaseId, LeaseId, LeaseTime, MonotonicTime, Span, Timestamp};
pub use coppice_scheduler::{Params, Policy, Ratio};
pub use event::*;
pub use genesis::{Genesis, GenesisError, MAX_SLOTS};
pub use governance::*;
pub use holders::{Copies, Holders, is_long};
pub use lease::assignment::*;
pub use lease::claim::Claim;
pub use lease::open::{Attempts, OpenLease, OpenPhase};
pub use lease::uncleared::ClearanceVote;
pub use ledger::entry::{Entry, Pot, Reason};
pub use membership::*;
pub use objection::Objection;
pub use plan::{BatchPlan, LeafPlan, LeafPlans};
pub use provers::{
    Conditions, MAX_MACHINES, MachineReport, Outlook, Performance, ProverPage, ProverReport,
    ProverSummary,
};
pub use quote::{Quote, QuoteQuery, QuotedRefusal};
pub use receipt::{AbandonReceipt, Admission, Receipt};
pub use refusal::{Bonded, Refusal, RefusalCode};
pub use rollup::{AtRiskPage, BatchTerms, StartInDoubt, TermsVersion, look_of};
pub use rules::{BatchFees, Rules};
pub use settled::*;
pub use verdict::*;
pub use view::*;

use std::collections::{BTreeMap, BTreeSet};

use coppice_pages::{Page, PagedMap};
use coppice_proof::{BatchId, SystemName};
use coppice_scheduler::Scheduler;
use serde::{Deserialize, Serialize};

use self::account::Accounts;
use self::backpressure::Backpressure;
use self::clock::Clock;
use self::commands::consents::AppliedConsents;
use self::commands::custody::Custodians;
use self::governance::Governance;
use self::lease::GivenBack;
use self::ledger::Ledger;
use self::panel::Panels;
use self::price::Meter;
use self::provers::Provers;
use self::rollup::Rollups;

/// The replicated state machine. Its size depends on accounts and open work, never on history.
///
/// A field that can grow must be [paged](coppice_pages), here and in every part. Otherwise each command hashes all of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Market {
    rules: Page<Rules>,
    systems: Page<BTreeSet<SystemName>>,
    /// See [`Genesis::span_systems`].
    span_systems: Page<BTreeSet<SystemName>>,
    faucet: Option<Amount>,
    membership: Page<Membership>,
    governance: Page<Governance>,
    applied_consents: AppliedConsents,
    /// What each proof system's price follows.
    meters: Page<BTreeMap<SystemName, Meter>>,
    /// Of the posted prices and those of the open batches. A machine with a higher floor is priced out.
    highest_price: Amount,
    clock: Page<Clock>,
    ledger: Ledger,
    accounts: Accounts,
    rollups: Rollups,
    provers: Provers,
    scheduler: Scheduler,
    panels: Panels,
    backpressure: Page<Backpressure>,
    given_back: GivenBack,
    /// Of each batch that awaits custody.
    custodians: PagedMap<BatchId, Custodians>,
    /// Only the genesis makes one.
    bridge: Option<Page<Bridge>>,
    /// What the command being applied has caused so far. Empty between commands.
    #[serde(skip)]
    events: Vec<Event>,
}
