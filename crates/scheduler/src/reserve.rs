//! What very long jobs leave idle for rollups that have had no batch lately, or none at all.
//!
//! The room of `shares` follows what a rollup uses, so it comes too late for a first batch: a job
//! keeps its slot until it is done. Registering is nearly free, so the reserve is large only while
//! the open batches can spare it. Slots that hold short jobs are part of it, since they come free soon.
//! Otherwise short jobs that kept the fleet full would keep long ones from ever starting.
//!
//! | a job longer than | leaves what can be spared, up to | and at least |
//! |---|---|---|
//! | half of a shorter window that is registered, and `long_wait` | `most_headroom` | `least_reserve`, if it is also longer than `very_long_wait` or its rollup is late anyway |
//! | `very_long_wait`, for rollups that have yet to register | `most_headroom` | nothing |

use coppice_proof::Span;
use serde::{Deserialize, Serialize};

use crate::Ratio;
use crate::demand::Demand;
use crate::forecast::Forecast;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reserve {
    /// Of all the rollups that are registered.
    pub shortest_window: Option<Span>,
    /// The capacity with which no rollup is urgent, as of the last refresh.
    needed: Ratio,
    /// The capacity that is held by jobs which had to leave no reserve.
    pub held: Ratio,
}

impl Reserve {
    pub(crate) fn add_window(&mut self, window: Span) {
        self.shortest_window = Some(self.shortest_window.map_or(window, |it| it.min(window)));
    }

    /// The same reserve for another proof system, with this `shortest` window.
    pub(crate) fn beside(&self, shortest: Span) -> Reserve {
        Reserve { shortest_window: Some(shortest), needed: self.needed, held: Ratio::ZERO }
    }

    pub(crate) fn refresh(&mut self, demands: impl Iterator<Item = Demand>) {
        self.needed = demands.fold(Ratio::ZERO, |sum, demand| sum + demand.needs[0]);
    }

    /// The capacity that a job of this `work` leaves idle or to short jobs, in a rollup with this `demand`.
    pub(crate) fn size(&self, forecast: Forecast<'_>, work: Span, demand: Demand) -> Ratio {
        let Forecast { params, fleet, rollup, .. } = forecast;
        let time = work * forecast.usual_pace();
        let shorter = self.shortest_window.filter(|&window| window < rollup.terms.window);
        let [busy, free] = fleet.capacity(params);
        let capacity = rollup.reach.map_or(busy + free, |reach| reach.capacity);
        let goes_first = time <= params.very_long_wait && demand.least <= capacity;
        let least = match shorter {
            Some(window) if time > window.scaled(1, 2).max(params.long_wait) => {
                if goes_first {
                    Ratio::ZERO
                } else {
                    params.least_reserve
                }
            }
            _ if time > params.very_long_wait => Ratio::ZERO,
            _ => return Ratio::ZERO,
        };
        let spare = capacity - self.needed.max(demand.needs[0]);
        spare.min(capacity * params.most_headroom).max(capacity * least)
    }
}
