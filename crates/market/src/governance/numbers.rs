//! The rules that an amendment can set, by the names and in the units of a genesis file.

use coppice_scheduler::Number;
use serde::{Deserialize, Serialize};

use crate::{AgreedAmendment, Change, Rules};

/// What the names of the scheduler's numbers start with.
const SCHEDULER: &str = "scheduler.";
/// These keep their value for good. Coordinators and provers set timers by them as they start, and
/// the evidence for a slash is judged by them.
const FIXED: [&str; 7] = [
    "policy",
    "speedup",
    "reading_interval",
    "heartbeat_interval",
    "lease_clock_step",
    "slash_delay",
    "verdict_lifetime",
];

/// A rule and its value. Times are in milliseconds, and the scheduler's ratios in millionths.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RuleValue {
    /// Such as `price` or `scheduler.budget`.
    pub name: String,
    /// The value.
    pub value: u64,
}

impl Rules {
    /// Every rule that an amendment can set. A [work scale](Rules::work_scale) is listed once it has been set.
    pub fn values(&self) -> Vec<RuleValue> {
        let mut rules = self.clone();
        rules.numbers().map(|(name, number)| RuleValue { name, value: number.get() }).collect()
    }

    /// These rules after those of the `amendments` that are in force. A rule that only a later release
    /// knows is passed over.
    #[must_use]
    pub fn amended_by(mut self, amendments: &[AgreedAmendment]) -> Rules {
        for change in amendments.iter().flat_map(AgreedAmendment::changes_in_force) {
            if let Change::Set(rule) = change {
                let _ = self.set(rule);
            }
        }
        self
    }

    /// Sets one rule, and gives the value that it had. The error says what to correct.
    pub(super) fn set(&mut self, RuleValue { name, value }: &RuleValue) -> Result<u64, String> {
        if FIXED.contains(&name.as_str()) {
            return Err(format!("`{name}` is fixed by the genesis file; leave it out"));
        }
        if let Some(Ok(system)) = name.strip_prefix(Rules::WORK_SCALE_PREFIX).map(str::parse) {
            return Ok(self.work_scale.insert(system, *value).unwrap_or(Rules::FULL_WORK_SCALE));
        }
        let (_, number) = self.numbers().find(|(known, _)| known == name).ok_or_else(|| {
            let name = name.escape_debug();
            format!("there is no rule called `{name}`; see `coppice rules show --all`")
        })?;
        let before = number.get();
        number.set(*value).map_err(|most| format!("lower `{name}` to at most {most}"))?;
        Ok(before)
    }

    /// Every rule is named here, so that a new one cannot be forgotten.
    fn numbers(&mut self) -> impl Iterator<Item = (String, &mut dyn Number)> {
        macro_rules! named {
            ($($rule:ident $(.$inner:tt)?),*) => {{
                let Rules {
                    $($rule,)*
                    scheduler,
                    work_scale,
                    policy: _,
                    speedup: _,
                    reading_interval: _,
                    heartbeat_interval: _,
                    lease_clock_step: _,
                    slash_delay: _,
                    verdict_lifetime: _,
                } = self;
                let own = [$((stringify!($rule).into(), &mut (*$rule)$(.$inner)? as &mut dyn Number)),*];
                (own, work_scale, scheduler.numbers())
            }};
        }
        let (own, work_scale, scheduler) = named!(
            price.0,
            minimum_stake.0,
            registration_fee.0,
            order_fee.0,
            storage_price.0,
            check_price.0,
            max_batch_bytes,
            max_proof_bytes,
            max_backlog_limit,
            max_slots,
            max_span_height,
            offer_lifetime,
            lease_allowance,
            make_good,
            price_ceiling,
            unbonding_delay
        );
        let scheduler = scheduler.into_iter().map(|(name, it)| (format!("{SCHEDULER}{name}"), it));
        let scales = work_scale.iter_mut().map(|(system, it)| {
            (format!("{}{system}", Rules::WORK_SCALE_PREFIX), it as &mut dyn Number)
        });
        own.into_iter().chain(scales).chain(scheduler)
    }
}
