//! Refuses an amendment that makes no sense, and names the value at fault.
//!
//! An amendment is checked against the rules as the pending amendments will leave them. So nothing can
//! go wrong when it comes into force.

use std::collections::BTreeSet;

use coppice_proof::SystemName;

use crate::{Amount, Change, Market, Refusal, RuleValue, Rules};

/// The most amendments that may wait at once. It bounds the cost of a check.
const MAX_PENDING: usize = 16;

/// The network as some amendments would leave it.
pub(super) struct Projection {
    pub rules: Rules,
    systems: BTreeSet<SystemName>,
    retired: BTreeSet<SystemName>,
    suspended: BTreeSet<SystemName>,
}

fn require(holds: bool, flaw: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(flaw()) }
}

impl Projection {
    fn apply(&mut self, change: &Change) -> Result<(), String> {
        if let Change::RetireSystem(name)
        | Change::SuspendSystem(name)
        | Change::ResumeSystem(name) = change
        {
            let unknown = || format!("the network has no proof system {name}; check the name");
            require(self.systems.contains(name), unknown)?;
        }
        match *change {
            Change::Set(ref rule) => check_value(rule, self.rules.set(rule)?),
            Change::AddSystem(system) => {
                let (name, most) = (system.name, self.rules.max_proof_bytes);
                require(!name.is_stand_in() && self.systems.insert(name), || {
                    format!("the name {name} is taken for good; give new keys a new name")
                })?;
                let too_long = || format!("the `seal_bytes` of {name} exceed `max_proof_bytes`");
                require(u64::from(system.seal_bytes) <= most, too_long)
            }
            Change::RetireSystem(name) => {
                require(self.retired.insert(name), || format!("{name} is retired already"))?;
                let last = || format!("{name} is the last proof system; add another first");
                require(self.retired.len() < self.systems.len(), last)
            }
            Change::SuspendSystem(name) => {
                require(self.suspended.insert(name), || format!("{name} is suspended already"))
            }
            Change::ResumeSystem(name) => require(self.suspended.remove(&name), || {
                format!("{name} is not suspended, or is about to resume")
            }),
            Change::CancelPending => Ok(()),
        }
    }
}

/// Checks one new value, given the value `before` it.
fn check_value(&RuleValue { ref name, value }: &RuleValue, before: u64) -> Result<(), String> {
    require(value != before, || format!("`{name}` is {value} already, or is about to be"))?;
    let (range, reason) = super::ranges::of(name, before);
    let (least, most) = range.into_inner();
    require(value >= least, || format!("`{name}` must be at least {least}: {reason}"))?;
    require(value <= most, || format!("`{name}` must be at most {most}: {reason}"))
}

/// Each relation that the rules should keep, and whether they do. `money` is all that exists.
fn relations(rules: &Rules, money: Amount) -> Vec<(String, bool)> {
    let charges = [
        ("price", rules.price),
        ("minimum_stake", rules.minimum_stake),
        ("registration_fee", rules.registration_fee),
        ("order_fee", rules.order_fee),
        ("storage_price", rules.storage_price),
        ("check_price", rules.check_price),
    ];
    let charges = charges.map(|(name, amount)| {
        (format!("`{name}` must be at most {money}, which is all the money"), amount <= money)
    });
    let it = &rules.scheduler;
    let orders = [
        ("lend_until", "`scheduler.urgent_from`", it.lend_until <= it.urgent_from),
        ("expiry", "`scheduler.most_expiry`", it.expiry <= it.most_expiry),
        ("held_back", "`scheduler.expiry`", it.held_back <= it.expiry),
    ];
    let orders = orders
        .map(|(name, most, holds)| (format!("`scheduler.{name}` must be at most {most}"), holds));
    let least = rules.reading_interval.scaled(2, 1);
    let times =
        [("offer_lifetime", rules.offer_lifetime), ("lease_allowance", rules.lease_allowance)];
    let times = times.map(|(name, time)| {
        (
            format!(
                "`{name}` must be at least {}, or one reading of the clock could end it",
                least.0
            ),
            time >= least,
        )
    });
    charges.into_iter().chain(orders).chain(times).collect()
}

impl Market {
    /// Refuses new work for a proof system that the network lacks, or has closed.
    pub(crate) fn check_takes_work(&self, system: SystemName) -> Result<(), Refusal> {
        if !self.systems.contains(&system) {
            Err(Refusal::UnknownSystem(system))
        } else if self.governance.retired.contains(&system) {
            Err(Refusal::SystemRetired(system))
        } else if self.governance.is_suspended(system) {
            Err(Refusal::SystemSuspended(system))
        } else {
            Ok(())
        }
    }

    fn as_it_stands(&self) -> Projection {
        Projection {
            rules: Rules::clone(&self.rules),
            systems: self.systems.iter().copied().collect(),
            retired: self.governance.retired.clone(),
            suspended: self.governance.suspended.clone(),
        }
    }

    pub(super) fn after_pending_amendments(&self) -> Projection {
        let mut projection = self.as_it_stands();
        for change in self.governance.pending().flat_map(|it| &it.amendment.changes) {
            projection.apply(change).expect("it was checked against the amendments before it");
        }
        projection
    }

    /// Says what to correct, unless these `changes` could be the next amendment.
    pub(super) fn check_changes(&self, changes: &[Change]) -> Result<(), String> {
        require(!changes.is_empty(), || "the amendment changes nothing".into())?;
        let pending = self.governance.pending().count();
        if changes.iter().all(Change::is_urgent) {
            let cancels = changes.contains(&Change::CancelPending);
            require(!cancels || pending > 0, || "no amendment is pending".into())?;
            // A system that is about to resume can be suspended again.
            let suspended = self.after_pending_amendments().suspended;
            let mut present = Projection { suspended, ..self.as_it_stands() };
            return changes.iter().try_for_each(|change| present.apply(change));
        }
        if let Some(urgent) = changes.iter().find(|it| it.is_urgent()) {
            return Err(format!("\"{urgent}\" applies at once; make it an amendment of its own"));
        }
        let crowded = || format!("{MAX_PENDING} amendments are pending; wait, or cancel them");
        require(pending < MAX_PENDING, crowded)?;

        let mut projection = self.after_pending_amendments();
        let money = self.supply().held + self.supply().escrowed;
        let before = projection.rules.clone();
        changes.iter().try_for_each(|change| projection.apply(change))?;
        projection.rules.check_message_sizes().map_err(|flaw| flaw.to_string())?;
        projection.rules.validate().map_err(|flaw| flaw.to_string())?;
        projection.rules.check_systems(&projection.systems).map_err(|flaw| flaw.to_string())?;
        // A relation that the genesis file broke must not stand in the way of other changes.
        let mut pairs =
            relations(&projection.rules, money).into_iter().zip(relations(&before, money));
        pairs.try_for_each(|((relation, holds), (_, held))| require(holds || !held, || relation))
    }
}
