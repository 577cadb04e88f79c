//! The requests whose fate a signer does not know.

use std::collections::VecDeque;

use coppice_market::{Abandon, AmendmentConsent, Consent, LeaseTime, Submission};
use coppice_protocol::Action;

use crate::superseding::supersedes;

/// The requests that were signed and have had no final answer, each with its copies' latest expiry.
#[derive(Debug, Default)]
pub(crate) struct Doubts(pub(crate) VecDeque<(Action, LeaseTime)>);

/// A request is the same one under another date or cap on its fee, and an abandon whether or not it names its data.
pub(crate) fn undated(action: &Action) -> Action {
    let (date, lease_time) = Default::default();
    match action.clone() {
        Action::Submit(submission) => {
            Submission { sealed_at: date, max_fee: None, ..submission }.into()
        }
        Action::Consent(consent) => Consent { signed_at: date, lease_time, ..consent }.into(),
        Action::Amend(consent) => AmendmentConsent { signed_at: lease_time, ..consent }.into(),
        Action::Abandon(abandon) => Abandon { data: None, ..abandon }.into(),
        other => other,
    }
}

impl Doubts {
    pub(crate) fn expiry(&self, action: &Action) -> Option<LeaseTime> {
        let action = undated(action);
        self.0.iter().find(|(other, _)| *other == action).map(|&(_, expiry)| expiry)
    }

    pub(crate) fn add(&mut self, action: &Action, expiry: LeaseTime) {
        let expiry = self.expiry(action).map_or(expiry, |earlier| earlier.max(expiry));
        self.remove(action);
        self.0.retain(|(earlier, _)| !supersedes(action, earlier));
        if self.0.len() == MOST_DOUBTS {
            self.0.pop_front();
        }
        self.0.push_back((undated(action), expiry));
    }

    pub(crate) fn remove(&mut self, action: &Action) {
        let action = undated(action);
        self.0.retain(|(other, _)| *other != action);
    }
}

/// How many requests a signer keeps in doubt for a caller that may repeat them. The oldest goes first.
const MOST_DOUBTS: usize = 1_024;
