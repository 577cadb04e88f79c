//! Turns the offer of one job into that of a span around it, perhaps on another machine.
//!
//! The best machines are nearly always full, so it seeks the best one for each number of free slots. Of the
//! shapes that fit those, the [cheapest](super::price) wins that is safe to lose and leaves other rollups their room.
//! In a crowded fleet [rows](super::rows) rank before prices. Small machines get their part by [dealing](super::dealing).

use std::cmp::Reverse;

use coppice_proof::{JobSpan, LeaseTime, Span};

use super::dealing::SLOWER_FOR_WIDTH;
use super::price::{Prices, Uses};
use super::{Candidate, rows};
use crate::batch::{Batch, Job, Need};
use crate::forecast::{Forecast, LEAF};
use crate::machine::Scored;
use crate::reserve::Reserve;
use crate::shape::{Shape, lead};
use crate::shares::Shares;
use crate::{MachineId, Offer, Purpose, Ratio, race};

/// A job goes alone once so many of its leases have gone wrong, since the fault may be its own.
const FAILURES_TO_GO_ALONE: usize = 2;
/// A span that slows its batch down leaves time to be lost so often.
const LOSSES: u64 = 2;

/// A machine, and what it would get.
pub(crate) type Choice = (MachineId, Shape);

/// What to offer in place of a `single` job, among the choices that the market `allows`.
pub(crate) fn widen(
    forecast: Forecast<'_>,
    shares: &Shares,
    reserve: &Reserve,
    single: &Offer,
    are_offers_scarce: bool,
    allows: impl Fn(Choice) -> bool,
) -> Option<Choice> {
    let (id, at) = (single.job.batch, single.job.position);
    let (batch, untouched) = (&*forecast.rollup.batches[&id], Job::default());
    let tiers = forecast.tiers(batch).filter(|_| single.purpose != Purpose::Trial)?;
    if !are_offers_scarce && is_better_singly(forecast, batch) {
        return None;
    }
    let need = if single.purpose == Purpose::Race { Need::Race } else { Need::Machine };
    // Jobs that are mostly overhead are late in a jam, which single jobs would make worse.
    let is_brief =
        forecast.work(batch, at) * forecast.usual_pace() < forecast.least_overhead().scaled(1, 4);
    // A tight batch's spans run in pairs, which one outage can take.
    let most_failures = FAILURES_TO_GO_ALONE << u8::from(forecast.is_tight(batch));
    let may_join = |it| {
        batch.need(it).is_some_and(|own| (own == Need::Machine) == (need == Need::Machine))
            && batch.jobs.get(&it).is_none_or(|job| {
                !job.goes_alone && job.timeouts == 0 && (is_brief || job.failures() < most_failures)
            })
    };
    let place = batch.place(at, need);
    let job = Candidate::new(forecast, shares, reserve, (id, batch), place, &untouched);
    let is_crowded = rows::is_crowded(forecast, shares, batch);
    if is_crowded
        && job.job.offers == 0
        && job.is_being_dealt()
        && forecast.fleet.get(single.machine).size() == 0
    {
        return None;
    }
    // A fleet's first long jobs measure its machines, which a part of a tree would put off.
    let is_first = forecast.fleet.first_pace.get().is_none()
        && forecast.work(batch, at) * forecast.fleet.reference_pace() > forecast.params.long_wait;
    let is_kept = |span: &JobSpan| {
        if is_first && !span.is_single() && span.top.level < batch.depth() {
            return true;
        }
        span.top.level == batch.depth() && !span.is_single() && job.keeps_root_for_a_trial()
    };
    let spans = Vec::from_iter(batch.spans_around(at, tiers, may_join).filter(|it| !is_kept(it)));
    let chosen = (forecast.fleet.score(single.machine, forecast.params), single.machine);
    let row = spans.last().map_or(1, |it| it.row(batch.tree()).count());
    let prices = job.prices(row, are_offers_scarce);
    let widening =
        Widening { job: &job, reserve, prices, is_crowded, spans: &spans, allows: &allows };
    if let Some(noticed) = widening.noticed(chosen) {
        return Some(noticed);
    }
    let tallest = *spans.last().filter(|it| !it.is_single() || job.is_being_dealt())?;
    let best = widening.cheapest([chosen].into_iter().chain(job.servers(chosen)))?;
    // Dealing takes an offer for each leaf.
    let dealt = job.dealt_to(best.0, tallest, is_crowded).filter(|_| !are_offers_scarce);
    dealt.and_then(|it| widening.cheapest([it].into_iter())).or(Some(best))
}

/// A hurried batch that will probably have a stall finds it sooner in a single job. With long merges, spans do not make up for that.
fn is_better_singly(forecast: Forecast<'_>, batch: &Batch) -> bool {
    let stalls = forecast.rollup.timing.overdue[LEAF].times(2 * u64::from(batch.leaves()));
    forecast.rollup.terms.hurry && stalls >= Ratio::ONE && forecast.are_merges_long(batch)
}

struct Widening<'a> {
    job: &'a Candidate<'a>,
    reserve: &'a Reserve,
    prices: Prices,
    is_crowded: bool,
    /// Those around the job whose rows are waiting, from the job alone upwards.
    spans: &'a [JobSpan],
    allows: &'a dyn Fn(Choice) -> bool,
}

impl Widening<'_> {
    /// What the machine may have started on already, if it still has the slots.
    fn noticed(&self, chosen @ (_, machine): Scored) -> Option<Choice> {
        let Candidate { forecast, batch, id, .. } = *self.job;
        self.job.noticed().filter(|&it| it == chosen)?;
        let (_, shape) = forecast.notice(batch, id.position)?;
        let fits = self.spans.contains(&shape.span)
            && shape.slots <= forecast.fleet.get(machine).slots.free
            && self.leaves_room(chosen, shape);
        (fits && (self.allows)((machine, shape))).then_some((machine, shape))
    }

    fn cheapest(&self, machines: impl Iterator<Item = Scored>) -> Option<Choice> {
        let (mut shapes, mut choices) = (Vec::<Shape>::new(), Vec::new());
        let (Candidate { forecast, batch, .. }, prices) = (*self.job, self.prices);
        for scored in machines {
            for (span, slots) in self.fitting(scored) {
                let known = shapes.iter().find(|it| (it.span, it.slots) == (span, slots)).copied();
                let shape = known.unwrap_or_else(|| forecast.shape(batch, span, slots));
                shapes.extend(known.is_none().then_some(shape));
                let rank = self.is_crowded.then(|| self.job.rank_as_row(shape)).flatten();
                choices.push((
                    (Reverse(rank), prices.of(self.job.uses(scored.0, shape))),
                    scored,
                    shape,
                ));
            }
        }
        choices.sort_by_key(|&(cost, (score, _), _)| (cost, score));
        // What the market refuses for its bond or its rivals, it refuses on any number of slots.
        let mut refused = Vec::new();
        choices.into_iter().find_map(|(_, scored @ (_, machine), shape)| {
            let is_sound = !refused.contains(&(machine, shape.span))
                && (shape.span.is_single() || self.is_safe(scored, shape))
                && self.leaves_room(scored, shape);
            let is_allowed = is_sound && (self.allows)((machine, shape));
            refused.extend((is_sound && !is_allowed).then_some((machine, shape.span)));
            is_allowed.then_some((machine, shape))
        })
    }

    /// Each span that the machine may have, with each number of slots that is worth a look.
    fn fitting(&self, (score, machine): Scored) -> impl Iterator<Item = (JobSpan, u32)> {
        let Candidate { forecast: Forecast { fleet, params, .. }, shares, batch, .. } = *self.job;
        let machine = fleet.get(machine);
        // Rollups take turns lease by lease, so no lease is more than a turn's part of the fleet.
        let [busy, free] = fleet.capacity(params);
        let turn = ((busy + free) * score).scaled(1, shares.waiting_rollups().max(1) as u64);
        let turn = u32::try_from(turn.thousandths().div_ceil(1_000)).unwrap_or(u32::MAX);
        let (free, longest) = (machine.slots.free.min(turn.max(1)), machine.longest_row());
        let rows = self.spans.iter().map(|&span| (span, span.row(batch.tree()).count() as u32));
        rows.take_while(move |&(_, row)| row <= longest).flat_map(move |(span, row)| {
            let fewer = |&slots: &u32| (slots > 1).then(|| slots.next_power_of_two() / 2);
            std::iter::successors(Some(free.min(row)), fewer).map(move |slots| (span, slots))
        })
    }

    /// Short spans would shield one batch from a loss, and keep its rollup's later ones waiting. So before those, a row only has to be in time.
    fn is_safe(&self, scored: Scored, shape: Shape) -> bool {
        let job @ Candidate { forecast, batch, .. } = self.job;
        let is_before_others = !job.is_race && forecast.rollup.waiting.len() > 1;
        is_before_others
            && self.is_row(shape)
            && job.way_on(scored.0, shape) <= forecast.time_until(batch, forecast.params.finish_by)
            || job.can_lose(scored, shape)
    }

    fn is_row(&self, shape: Shape) -> bool {
        self.is_crowded && self.job.rank_as_row(shape).is_some()
    }

    /// A row leaves the room that as many single jobs would. More would forbid just the shapes that save slots.
    fn leaves_room(&self, scored: Scored, shape: Shape) -> bool {
        let work = if self.is_row(shape) { self.job.work } else { shape.work };
        self.job.with_shape(self.reserve, Shape { work, ..shape }).leaves_room(scored)
    }
}

impl Candidate<'_> {
    /// The machines with free slots that could take the job from the `chosen` one. A job that was
    /// placed by lot stays so, or a gang with the best scores would get it after all.
    fn servers(&self, (score, chosen): Scored) -> impl Iterator<Item = Scored> {
        let forecast @ Forecast { params, fleet, .. } = self.forecast;
        let is_fit = move |&(own, machine): &Scored| {
            own <= score * SLOWER_FOR_WIDTH
                && machine != chosen
                && self.is_other_owner(machine)
                && (!forecast.is_slow(own) || !self.is_too_slow(machine))
        };
        let is_by_lot = !forecast.rollup.terms.hurry || self.job.offers > 1;
        let keeps_it = !forecast.rollup.terms.hurry && fleet.is_small(chosen);
        let draws = if is_by_lot && !keeps_it { params.draws / 4 } else { 0 };
        let best = self.idle.by_width(params).take_while(move |_| !is_by_lot);
        let best = best.filter_map(move |it| it.take(params.search_limit).find(is_fit));
        best.chain(self.by_lot(draws).filter(is_fit))
    }

    /// For a job whose longest `row` has so many jobs.
    fn prices(&self, row: usize, are_offers_scarce: bool) -> Prices {
        let (forecast @ Forecast { params, fleet, .. }, batch) = (self.forecast, self.batch);
        let age = batch.window - (batch.deadline - forecast.now.time);
        // Before the first claim the path has no overhead, and may be next to nothing.
        let least = forecast.least_overhead().scaled(u64::from(batch.depth()) + 1, 1);
        let spare = batch.window * params.lend_until.times((!forecast.rollup.terms.hurry).into());
        let [busy, free] = fleet.capacity(params);
        // The batch's other jobs want slots too, and would have slower ones.
        // The job itself may have left the queue since it was proposed.
        let others = batch.queue.len().saturating_sub(row);
        let wanted = Ratio::of(others as u64, 1) / forecast.usual_pace();
        let [busy, free] = [busy + wanted, free - wanted];
        Prices {
            patience: forecast.path_from(batch, 0).max(age).max(spare).max(least),
            crowding: if forecast.is_tight(batch) { Ratio::ZERO } else { busy / free },
            overhead: forecast.known_claim_delay().map(|_| {
                Ratio::of(
                    forecast.least_overhead().0,
                    (batch.mean_leaf * forecast.usual_pace()).0.max(1),
                )
            }),
            are_offers_scarce,
            level: self.id.position.level,
        }
    }

    fn uses(&self, score: Ratio, shape: Shape) -> Uses {
        let (forecast, batch) = (self.forecast, self.batch);
        let jobs = 2 * shape.span.row(batch.tree()).count() as u64 - 1;
        let held = forecast.expected(shape.work, score).scaled(shape.slots.into(), 1);
        let work = shape.total.scaled(shape.work.0, shape.declared.0);
        let singly = work * score + forecast.overhead().scaled(jobs, 1);
        let origin = self.last_wave_at();
        // As many single jobs would wait for their slowest too.
        let straggling =
            forecast.work(batch, self.id.position) * score * forecast.straggling(shape.slots);
        let origin = origin + straggling;
        let end = origin + forecast.path_from(batch, 0);
        let root_at = forecast.now.lease + self.way_on(score, shape);
        // A stall costs the time of the lease that stalls, and fewer leases have fewer.
        let stall = |work, row: u64| {
            let chance = forecast.timing.miss_rate.scaled(batch.leaves().into(), row);
            let counts = self.id.position.is_leaf() && self.job.offers == 0;
            forecast.expected(work, forecast.usual_pace())
                * chance.min(Ratio::ONE).times(counts.into())
        };
        let singly_at = origin + forecast.path_singly(batch) + stall(batch.mean_leaf, 1);
        let excess = root_at + stall(shape.work, jobs.div_ceil(2)) - singly_at;
        let (delay, excess) = (root_at - end, excess.scaled(forecast.rollup.terms.hurry.into(), 1));
        Uses { delay, excess, slots: Ratio::of(held.0, singly.0.max(1)), jobs }
    }

    /// When the batch's last leaves start at the earliest. Where the fleet takes many waves, a long span delays nothing.
    fn last_wave_at(&self) -> LeaseTime {
        let (forecast, batch) = (self.forecast, self.batch);
        if batch.queued[0] == 0 || self.job.offers > 0 {
            return batch.origin;
        }
        let [busy, free] = forecast.fleet.capacity(forecast.params);
        let all = batch.mean_leaf.scaled(batch.queued[0].into(), 1) / (busy + free);
        forecast.now.lease + (all - batch.mean_leaf * forecast.usual_pace())
    }

    /// From now until the root is proved, if the shape starts on a machine of this `score`.
    fn way_on(&self, score: Ratio, Shape { span, work, .. }: Shape) -> Span {
        let (forecast, batch) = (self.forecast, self.batch);
        let hops = match forecast.tiers(batch).filter(|it| it.is_usual) {
            Some(tiers) => u64::from(span.top.level < tiers.top(span.top.level)),
            None => 0,
        };
        forecast.expected(work, score) * forecast.params.raced_time
            + forecast.way_above(batch, span.top)
            + forecast.overhead().scaled(hops, 1)
    }

    /// Whether the batch is in time even if the span is lost. If it would not survive the loss of the
    /// job alone either, the span must be no slower than single jobs. A late batch has nothing to lose.
    fn can_lose(&self, (score, machine): Scored, shape: Shape) -> bool {
        let (forecast, batch) = (self.forecast, self.batch);
        let first = lead(shape.span);
        let due = |work| {
            forecast
                .due_on(work, machine)
                .unwrap_or_else(|| forecast.due_at_pace(work, score, Ratio::ONE))
        };
        let row = shape.span.row(batch.tree()).map(|it| forecast.work(batch, it));
        let longest = row.max().unwrap_or_default();
        let levels = u64::from(shape.span.height);
        let singly = forecast.expected(longest, score)
            + forecast.expected(batch.merge(), score).scaled(levels, 1);
        let is_slower = forecast.expected(shape.work, score) > singly;
        let spare = forecast.time_to_fail(batch, first);
        let is_useful = || {
            let useful = race::useful_time(forecast, batch, self.id.position, self.job);
            forecast.expected(shape.work, score) <= useful
        };
        (!self.is_race || is_useful())
            && match is_slower {
                _ if batch.deadline <= forecast.now.time => true,
                true => due(shape.work).scaled(LOSSES, 1) <= spare,
                false => due(shape.work) <= spare || due(longest) > spare,
            }
    }
}
