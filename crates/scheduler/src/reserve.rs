//! What very long jobs leave idle for rollups that have had no batch lately, or none at all.
//!
//! The room of `shares` follows what a rollup uses, so it comes too late for a first batch: a job
//! keeps its slot until it is done. Registering is nearly free, so a reserve must make nobody late.
//! It is large while the open batches can spare it, and otherwise small.
//!
//! | a job longer than | leaves what can be spared, up to | and at least |
//! |---|---|---|
//! | half of a shorter window that is registered, and `long_wait` | `most_headroom` | `least_reserve` |
//! | `very_long_wait`, for rollups that have yet to register | `most_headroom` | nothing |

use coppice_proof::Span;
use serde::{Deserialize, Serialize};

use crate::Ratio;
use crate::forecast::Forecast;
use crate::shares::Demand;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reserve {
    /// Of all the rollups that are registered.
    shortest_window: Option<Span>,
    /// The capacity with which no rollup is urgent, as of the last refresh.
    needed: Ratio,
}

impl Reserve {
    pub(crate) fn add_window(&mut self, window: Span) {
        self.shortest_window = Some(self.shortest_window.map_or(window, |it| it.min(window)));
    }

    pub(crate) fn refresh(&mut self, demands: impl Iterator<Item = Demand>) {
        self.needed = demands.fold(Ratio::ZERO, |sum, demand| sum + demand.needs[0]);
    }

    /// The capacity that has to be idle for a job of this `work` to start, in a rollup with this `demand`.
    pub(crate) fn against(&self, forecast: Forecast<'_>, work: Span, demand: Demand) -> Ratio {
        let Forecast { params, fleet, rollup, .. } = forecast;
        let time = work * forecast.usual_pace();
        let shorter = self.shortest_window.filter(|&window| window < rollup.terms.window);
        let least = match shorter {
            Some(window) if time > window.scaled(1, 2).max(params.long_wait) => {
                params.least_reserve
            }
            _ if time > params.very_long_wait => Ratio::ZERO,
            _ => return Ratio::ZERO,
        };
        let [busy, free] = fleet.capacity(params);
        let capacity = busy + free;
        let spare = capacity - self.needed.max(demand.needs[0]);
        spare.min(capacity * params.most_headroom).max(capacity * least)
    }
}
