//! The market's side of the contract that holds a network's tokens, `contracts/src/Bridge.sol`.
//!
//! ```text
//!  inflow ── a quorum's sightings ─▶ ledger ── every entry ─▶ holdings ── each hour ─▶ balance sheet
//! ```
//!
//! The contract pays an owner up to the total that a sheet says it has cashed out, and after a freeze also
//! what it held. That is sound because of three invariants:
//!
//! - Money is minted only for the contract's next inflow, once a quorum has seen it finalized at one moment.
//! - The holdings add up to what was minted, and each sheet has them as they were after one command.
//! - What an owner has cashed out never falls.
//!
//! The contract's words mean other things in the market, so each has another here.
//!
//! | the contract's | here | in |
//! |---|---|---|
//! | a deposit, a `Message` | an [`Inflow`] | `inbox`, by the members' [`Sighting`]s |
//! | `withdrawn` | cashed out | [`Instruction::CashOut`](crate::Instruction::CashOut) |
//! | an `Account`, a leaf | a [`Holding`] | `holdings` |
//! | a `Checkpoint` | a [`BalanceSheet`] | `sheets`, and `published` for those who read the chain |

mod encoding;
mod founding;
mod holdings;
mod inbox;
mod merkle;
mod published;
mod sheets;
mod sighting;
mod view;

use std::collections::BTreeSet;

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

pub use self::encoding::{
    BalanceSheet, BridgeContract, Holding, Inflow, SheetPart, committee_hash,
};
pub use self::founding::BridgeFounding;
pub use self::holdings::DEAD_ADDRESS;
use self::holdings::Holdings;
use self::inbox::Inbox;
pub use self::published::{PublishedHoldings, SheetFlaw};
use self::sheets::Sheets;
pub use self::sheets::{ChainComparison, PendingSheet};
pub use self::sighting::{ContractState, PostedSheet, Sighting};
pub use self::view::{BridgeView, MemberSighting};
use crate::ledger::Ledger;
use crate::rollup::Rollups;
use crate::{Amount, Entry, Membership, Quorum, Refusal, Stage};

/// The bridge of a network that has one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bridge {
    contract: BridgeContract,
    inbox: Inbox,
    holdings: Holdings,
    sheets: Sheets,
    /// Once a quorum has seen the contract frozen, for good.
    is_frozen: bool,
}

impl Bridge {
    /// From one sheet to the next, in seconds of Ethereum's time.
    pub const SHEET_INTERVAL: u64 = BalanceSheet::INTERVAL;

    /// The contract.
    pub fn contract(&self) -> BridgeContract {
        self.contract
    }

    /// Whether a quorum has seen the contract frozen. It pays by an earlier sheet, whatever the ledger says.
    pub fn is_frozen(&self) -> bool {
        self.is_frozen
    }

    /// How many inflows have been credited.
    pub fn inflow_count(&self) -> u64 {
        self.inbox.count
    }

    /// A member's latest, without the inflows that have been credited since.
    pub fn sighting_of(&self, member: Address) -> Option<&Sighting> {
        self.inbox.sighting_of(member)
    }

    /// The serial that a member's next sighting must carry.
    pub fn next_sighting(&self, member: Address) -> u64 {
        self.inbox.next_serial(member)
    }

    /// The present place in the log, as sightings count it.
    pub fn moment(&self) -> u64 {
        self.inbox.moment
    }

    /// What a `member` says of a finalized block that has these next `inflows`, if it takes back all
    /// that it said before.
    pub fn sighting_by(
        &self,
        member: Address,
        ContractState { time, posted, is_frozen }: ContractState,
        inflows: Vec<Inflow>,
    ) -> Sighting {
        let inflows = inflows.into_iter().filter(|it| it.number > self.inbox.count).collect();
        let (coordinator, serial) = (member, self.next_sighting(member));
        Sighting { coordinator, serial, read_after: None, time, inflows, posted, is_frozen }
    }

    /// Whether it shows anything else than its signer's last one.
    pub fn is_news(&self, sighting: &Sighting) -> bool {
        let Sighting { coordinator, serial, read_after, .. } = *sighting;
        let last = self.sighting_of(coordinator).cloned();
        last.is_none_or(|last| Sighting { serial, read_after, ..last } != *sighting)
    }

    /// Whether the market would act on a `member`'s last sighting, if a quorum said the same at once. For
    /// so long the member must read the chain again and again, and say what it finds.
    pub fn awaits_repeat(&self, member: Address, membership: &Membership) -> bool {
        let Some(it) = self.sighting_of(member).filter(|_| !self.is_frozen) else { return false };
        let turns_sheet = self.sheets.is_last_cut(it.posted)
            && (it.posted.number > self.sheets.settled.number
                || self.is_sheet_due(it.posted, it.time, membership));
        it.is_frozen || !it.inflows.is_empty() || turns_sheet
    }

    /// Those whose signatures the contract takes, if its `latest` sheet is this. They change when a
    /// rotation is posted, which is before their era begins.
    pub fn committee_after(&self, latest: Option<PostedSheet>) -> &BTreeSet<Address> {
        self.sheets.committee_after(latest)
    }

    /// What a sheet would say of `owner` if it were cut now.
    pub fn holding(&self, owner: Address) -> Holding {
        self.holdings.get(owner)
    }

    /// The latest sheet that a quorum has seen finalized.
    pub fn settled_sheet(&self) -> BalanceSheet {
        self.sheets.settled
    }

    /// The only sheet that a member may sign.
    pub fn pending_sheet(&self) -> Option<PendingSheet<'_>> {
        self.sheets.pending().filter(|_| !self.is_frozen)
    }

    /// Holds the contract's `latest` sheet against this market's. A node serves and signs nothing while
    /// the chain is ahead or differs, or the same money could be spent here and claimed there.
    pub fn compare_with_chain(&self, latest: PostedSheet) -> ChainComparison {
        self.sheets.compare(latest)
    }

    /// Whether the joint stage of a change must go on, because only its outgoing members can sign for the
    /// contract. After a freeze nobody signs.
    pub fn awaits_rotation(&self, membership: &Membership) -> bool {
        !self.is_frozen && self.sheets.committee != next_committee(membership)
    }

    pub(crate) fn new(founding: BridgeFounding, founders: BTreeSet<Address>) -> Bridge {
        Bridge {
            contract: founding.contract,
            inbox: Inbox::new(),
            holdings: Holdings::default(),
            sheets: Sheets::new(founding.network, founders),
            is_frozen: false,
        }
    }

    /// Refuses an address at which tokens would be lost.
    pub(crate) fn check_payable(&self, to: Address) -> Result<(), Refusal> {
        let BridgeContract { address, token, .. } = self.contract;
        let is_lost = [Address::ZERO, DEAD_ADDRESS, address, token].contains(&to);
        if is_lost { Err(Refusal::Unpayable(to)) } else { Ok(()) }
    }

    /// A change cannot be given up once it is joint, and then needs its incoming members' sightings. So
    /// before that each must show that it reads the contract, or the sheets would stop until the freeze.
    pub(crate) fn check_ready(
        &self,
        member: Address,
        membership: &Membership,
    ) -> Result<(), Refusal> {
        let will_rotate = membership.stage() == Some(Stage::Learning)
            && membership.latest().addresses() != self.sheets.committee;
        let agrees = |it: &Sighting| self.sheets.compare(it.posted) == ChainComparison::Agrees;
        if will_rotate && !self.is_frozen && !self.sighting_of(member).is_some_and(agrees) {
            return Err(Refusal::StaleSighting { expected: self.next_sighting(member) });
        }
        Ok(())
    }

    pub(crate) fn follow(&mut self, entry: &Entry, rollups: &Rollups) {
        self.holdings.follow(entry, rollups);
    }

    pub(crate) fn check_sighting(&self, sighting: &Sighting) -> Result<(), Refusal> {
        self.inbox.check(sighting)
    }

    pub(crate) fn note_sighting(&mut self, sighting: Sighting) {
        self.inbox.note(sighting);
    }

    /// Forgets those who have left, and heeds a freeze.
    pub(crate) fn review_sightings(&mut self, membership: &Membership) {
        self.inbox.forget_all_but(|member| membership.is_enrolled(member));
        self.is_frozen |= matches!(self.inbox.state(&membership.quorum()), Some((_, true)));
    }

    /// The caller must credit it. After a freeze there is none, since the contract refunds those.
    pub(crate) fn take_inflow(&mut self, quorum: &Quorum, mint: Amount) -> Option<Inflow> {
        if self.is_frozen { None } else { self.inbox.take_next(quorum, mint) }
    }

    /// Settles the pending sheet if a quorum has seen it, and cuts the next if that is due.
    pub(crate) fn turn_sheet(&mut self, membership: &Membership, entry_count: u64) {
        let quorum = membership.quorum();
        let Some((posted, _)) = self.inbox.state(&quorum) else { return };
        if !self.sheets.settle(posted) || self.is_frozen {
            return;
        }
        // False members can pull the quorum's time below the least that the contract takes.
        let time = self.inbox.time(&quorum).max(posted.time);
        if self.is_sheet_due(posted, time, membership) {
            let (inflows, changes) = ((self.inbox.count, self.inbox.hash), self.holdings.cut());
            self.sheets.cut(time, inflows, entry_count, changes, next_committee(membership));
        }
    }

    fn is_sheet_due(&self, posted: PostedSheet, time: u64, membership: &Membership) -> bool {
        posted.is_outdated_at(time) || self.awaits_rotation(membership)
    }

    pub(crate) fn is_hashing(&self) -> bool {
        self.sheets.is_hashing()
    }

    pub(crate) fn hash_some(&mut self) {
        self.sheets.hash_some();
    }

    pub(crate) fn assert_consistent(&self, ledger: &Ledger, rollups: &Rollups) {
        self.holdings.assert_consistent(ledger, rollups);
    }

    /// Whether it keeps the inflows that `earlier` has credited, its sheets, and its freeze.
    pub(crate) fn could_follow(&self, earlier: &Bridge) -> bool {
        self.inbox.count >= earlier.inbox.count
            && self.sheets.settled.number >= earlier.sheets.settled.number
            && self.is_frozen >= earlier.is_frozen
    }
}

/// Whom a sheet names. A change can be given up until it is joint, and no longer.
fn next_committee(membership: &Membership) -> BTreeSet<Address> {
    match membership.stage() {
        Some(Stage::Joint) => membership.latest().addresses(),
        Some(Stage::Learning) | None => membership.present().addresses(),
    }
}
