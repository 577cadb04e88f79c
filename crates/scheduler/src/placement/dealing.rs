//! How small machines get leaves, where spans alone would starve them.
//!
//! A row is *dealt* to them once enough of them are idle that rank before the server which would get it.
//! They are then as busy as they would be without spans.
//!
//! In a [crowded](super::rows) fleet only machines without spans are small, since any server takes rows of its own.
//! They get a row's leaves in no other way, so they may be slower than that server.
//! The whole row is then theirs: it costs a proof for each leaf and one crown, where servers would take the rest in pieces.

use coppice_proof::JobSpan;

use super::{Candidate, rows};
use crate::batch::Batch;
use crate::forecast::Forecast;
use crate::idle::Idle;
use crate::machine::Scored;
use crate::shares::Shares;
use crate::{MachineId, Ratio};

/// For its free slots a machine may be so much slower than the one that the job would get alone.
pub(super) const SLOWER_FOR_WIDTH: Ratio = Ratio::of(3, 2);
/// A row is dealt at the latest when one in so many of the small machines' slots waits for it.
const SLOTS_PER_WAITING: u64 = 16;
/// A machine that is so many times slower than the usual proves a leaf before a server would prove its row.
const SLOWEST_TAKER: u64 = 2;

/// Whether a small machine is `idle` that would get a leaf of a row which is being dealt.
pub(super) fn has_small_taker(
    Forecast { params, fleet, .. }: Forecast<'_>,
    idle: Idle<'_>,
) -> bool {
    let small = fleet.sizes().and_then(|it| idle.smaller_than(it.usual, params).next());
    small
        .zip(idle.best(params, |_| true))
        .is_some_and(|(it, best)| it.0 <= best.0 * SLOWER_FOR_WIDTH)
}

/// Whether the machine's first leaf of a row has the rest of that row dealt.
pub(crate) fn is_dealt_to(
    forecast: Forecast<'_>,
    shares: &Shares,
    batch: &Batch,
    machine: MachineId,
) -> bool {
    forecast.fleet.is_small(machine)
        && !forecast.is_tight(batch)
        && (forecast.fleet.get(machine).size() == 0 || !rows::is_crowded(forecast, shares, batch))
}

impl Candidate<'_> {
    pub(super) fn is_being_dealt(&self) -> bool {
        self.id.position.is_leaf()
            && self.batch.dealt.is_some_and(|it| it.contains(self.id.position))
    }

    /// The idle machines below a `size`, and of at `most` this score, the best first.
    fn small_machines(&self, size: u8, most: Ratio) -> impl Iterator<Item = Scored> {
        let small =
            Idle { has_singles: true, ..self.idle }.smaller_than(size, self.forecast.params);
        small.take_while(move |it| it.0 <= most)
    }

    /// The small machine that gets this leaf of a row which is being dealt whole.
    pub(super) fn small_taker(&self) -> Option<MachineId> {
        let small = self.small_machines(1, self.forecast.usual_pace().times(SLOWEST_TAKER));
        let is_fit =
            |&it: &Scored| self.is_fresh(it.1) && !self.is_too_slow(it.1) && self.leaves_room(it);
        small.take(self.forecast.params.search_limit).find(is_fit).map(|it| it.1)
    }

    /// The small machine that gets a leaf of this `row` in place of the `server`.
    pub(super) fn dealt_to(
        &self,
        server: MachineId,
        row: JobSpan,
        is_crowded: bool,
    ) -> Option<Scored> {
        let forecast @ Forecast { params, fleet, .. } = self.forecast;
        let is_first = self.id.position.is_leaf() && self.job.offers == 0;
        (is_first && !forecast.is_tight(self.batch)).then_some(())?;
        // In a new fleet nothing ranks the machines, and the largest are measured first.
        fleet.first_pace.get()?;
        let (sizes, score) = (fleet.sizes()?, fleet.score(server, params));
        let (size, slots) =
            if is_crowded { (1, sizes.single_slots) } else { (sizes.usual, sizes.small_slots) };
        (fleet.get(server).size() >= size).then_some(())?;
        let at_most = |leaves| (slots / SLOTS_PER_WAITING).clamp(1, leaves);
        let whole = at_most(1 << row.height);
        // No crown fits a row that is cut short, so that goes only to machines which whole rows leave idle.
        let is_short = || row.row(self.batch.tree()).count() < 1 << row.height;
        // What is left of a row would fit the best server, so the small machines get a margin there.
        let (enough, most) = match self.is_being_dealt() {
            true => (1, score * SLOWER_FOR_WIDTH),
            false if is_crowded && is_short() => {
                (2 * at_most(2 << sizes.usual), score * SLOWER_FOR_WIDTH)
            }
            false if is_crowded => (whole, score * SLOWER_FOR_WIDTH),
            false => (whole, score),
        };
        let better = self.small_machines(size, most).take(params.search_limit.max(enough as usize));
        let mut waiting = better.filter(|it| self.is_fresh(it.1)).peekable();
        let (best, mut slots) = (*waiting.peek()?, 0);
        let is_enough = waiting.any(|(_, machine)| {
            slots += u64::from(fleet.get(machine).slots.free);
            slots >= enough
        });
        is_enough.then_some(best)
    }
}
