//! The stake that a daemon keeps up. There is no I/O here.
//!
//! A top-up makes up for slashes, and must not undo its owner's unbonding. So the target falls by what is
//! unbonded out of it, and stays there after the withdrawal, until the owner stakes again.

use coppice_market::Amount;

/// `present <= configured`
#[derive(Clone, Copy)]
pub(crate) struct StakeTarget {
    configured: Amount,
    pub(crate) present: Amount,
    /// What was unbonding at the latest look. To start a daemon is to ask for its target, whatever went before.
    unbonding: Option<Amount>,
}

impl StakeTarget {
    pub(crate) fn new(configured: Amount) -> Self {
        Self { configured, present: configured, unbonding: None }
    }

    /// What it becomes once the account has so much `stake`, and so much `unbonding`.
    pub(crate) fn after(self, (stake, unbonding): (Amount, Amount)) -> Self {
        let unbonded = unbonding.saturating_sub(self.unbonding.unwrap_or(unbonding));
        let present = self.present.saturating_sub(unbonded).max(stake.min(self.configured));
        Self { present, unbonding: Some(unbonding), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_falls_with_an_unbonding_and_not_with_a_slash() {
        let mut target = StakeTarget::new(Amount(10));
        for (stake, unbonding, present, step) in [
            (0, 0, 10, "a first start"),
            (10, 5, 10, "a surplus is unbonded"),
            (8, 5, 10, "a slash"),
            (7, 8, 7, "a part is unbonded"),
            (7, 0, 7, "it is withdrawn"),
            (6, 0, 7, "another slash"),
            (20, 0, 10, "the owner stakes"),
        ] {
            target = target.after((Amount(stake), Amount(unbonding)));
            assert_eq!(target.present, Amount(present), "{step}");
        }
    }
}
