//! Whether a lease that ran out of time was long enough. The leases that then proved its jobs show that.

use coppice_proof::Position;

use super::Terms;
use crate::Span;
use crate::batch::{Batch, Win};

/// Among many winners some are a little late. That explains nothing unless it adds over one part in so many to the span.
const NOISE_DIVISOR: u64 = 8;

/// One winner, as it compares with the lease that ran out of time.
struct Comparison {
    /// Its declared work on its slots, in milliseconds. It is never zero.
    work: u64,
    taken: Span,
    /// When it would have been due, by what was known of its jobs when the other lease was offered.
    time_to_due: Span,
}

impl Comparison {
    /// The work, in milliseconds, that would explain how late it was.
    fn undeclared_work(&self) -> u64 {
        (self.taken - self.time_to_due).scaled(self.work, self.time_to_due.0.max(1)).0
    }
}

impl Batch {
    /// Whether the lease with this `top`, which is proved, had enough time. A daemon keeps a tenth for its report.
    ///
    /// A winner of the same span must have fitted in the lease. And since it may just be a faster machine, it
    /// must have been in time itself. Winners of other spans say only how hard their own jobs were. So the lease
    /// is timed again, as if each job had all the work by which its winner was late. It too must then be in time.
    pub(crate) fn had_enough_time(&self, top: Position, terms: &Terms) -> bool {
        let (span, usable) = (terms.span(top), terms.time_allowed.scaled(9, 10));
        let declared = self.work_on(span, terms.slots).0.max(1);
        let winner = |job| self.win(job).expect("every job under a proved one is proved");
        let compare = |(top, win): (Position, Win)| {
            let work = self.work_on(win.span(top), win.slots).0.max(1);
            let then = terms.expected_work.scaled(work, declared).min(win.expected_work);
            let time_to_due = win.time_to_due.scaled(then.0, win.expected_work.0);
            Comparison { work, taken: win.taken, time_to_due }
        };
        let (winner_s_top, win) = winner(top);
        if win.span(winner_s_top) == span {
            return win.taken <= usable.min(compare((top, win)).time_to_due);
        }
        let work =
            |job| self.manifest.work(job).0.saturating_add(compare(winner(job)).undeclared_work());
        let needed = span.makespan(self.tree(), terms.slots, work);
        needed <= declared.saturating_add(declared / NOISE_DIVISOR)
    }
}
