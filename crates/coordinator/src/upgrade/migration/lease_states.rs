//! A lease's phase and flags become one state, and what its offer fixed becomes its `terms`.

use bytes::Bytes;
use coppice_market::{Amount, LeaseOutcome, LeaseTime, Span, Term};
use serde::{Deserialize, Serialize};

use super::edits::{each, each_batch, insert, read, remove};
use super::tree::Tree;

#[derive(Serialize)]
struct Terms {
    reward: Amount,
    bond: Amount,
    minimum_stake: Amount,
    offered_at: LeaseTime,
    due_at: LeaseTime,
    time_allowed: Span,
    time_awaited: Span,
    expected_work: Span,
    is_longest: bool,
    is_overtime: bool,
}

#[derive(Deserialize)]
enum Phase {
    Offered,
    Lapsed,
    Held(Term),
    Expired(Term),
    GivenBack { term: Term, void_at: Option<LeaseTime> },
}

#[derive(Clone, Copy, Deserialize)]
struct Uncleared {
    is_free: bool,
}

#[derive(Serialize)]
enum State {
    Offered {
        lapses_at: LeaseTime,
        is_renewed: bool,
    },
    Lapsed {
        lapses_at: LeaseTime,
        is_renewed: bool,
    },
    Withdrawn {
        since: LeaseTime,
        outcome: LeaseOutcome,
    },
    Held {
        claimed: Claimed,
        is_in_extra_time: bool,
    },
    Expired {
        claimed: Claimed,
        reprieved_until: LeaseTime,
    },
    GivenBack {
        claimed: Claimed,
        report: LateReport,
        void_at: Option<LeaseTime>,
        reprieved_until: LeaseTime,
    },
    Uncleared {
        claimed: Claimed,
        since: LeaseTime,
        until: LeaseTime,
    },
}

#[derive(Serialize)]
struct Claimed {
    term: Term,
    envelope: Option<Bytes>,
}

#[derive(Serialize)]
struct LateReport {
    at: LeaseTime,
    ran_out_of_time: bool,
    is_cleared: bool,
}

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    each_batch(state, &mut |batch| {
        each(batch, "jobs.*.contest.leases.*", &mut |lease| {
            let (terms, state) = (take_terms(lease)?, take_state(lease)?);
            insert(lease, "terms", terms)?;
            insert(lease, "state", state)
        })
    })
}

fn take<T: for<'a> Deserialize<'a>>(lease: &mut Tree, name: &str) -> Result<T, String> {
    let value = read(lease, name)?;
    remove(lease, name).map(|()| value)
}

fn take_terms(lease: &mut Tree) -> Result<Terms, String> {
    Ok(Terms {
        reward: take(lease, "reward")?,
        bond: take(lease, "bond")?,
        minimum_stake: take(lease, "minimum_stake")?,
        offered_at: take(lease, "offered_at")?,
        due_at: take(lease, "due_at")?,
        time_allowed: take(lease, "time_allowed")?,
        time_awaited: take(lease, "time_awaited")?,
        expected_work: take(lease, "expected_work")?,
        is_longest: take(lease, "is_longest")?,
        is_overtime: take(lease, "is_overtime")?,
    })
}

fn take_state(lease: &mut Tree) -> Result<State, String> {
    let (lapses_at, is_renewed) = (take(lease, "lapses_at")?, take(lease, "is_renewed")?);
    let (since, reprieved_until) = (take(lease, "quit_at")?, take(lease, "reprieved_until")?);
    let is_in_extra_time = take(lease, "is_in_extra_time")?;
    let withdrawn_as = take(lease, "withdrawn_as")?;
    let uncleared: Option<Uncleared> = take(lease, "uncleared")?;
    let ran_out_of_time = take(lease, "ran_out_of_time")?;
    let report = LateReport { at: since, ran_out_of_time, is_cleared: uncleared.is_none() };
    let (claim, is_by_delivery): (_, bool) =
        (take(lease, "claim")?, take(lease, "is_claimed_by_delivery")?);
    let claimed = |term| Claimed { term, envelope: (!is_by_delivery).then_some(claim) };
    Ok(match take(lease, "phase")? {
        Phase::Offered => State::Offered { lapses_at, is_renewed },
        Phase::Lapsed => match withdrawn_as {
            Some(outcome) => State::Withdrawn { since, outcome },
            None => State::Lapsed { lapses_at, is_renewed },
        },
        Phase::Held(term) => State::Held { claimed: claimed(term), is_in_extra_time },
        Phase::Expired(term) => State::Expired { claimed: claimed(term), reprieved_until },
        Phase::GivenBack { term, void_at: Some(until) }
            if uncleared.is_some_and(|it| it.is_free) =>
        {
            State::Uncleared { claimed: claimed(term), since, until }
        }
        Phase::GivenBack { term, void_at } => {
            State::GivenBack { claimed: claimed(term), report, void_at, reprieved_until }
        }
    })
}
