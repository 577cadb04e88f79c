//! Counts work, so that a test can bound the cost of a command without a clock.
//!
//! A *step* is one look at a machine or a batch, or one forecast of a job's time. Only builds with
//! debug assertions count, and no decision reads the count.

use std::cell::Cell;

thread_local! {
    static TAKEN: Cell<u64> = const { Cell::new(0) };
}

/// Counts one step.
#[inline]
pub fn count() {
    if cfg!(debug_assertions) {
        TAKEN.set(TAKEN.get() + 1);
    }
}

/// How many steps this thread has taken.
pub fn taken() -> u64 {
    TAKEN.get()
}
