//! The states of a lease. Any of them can be its last: see [`settle`](super::settle).
//!
//! | state | comes from | on |
//! |---|---|---|
//! | `Lapsed` | `Offered` | no claim in time |
//! | `Withdrawn` | `Offered`, `Lapsed` | an end that no majority has cleared |
//! | `Held` | `Offered`, `Lapsed` | a claim |
//! | `Expired` | `Held` | the expiry |
//! | `GivenBack` | `Held`, `Expired` | a late give-back |
//! | `Uncleared` | `Held`, `Expired`, `GivenBack` | a give-back that is free, and that no majority has cleared |

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{LeaseId, LeaseOutcome, LeaseTime, Market, Term};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum State {
    /// It waits for its claim. It is renewed if its prover has asked for time to fetch the inputs.
    Offered { lapses_at: LeaseTime, is_renewed: bool },
    /// Unclaimed for too long, and kept for a late claim.
    Lapsed { lapses_at: LeaseTime, is_renewed: bool },
    /// A [withdrawn](super::withdrawn) offer, which took its last proof at `since`. It ends with this
    /// `outcome` unless a forgery comes to light.
    Withdrawn { since: LeaseTime, outcome: LeaseOutcome },
    /// It is in extra time once `time_awaited` has passed. Its job then treats it as expired.
    Held { claimed: Claimed, is_in_extra_time: bool },
    /// Past expiry, and not yet made good.
    Expired { claimed: Claimed, judging: Judging },
    /// Given back late. It is judged as an expiry is, unless the job is unproved until `void_at`.
    /// That is nothing once the job is proved.
    GivenBack { claimed: Claimed, report: LateReport, void_at: Option<LeaseTime>, judging: Judging },
    /// Given back at `since`, and [kept](super::uncleared) `until` then. Only a forgery can cost it anything.
    Uncleared { claimed: Claimed, since: LeaseTime, until: LeaseTime },
}

/// What a claim fixed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claimed {
    pub term: Term,
    /// From when no proof saves its bond. It is never before the expiry, and it never rises.
    pub make_good_until: LeaseTime,
    /// Its batch's deadline on the lease clock, which is later than the true one by every outage since the claim.
    pub batch_due_at: LeaseTime,
    /// The signed claim, as evidence. Nothing if a delivery was the claim: its prover then promised
    /// nothing, so no expiry is slashed.
    pub envelope: Option<Bytes>,
}

/// A lease without a proof is judged twice: for its machine's record by its expiry, and for its bond by
/// the end of its time to make good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Judging {
    /// Whether the first is over. The scheduler has then forgotten the lease.
    pub is_recorded: bool,
    /// The next waits at least until this, because coordinators were still vetting.
    pub reprieved_until: LeaseTime,
}

/// A give-back that was not free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LateReport {
    pub at: LeaseTime,
    pub ran_out_of_time: bool,
    /// Whether a majority has said that it holds no proof of the lease that may be forged.
    pub is_cleared: bool,
}

/// What a lease takes from its prover.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hold {
    Nothing,
    Bond,
    BondAndSlot,
}

impl State {
    pub(crate) fn claimed(&self) -> Option<&Claimed> {
        match self {
            State::Held { claimed, .. }
            | State::Expired { claimed, .. }
            | State::GivenBack { claimed, .. }
            | State::Uncleared { claimed, .. } => Some(claimed),
            State::Offered { .. } | State::Lapsed { .. } | State::Withdrawn { .. } => None,
        }
    }

    /// How far it has been judged, if it is in a state that is.
    pub(crate) fn judging(&self) -> Option<Judging> {
        match *self {
            State::Expired { judging, .. } | State::GivenBack { judging, .. } => Some(judging),
            _ => None,
        }
    }

    pub(crate) fn hold(&self) -> Hold {
        match self {
            State::Lapsed { .. } | State::Withdrawn { .. } => Hold::Nothing,
            State::Expired { .. } | State::GivenBack { .. } | State::Uncleared { .. } => Hold::Bond,
            State::Offered { .. } | State::Held { .. } => Hold::BondAndSlot,
        }
    }

    /// Whether it has been claimed, and not given back.
    pub(crate) fn is_binding(&self) -> bool {
        matches!(self, State::Held { .. } | State::Expired { .. })
    }

    /// Whether it has been claimed, and then given back.
    pub(crate) fn is_given_back(&self) -> bool {
        matches!(self, State::GivenBack { .. } | State::Uncleared { .. })
    }

    /// Whether it is unclaimed, and its prover has asked for time to fetch the inputs.
    pub(crate) fn is_renewed(&self) -> bool {
        matches!(
            self,
            State::Offered { is_renewed: true, .. } | State::Lapsed { is_renewed: true, .. }
        )
    }

    /// The table above. A state that only waits longer stays as it is.
    fn may_become(&self, next: &State) -> bool {
        match next {
            State::Offered { .. } => false,
            State::Lapsed { .. } => matches!(self, State::Offered { .. }),
            State::Withdrawn { .. } | State::Held { .. } => {
                matches!(self, State::Offered { .. } | State::Lapsed { .. })
            }
            State::Expired { .. } => matches!(self, State::Held { .. }),
            State::GivenBack { .. } => self.is_binding(),
            State::Uncleared { .. } => self.claimed().is_some(),
        }
    }
}

impl Market {
    /// Changes a lease's state, and takes or frees its machine's slots and its prover's bond to match.
    pub(crate) fn enter_state(&mut self, id: LeaseId, state: State) {
        let lease = self.rollups.lease_mut(id);
        assert!(lease.state.may_become(&state), "{id} went from {:?} to {state:?}", lease.state);
        let holds = [lease.state.hold(), state.hold()];
        lease.state = state;
        let (prover, machine, terms) = (lease.prover, lease.machine, lease.terms);
        if holds[0] != holds[1] {
            if holds.contains(&Hold::BondAndSlot) {
                self.backpressure.count_flow(&terms, holds[1] == Hold::BondAndSlot);
            }
            self.update_prover(prover, |it, _| it.hold(id, machine, &terms, holds));
        }
    }
}
