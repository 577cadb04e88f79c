//! A file for each attack.

mod absconding;
mod borrowing;
mod cherry_picking;
mod declining;
mod dust;
mod every_copy;
mod excuses;
mod fake_progress;
mod false_alarms;
mod false_reports;
mod false_slots;
mod free_riding;
mod hoarding;
mod huge_leaves;
mod idle_room;
mod last_instant;
mod laundering;
mod loafing;
mod machine_names;
mod many_rollups;
mod notices;
mod overstating;
mod picking_leaves;
mod self_rescue;
mod short_window;
mod sleepers;
mod slow_claims;
mod slow_proofs;
mod spans;
mod throwaways;
mod understating;
mod withholding;

use serde::Serialize;
use strum::{Display, EnumString, VariantArray, VariantNames};

use self::false_slots::FalseSlots;
use self::machine_names::MachineNames;
use self::spans::Spans;
use super::arena::Arena;
use super::scheme::{Answer, Offer, Race, Scheme};
use crate::adversary::Plan;
use crate::scenario::ProverGroup;

/// An attack, by the name that `coppice attack` knows it by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[derive(Display, EnumString, VariantArray, VariantNames)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Attack {
    /// New names that claim a trial and abandon it.
    ThrowawaysClaiming,
    /// New names that let a trial lapse.
    ThrowawaysDeclining,
    /// New names that give a trial back.
    ThrowawaysReporting,
    /// Farms that claim hundreds of leases and prove none.
    Hoarding,
    /// Letting every offer lapse.
    Declining,
    /// Taking first offers, and declining races.
    CherryPicking,
    /// A perfect record, spent near the root.
    Sleepers,
    /// Sleepers that try to wash their records.
    Laundering,
    /// Letting every offer from level 7 up lapse.
    DecliningNearRoot,
    /// Giving those jobs back while that is still free.
    EarlyReports,
    /// Giving them back just before they are due.
    LateReports,
    /// Half of all stake, giving every job back.
    HalfTheStake,
    /// Stalling, and pleading lack of time just before expiry.
    OutOfTime,
    /// The same, with an accomplice that wins the job slowly.
    SlowWinner,
    /// The same, on jobs that the attacker's own rollup has understated.
    HardJobs,
    /// Pleading at once to make a job's leases grow, and then stalling on those.
    LongestLeases,
    /// Heartbeats with no work behind them.
    FakeProgress,
    /// Valid proofs just before expiry.
    LastInstant,
    /// One owner withholding every copy of a race.
    EveryCopy,
    /// Stalling under one name to rescue under another.
    SelfRescue,
    /// Going silent, and delivering anyway.
    FalseAlarms,
    /// Withdrawing ahead of a slash.
    Absconding,
    /// Making the network look slow.
    SlowClaims,
    /// Making proving look noisy.
    SlowProofs,
    /// Passing for slower, to get steadier work.
    Loafing,
    /// Fake progress, under a new machine name after each miss.
    RenamingStallers,
    /// Declining, under a new machine name after each miss.
    RenamingDecliners,
    /// Sleepers, under a new machine name after each miss.
    RenamingSleepers,
    /// The same, with a thousand names announced in advance.
    StockOfNames,
    /// Thousands of new machine names that take up the trials.
    NameFlood,
    /// Slow provers that take a new machine name after each job, to get trials.
    TrialFarming,
    /// A rollup that declares a short window.
    ShortWindow,
    /// A rollup whose jobs are harder than it pays for.
    Understating,
    /// A rollup that floods the fleet with tiny jobs.
    Dust,
    /// A flood under many names.
    ManyRollups,
    /// A flood with a window a little shorter than everybody's.
    BorrowingFlood,
    /// The same with long jobs.
    LongJobFlood,
    /// The same with jobs longer than everybody's window.
    OverlongJobFlood,
    /// The same with tiny jobs.
    TinyJobFlood,
    /// More work than the fleet can do, in a window that cannot be met.
    SteadyOverload,
    /// A few cheap rollups with very short windows, for which the others leave room.
    IdleRoom,
    /// A rollup that puts all its work into a few leaves.
    HugeLeaves,
    /// A rollup whose jobs get ever easier than it declares.
    Overstating,
    /// Small rollups with easy jobs, each gone before its work is corrected.
    OverstatingNames,
    /// Letting the offers of long leaves lapse.
    DecliningLongLeaves,
    /// Letting the offers of short leaves lapse.
    DecliningShortLeaves,
    /// Claiming every race, and doing no work on it.
    FreeRiding,
    /// The same, but only where an honest copy is about to win.
    CarefulFreeRiding,
    /// In tight batches, taking each merge's notice and letting its offer lapse.
    DroppingNotices,
    /// In tight batches, answering each notice with a forgery that is its own claim.
    ForgingOnNotice,
    /// Withholding a finished root past its expiry, and then making good.
    WithheldRoot,
    /// Servers that announce twice their slots.
    InflatedSlots,
    /// Provers of one slot that announce eight.
    PosingAsServers,
    /// Servers that announce each slot as a machine.
    PosingAsSmall,
    /// Servers that claim every span, and prove only single jobs.
    HoardingSpans,
    /// Withholding a finished subtree past its expiry, and then making good.
    WithheldSubtree,
    /// The same with every crown.
    WithheldCrown,
    /// Servers that decline all but subtrees.
    OnlySubtrees,
    /// Servers that decline every span.
    OnlySingles,
}

impl Attack {
    /// Every attack.
    pub const ALL: &[Self] = <Self as VariantArray>::VARIANTS;
    /// Their names.
    pub const NAMES: &[&str] = <Self as VariantNames>::VARIANTS;

    pub(super) fn scheme(self) -> &'static dyn Scheme {
        match self {
            Self::ThrowawaysClaiming => &throwaways::Throwaways::Claiming,
            Self::ThrowawaysDeclining => &throwaways::Throwaways::Declining,
            Self::ThrowawaysReporting => &throwaways::Throwaways::Reporting,
            Self::Hoarding => &hoarding::Hoarding,
            Self::Declining => &declining::Declining,
            Self::CherryPicking => &cherry_picking::CherryPicking,
            Self::Sleepers => &sleepers::Sleepers,
            Self::Laundering => &laundering::Laundering,
            Self::DecliningNearRoot => &false_reports::NearRoot::Declining,
            Self::EarlyReports => &false_reports::NearRoot::EarlyReports,
            Self::LateReports => &false_reports::NearRoot::LateReports,
            Self::HalfTheStake => &false_reports::HalfTheStake,
            Self::OutOfTime => &excuses::Excuse::Alone,
            Self::SlowWinner => &excuses::Excuse::SlowWinner,
            Self::HardJobs => &excuses::Excuse::HardJobs,
            Self::LongestLeases => &excuses::Excuse::LongestLeases,
            Self::FakeProgress => &fake_progress::FakeProgress,
            Self::LastInstant => &last_instant::LastInstant,
            Self::EveryCopy => &every_copy::EveryCopy,
            Self::SelfRescue => &self_rescue::SelfRescue,
            Self::FalseAlarms => &false_alarms::FalseAlarms,
            Self::Absconding => &absconding::Absconding,
            Self::SlowClaims => &slow_claims::SlowClaims,
            Self::SlowProofs => &slow_proofs::SlowProofs,
            Self::Loafing => &loafing::Loafing,
            Self::RenamingStallers => &MachineNames::RenamingStallers,
            Self::RenamingDecliners => &MachineNames::RenamingDecliners,
            Self::RenamingSleepers => &MachineNames::RenamingSleepers,
            Self::StockOfNames => &MachineNames::Stock,
            Self::NameFlood => &MachineNames::Flood,
            Self::TrialFarming => &MachineNames::TrialFarming,
            Self::ShortWindow => &short_window::ShortWindow,
            Self::Understating => &understating::Understating,
            Self::Dust => &dust::Dust,
            Self::ManyRollups => &many_rollups::ManyRollups,
            Self::BorrowingFlood => &borrowing::Borrowing::Flood,
            Self::LongJobFlood => &borrowing::Borrowing::LongJobs,
            Self::OverlongJobFlood => &borrowing::Borrowing::OverlongJobs,
            Self::TinyJobFlood => &borrowing::Borrowing::TinyJobs,
            Self::SteadyOverload => &borrowing::Borrowing::Overload,
            Self::IdleRoom => &idle_room::IdleRoom,
            Self::HugeLeaves => &huge_leaves::HugeLeaves,
            Self::Overstating => &overstating::Overstating::Gradually,
            Self::OverstatingNames => &overstating::Overstating::UnderManyNames,
            Self::DecliningLongLeaves => &picking_leaves::Declines::Long,
            Self::DecliningShortLeaves => &picking_leaves::Declines::Short,
            Self::FreeRiding => &free_riding::FreeRiding::EveryRace,
            Self::CarefulFreeRiding => &free_riding::FreeRiding::LostRaces,
            Self::DroppingNotices => &notices::Notices::Vanishing,
            Self::ForgingOnNotice => &notices::Notices::Forging,
            Self::WithheldRoot => &withholding::WithheldRoot,
            Self::InflatedSlots => &FalseSlots::Inflated,
            Self::PosingAsServers => &FalseSlots::PosingAsServers,
            Self::PosingAsSmall => &FalseSlots::PosingAsSmall,
            Self::HoardingSpans => &Spans::Hoarding,
            Self::WithheldSubtree => &Spans::WithheldSubtree,
            Self::WithheldCrown => &Spans::WithheldCrown,
            Self::OnlySubtrees => &Spans::OnlySubtrees,
            Self::OnlySingles => &Spans::OnlySingles,
        }
    }
}
