//! The values that an amendment may give to each rule. A genesis file may have others, for tests.

use std::ops::RangeInclusive;

/// A ratio of one, in millionths.
const WHOLE: u64 = 1_000_000;
/// The most machines that one decision of the scheduler may look at. The log waits meanwhile.
const MOST_SEARCHED: u64 = 1_024;

/// The range of a rule that has the value `before` now, and the reason for that range.
pub(super) fn of(name: &str, before: u64) -> (RangeInclusive<u64>, &'static str) {
    match name {
        "max_proof_bytes" => (before..=u64::MAX, "the proofs of registered rollups must still fit"),
        "max_slots" => {
            (before..=u64::MAX, "running provers must still be able to announce themselves")
        }
        "price" | "lease_allowance" | "unbonding_delay" => {
            (1..=u64::MAX, "the market depends on it")
        }
        _ => name.strip_prefix("scheduler.").map_or((0..=u64::MAX, ""), of_scheduler),
    }
}

/// Zero is allowed only where it is known to switch a rule off, so a new parameter refuses it.
fn of_scheduler(name: &str) -> (RangeInclusive<u64>, &'static str) {
    let share = "it is a share, in millionths";
    match name {
        _ if name.ends_with("expiry") => {
            (WHOLE..=u64::MAX, "it is in millionths, and no lease may expire early")
        }
        "held_back" | "misdeclared" | "most_correction" | "unfinished" | "useful_copy"
        | "long_job" | "overlong_job" | "far_slower" | "slack_machine" | "most_trial_backoff" => {
            (WHOLE..=u64::MAX, "it is a multiple, in millionths")
        }
        _ if name.ends_with("_margin") => (WHOLE..=u64::MAX, "it is a multiple, in millionths"),
        "raced_time" | "finish_by" | "urgent_from" | "trial_patience" => {
            (WHOLE / 10..=WHOLE, share)
        }
        "recovery_gain" => {
            (1..=WHOLE, "it is in millionths, and a machine must be able to recover")
        }
        _ if name.ends_with("_gain") => (0..=WHOLE, share),
        "choking_misses" | "forgiven" | "habit" | "hidden_stall" | "negligible"
        | "sound_overdue" | "lend_until" | "most_standing" | "most_booked" | "worth_waiting" => {
            (0..=WHOLE, share)
        }
        "most_headroom" | "least_reserve" => {
            (0..=WHOLE / 2, "it is the share of the fleet that stays idle, in millionths")
        }
        "draws" | "search_limit" => (1..=MOST_SEARCHED, "each offer looks at so many machines"),
        "initial_deviation"
        | "due_linear"
        | "due_quadratic"
        | "first_due_deviations"
        | "expiry_growth"
        | "miss_price"
        | "ignore_silence"
        | "cushion"
        | "well_past"
        | "budget"
        | "most_ease"
        | "race_allowance"
        | "room_memory"
        | "idle_per_work"
        | "refund" => (0..=u64::MAX, ""),
        _ => (1..=u64::MAX, "the scheduler depends on it"),
    }
}

#[cfg(test)]
mod tests {
    use coppice_scheduler::Params;

    #[test]
    fn every_shipped_value_can_be_set_again() {
        for (name, number) in Params::default().numbers() {
            assert!(super::of_scheduler(name).0.contains(&number.get()), "{name}");
        }
    }
}
