//! Keeping in step with the coordinators, who have to check every proof.
//!
//! The market acts only on what a majority reports, so no one coordinator can hold back an offer or
//! a slash, or hurry one.
//!
//! - `workload` paces all offers and slashes by the coordinators' queues.
//! - `checkers` paces each proof system's offers by its own checkers.
//! - `congestion` takes proofs past their expiry while everybody struggles to get through.
//! - `space` refuses new batches and orders while the disks are short.
//! - `presence` says whose reports count. An absent coordinator checks nothing and answers nobody.

mod checkers;
mod congestion;
mod presence;
mod space;
mod workload;

pub(crate) use self::checkers::Checkers;
pub(crate) use self::congestion::Congestion;
pub(crate) use self::presence::Presence;
pub use self::space::Space;
pub(crate) use self::workload::Pacer;
pub use self::workload::Workload;
use crate::LeaseTime;

const MICROSECONDS_PER_SECOND: u64 = 1_000_000;

/// Whether checkers that do `rate` a second could start on one more by `horizon`. They are booked
/// in microseconds of lease time, since a check may take far less than a millisecond.
fn can_book(booked_until: u64, rate: u32, horizon: LeaseTime) -> bool {
    rate > 0 && booked_until <= microseconds(horizon)
}

/// Books them for one more.
fn book(booked_until: &mut u64, rate: u32, now: LeaseTime) {
    let cost = MICROSECONDS_PER_SECOND / u64::from(rate.max(1));
    *booked_until = microseconds(now).max(*booked_until).saturating_add(cost);
}

fn microseconds(time: LeaseTime) -> u64 {
    time.0.saturating_mul(1_000)
}
