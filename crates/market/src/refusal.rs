//! Why a command was refused. A refusal changes nothing and is not remembered.

use coppice_proof::{Address, BatchId, RollupName, Sequence, State, SystemName};
use serde::Serialize;
use strum::{EnumDiscriminants, EnumIter, EnumString, IntoStaticStr};

use crate::{Amount, LeaseId, LeaseOutcome, Span};

/// A refused command. Each message says what to do next, and [`Refusal::code`] is stable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error, EnumDiscriminants)]
#[strum_discriminants(name(RefusalCode), derive(Hash, EnumIter, EnumString, IntoStaticStr))]
#[strum_discriminants(strum(serialize_all = "snake_case"), allow(missing_docs))]
#[strum_discriminants(doc = "The kind of a [`Refusal`]. Its name in snake case never changes.")]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Refusal {
    #[error("{signer} may not sign for {account}; use that account's key, or authorize this one")]
    NotAuthorized { account: Address, signer: Address },
    #[error("a hot key can work but cannot move money or change settings; use the owner's key")]
    OwnerOnly,
    #[error("the request has expired, and did not apply; sign it again with a later expiry")]
    Expired,
    #[error("the account's next nonce is {expected}; sign the order again with it")]
    NonceGap { expected: u64 },
    #[error("nonce {nonce} was used by a different order; sign this one with the next nonce")]
    NonceConflict { nonce: u64 },
    #[error("order {nonce} has this id, and did apply, on other terms; repeat it as it was")]
    OrderAltered { nonce: u64 },
    #[error("a later announcement has been applied; use a serial above {latest}")]
    StaleAnnouncement { latest: u64 },
    #[error("the prover has {limit} machines at work; stop one, or use another account")]
    TooManyMachines { limit: usize },
    #[error("{name} must be between {least} and {most}; change it and send again")]
    OutOfRange { name: &'static str, least: u64, most: u64 },

    #[error("this needs {needed} and the balance is {available}; fund the account first")]
    InsufficientFunds { needed: Amount, available: Amount },
    #[error("this needs {needed} of free stake and there is {available}; deposit more stake")]
    InsufficientStake { needed: Amount, available: Amount },
    #[error(transparent)]
    StakeBonded(Bonded),
    #[error("only {unbonded} has been unbonded; unbond the stake first, then wait out the delay")]
    NotUnbonded { unbonded: Amount },
    #[error("the stake is still unbonding; try again in {retry_after}")]
    StillUnbonding { retry_after: Span },
    #[error("this network's faucet is off or dry; ask someone to transfer money to you")]
    NoFaucet,
    #[error("the faucet only tops a balance up to {limit}; spend some of it first")]
    AlreadyFunded { limit: Amount },

    #[error("the name {0} is taken, and so is any that looks like it; register another")]
    RollupExists(RollupName),
    #[error("there is no rollup called {0}; check the name, or register it")]
    UnknownRollup(RollupName),
    #[error("{0} belongs to another account; sign with its operator's key")]
    NotYourRollup(RollupName),
    #[error("this network does not run the proof system {0}; see `coppice rules show`")]
    UnknownSystem(SystemName),
    #[error("the rollup's next batch is number {}; submit that one first", expected.0)]
    SequenceGap { expected: Sequence },
    #[error(
        "batch {0} was accepted with other transactions, or another label, tree or start; only new \
         transactions belong under the next number"
    )]
    BatchConflict(BatchId),
    #[error("this names the wrong epoch of {0}; read the rollup's epoch and next number again")]
    WrongEpoch(RollupName),
    #[error("the batch is final; only those from number {next_final} on can still be abandoned")]
    AlreadyFinal { next_final: Sequence },
    #[error("no batch from that number on is open; the rollup's next batch is number {next}")]
    NothingToAbandon { next: Sequence },
    #[error(
        "this abandon may have been meant for another batch; sign one that names the batch's data"
    )]
    StaleAbandon,
    #[error("that is not a final state of {0}; name a final batch, and the state after it")]
    BadRewind(RollupName),
    #[error(
        "only a backend knows the work of {0}'s first batch; give it, or the backend's program"
    )]
    UnknownWork(RollupName),
    #[error("the batch is empty; submit at least one transaction")]
    EmptyBatch,
    #[error("{size} bytes is over the limit of {limit}; send something smaller")]
    TooLarge { size: u64, limit: u64 },
    #[error("the rollup's backlog is at its limit of {limit}; try again in {retry_after}")]
    BacklogFull { limit: u32, retry_after: Span },
    #[error(
        "too few coordinators have disk space for this; try again in {retry_after}, and tell those \
         who run them if it lasts"
    )]
    OutOfSpace { retry_after: Span },

    #[error("{0} was never offered; claim only what the work stream offers")]
    UnknownLease(LeaseId),
    #[error("{0} was offered to another prover; work only on your own offers")]
    NotYourLease(LeaseId),
    #[error("{0} is on other terms than those signed for; get it from another coordinator")]
    WrongTerms(LeaseId),
    #[error(
        "the delivery for {0} must name its proof's two children if it is a span, and none otherwise"
    )]
    WrongChildren(LeaseId),
    #[error("{0} has not been claimed; claim it, then deliver")]
    NotClaimed(LeaseId),
    #[error("{lease} has ended ({outcome}); drop the job")]
    LeaseEnded { lease: LeaseId, outcome: LeaseOutcome },
    #[error("the proof for {0} arrived after its expiry; drop the job")]
    LeaseExpired(LeaseId),
    #[error("a different proof was already delivered for {0}; drop the job")]
    DeliveryConflict(LeaseId),
    #[error("{0} was given back by its prover; drop the job")]
    GivenBack(LeaseId),

    #[error("{live} of the {needed} verdicts needed are still good; send the request again")]
    TooFewVerdicts { live: usize, needed: usize },
    #[error("the verdicts are about something other than this request; send the request again")]
    VerdictMismatch,
    #[error("{0} is not a coordinator; check the key against the list of members")]
    NotCoordinator(Address),
    #[error("the coordinator's next reading is number {expected}; catch up and sign that one")]
    StaleReading { expected: u64 },
    #[error("the members, rules or time have moved on since this was signed; look and sign again")]
    StaleConsent,
    #[error("a change of members is too far on to be altered; wait until it is complete")]
    ChangeUnderWay,
    #[error("{0}")]
    BadMembers(String),
    #[error("{0} has been removed, and a key serves only once; give the node a new key")]
    Retired(Address),

    /// The market keeps only open work. The gateway answers these from history, with
    /// [`crate::OrderRecord::answer`] and its like, so a client never sees this.
    #[error("this was settled long ago; ask history for the answer")]
    Forgotten,

    #[error(
        "the batch would start from the state {actual}, and not from {expected}; abandon the batches \
         that you did not expect, or rewind to a final state"
    )]
    WrongStart { expected: State, actual: State },
    #[error("the program of {0}'s next batch is not stored yet; upload the program first")]
    ProgramMissing(RollupName),
    #[error("an accepted batch keeps its terms; change the terms from number {next} on")]
    AlreadyAccepted { next: Sequence },
    #[error(
        "the rollup has {limit} versions of its terms in use; wait until the oldest one's batches are final"
    )]
    TooManyVersions { limit: u64 },
    #[error("no program and no open batch of the rollup names these bytes; check the file")]
    NotAwaited,
    #[error("{0}")]
    BadAmendment(String),
    #[error("the proof system {0} is retired, and takes no new work; use another")]
    SystemRetired(SystemName),
    #[error(
        "the coordinators have suspended the proof system {0}; wait until they resume it, or use \
         another"
    )]
    SystemSuspended(SystemName),
    #[error("the batch needs {needed}, and you allow {most}; allow more, or send less work")]
    FeeTooHigh { needed: Amount, most: Amount },
    #[error("the account has {limit} hot keys; revoke one first")]
    TooManyHotKeys { limit: usize },
    #[error("{0} is not a hot key of this account; check the address")]
    UnknownHotKey(Address),
    #[error("{0} has not been offered to this account; ask its operator to offer it")]
    NotOffered(RollupName),
    #[error(
        "an abandon has undone a rewind, so the batch would start from the state {state}, on the fork \
         that you had left; rewind again, or name that state as the batch's start"
    )]
    StartNeeded { state: State },
    #[error(
        "no rollup can take the recursive stand-in until the coordinators amend the rule \
         `max_span_height` above 0; use the system `stand-in`"
    )]
    SpansAreOff,

    #[error(
        "this network has no bridge, so its money cannot leave; use one that was founded with one"
    )]
    NoBridge,
    #[error(
        "the bridge is frozen, and this network has ended; collect your tokens from its contract"
    )]
    BridgeFrozen,
    #[error("tokens that are paid to {0} are lost; name an address that you control")]
    Unpayable(Address),
    #[error("the coordinator's next sighting is number {expected}; catch up and sign that one")]
    StaleSighting { expected: u64 },
}

/// How bonds keep stake from leaving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Bonded {
    #[error(
        "only {free} of the stake is free of bonds; wait for its leases to end, or ask for less"
    )]
    Unbond { free: Amount },
    #[error(
        "open offers and leases could still be slashed {at_risk}, so only {free} can be withdrawn \
         now; ask for less, or stop some machines and wait for their leases to end"
    )]
    Withdraw { at_risk: Amount, free: Amount },
}

impl Refusal {
    /// The stable code.
    pub fn code(&self) -> RefusalCode {
        self.into()
    }

    /// When the same request is likely to succeed, if waiting is all that it needs.
    pub fn retry_after(&self) -> Option<Span> {
        match self {
            Refusal::BacklogFull { retry_after, .. }
            | Refusal::OutOfSpace { retry_after }
            | Refusal::StillUnbonding { retry_after } => Some(*retry_after),
            _ => None,
        }
    }

    /// Refuses a batch whose `actual` start is not the one that its operator has `expected`.
    pub fn check_start(expected: Option<State>, actual: State) -> Result<(), Refusal> {
        match expected {
            Some(expected) if expected != actual => Err(Refusal::WrongStart { expected, actual }),
            _ => Ok(()),
        }
    }

    /// Refuses a batch whose two fees come to more than the `most` that its operator will pay.
    pub fn check_max_fee(
        most: Option<Amount>,
        fee: Amount,
        handling_fee: Amount,
    ) -> Result<(), Refusal> {
        let needed = fee.saturating_add(handling_fee);
        most.filter(|&most| most < needed)
            .map_or(Ok(()), |most| Err(Refusal::FeeTooHigh { needed, most }))
    }

    /// Refuses `value` unless it lies in `least..=most`.
    pub(crate) fn check_range(
        name: &'static str,
        value: u64,
        least: u64,
        most: u64,
    ) -> Result<(), Refusal> {
        if (least..=most).contains(&value) {
            Ok(())
        } else {
            Err(Refusal::OutOfRange { name, least, most })
        }
    }
}
