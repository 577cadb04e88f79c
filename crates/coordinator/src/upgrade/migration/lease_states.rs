//! A lease's phase and flags become one state, and what its offer fixed becomes its `terms`.
//! The rules gain `make_good`, and every open lease gets that time.

use bytes::Bytes;
use coppice_market::{Amount, LeaseOutcome, LeaseTime, Rules, Span, Term};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use super::edits::{MARKET, each, each_batch, insert, read, remove};
use super::tree::Tree;

#[derive(Serialize)]
struct Terms {
    reward: Amount,
    bond: Amount,
    minimum_stake: Amount,
    make_good: Span,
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
    Offered { lapses_at: LeaseTime, is_renewed: bool },
    Lapsed { lapses_at: LeaseTime, is_renewed: bool },
    Withdrawn { since: LeaseTime, outcome: LeaseOutcome },
    Held { claimed: Claimed, is_in_extra_time: bool },
    Expired { claimed: Claimed, judging: Judging },
    GivenBack { claimed: Claimed, report: LateReport, void_at: Option<LeaseTime>, judging: Judging },
    Uncleared { claimed: Claimed, since: LeaseTime, until: LeaseTime },
}

#[derive(Serialize)]
struct Judging {
    is_recorded: bool,
    reprieved_until: LeaseTime,
}

#[derive(Serialize)]
struct Claimed {
    term: Term,
    make_good_until: LeaseTime,
    envelope: Option<Bytes>,
}

#[derive(Serialize)]
struct LateReport {
    at: LeaseTime,
    ran_out_of_time: bool,
    is_cleared: bool,
}

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    let speedup = read(state, &format!("{MARKET}.rules.speedup"))?;
    let make_good = Rules::default().sped_up(speedup).make_good;
    insert(state, &format!("{MARKET}.rules.make_good"), make_good)?;
    each_batch(state, &mut |batch| {
        let is_late: bool = read(batch, "record.late")?;
        each(batch, "jobs.*", &mut |job| {
            let is_proved = read::<Option<IgnoredAny>>(job, "proved")?.is_some();
            let until = |term: Term| match is_late && !is_proved {
                true => term.expires_at,
                false => term.make_good_until(make_good),
            };
            each(job, "contest.leases.*", &mut |lease| {
                let (terms, state) = (take_terms(lease, make_good)?, take_state(lease, until)?);
                insert(lease, "terms", terms)?;
                insert(lease, "state", state)
            })
        })
    })
}

fn take<T: DeserializeOwned>(lease: &mut Tree, name: &str) -> Result<T, String> {
    let value = read(lease, name)?;
    remove(lease, name).map(|()| value)
}

fn take_terms(lease: &mut Tree, make_good: Span) -> Result<Terms, String> {
    Ok(Terms {
        reward: take(lease, "reward")?,
        bond: take(lease, "bond")?,
        minimum_stake: take(lease, "minimum_stake")?,
        make_good,
        offered_at: take(lease, "offered_at")?,
        due_at: take(lease, "due_at")?,
        time_allowed: take(lease, "time_allowed")?,
        time_awaited: take(lease, "time_awaited")?,
        expected_work: take(lease, "expected_work")?,
        is_longest: take(lease, "is_longest")?,
        is_overtime: take(lease, "is_overtime")?,
    })
}

fn take_state(
    lease: &mut Tree,
    make_good_until: impl Fn(Term) -> LeaseTime,
) -> Result<State, String> {
    let (lapses_at, is_renewed) = (take(lease, "lapses_at")?, take(lease, "is_renewed")?);
    let (since, reprieved_until) = (take(lease, "quit_at")?, take(lease, "reprieved_until")?);
    let judging = Judging { is_recorded: false, reprieved_until };
    let is_in_extra_time = take(lease, "is_in_extra_time")?;
    let withdrawn_as = take(lease, "withdrawn_as")?;
    let uncleared: Option<Uncleared> = take(lease, "uncleared")?;
    let ran_out_of_time = take(lease, "ran_out_of_time")?;
    let report = LateReport { at: since, ran_out_of_time, is_cleared: uncleared.is_none() };
    let (claim, is_by_delivery): (_, bool) =
        (take(lease, "claim")?, take(lease, "is_claimed_by_delivery")?);
    let claimed = |term| Claimed {
        term,
        make_good_until: make_good_until(term),
        envelope: (!is_by_delivery).then_some(claim),
    };
    Ok(match take(lease, "phase")? {
        Phase::Offered => State::Offered { lapses_at, is_renewed },
        Phase::Lapsed => match withdrawn_as {
            Some(outcome) => State::Withdrawn { since, outcome },
            None => State::Lapsed { lapses_at, is_renewed },
        },
        Phase::Held(term) => State::Held { claimed: claimed(term), is_in_extra_time },
        Phase::Expired(term) => State::Expired { claimed: claimed(term), judging },
        Phase::GivenBack { term, void_at: Some(until) }
            if uncleared.is_some_and(|it| it.is_free) =>
        {
            State::Uncleared { claimed: claimed(term), since, until }
        }
        Phase::GivenBack { term, void_at } => {
            State::GivenBack { claimed: claimed(term), report, void_at, judging }
        }
    })
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::super::{Handover, STEPS, run_steps};
    use super::*;

    const PREVIOUS_FILE: &[u8] = include_bytes!("previous.handover");
    const LEASES: &str = "jobs.*.contest.leases.*";

    /// What becomes of the leases in a real state, if all have these `fields` and each batch `is_late`.
    fn states(fields: &Value, is_late: bool) -> Vec<Value> {
        let mut state = Tree::Packed(Bytes::from_static(&PREVIOUS_FILE[32..]));
        let usual = json!({
            "lapses_at": 3, "is_renewed": true, "is_in_extra_time": true, "reprieved_until": 4,
            "quit_at": 5, "ran_out_of_time": true, "is_claimed_by_delivery": true,
            "uncleared": null, "withdrawn_as": null,
        });
        let all = || [&usual, fields].into_iter().flat_map(Value::as_object).flatten();
        each_batch(&mut state, &mut |batch| {
            remove(batch, "record.late").and(insert(batch, "record.late", is_late))?;
            all().try_for_each(|(name, value)| {
                let path = format!("{LEASES}.{name}");
                remove(batch, &path).and(insert(batch, &path, value))
            })
        })
        .unwrap();
        let mut migrated = Tree::of(&run_steps::<Handover>(state, STEPS).unwrap());
        let mut states = Vec::new();
        each_batch(&mut migrated, &mut |batch| {
            each(batch, LEASES, &mut |lease| read(lease, "state").map(|it| states.push(it)))
        })
        .unwrap();
        states
    }

    #[test]
    fn every_state_of_a_lease_migrates() {
        let term = json!({ "claimed_at": 1, "expires_at": 2 });
        let claimed = json!({ "term": term, "make_good_until": 300_002, "envelope": null });
        let judging = json!({ "is_recorded": false, "reprieved_until": 4 });
        let offer = json!({ "lapses_at": 3, "is_renewed": true });
        let phase =
            |void_at: Option<u8>| json!({ "GivenBack": { "term": term, "void_at": void_at } });
        let given_back = |void_at: Option<u8>, is_cleared: bool| {
            let report = json!({ "at": 5, "ran_out_of_time": true, "is_cleared": is_cleared });
            let data = json!({ "claimed": claimed, "report": report, "void_at": void_at, "judging": judging });
            json!({ "GivenBack": data })
        };
        let cases = [
            (json!({ "phase": "Offered" }), json!({ "Offered": offer })),
            (json!({ "phase": "Lapsed" }), json!({ "Lapsed": offer })),
            (
                json!({ "phase": "Lapsed", "withdrawn_as": "GivenBack", "uncleared": { "is_free": false } }),
                json!({ "Withdrawn": { "since": 5, "outcome": "GivenBack" } }),
            ),
            (
                json!({ "phase": { "Held": term } }),
                json!({ "Held": { "claimed": claimed, "is_in_extra_time": true } }),
            ),
            (
                json!({ "phase": { "Expired": term } }),
                json!({ "Expired": { "claimed": claimed, "judging": judging } }),
            ),
            (json!({ "phase": phase(Some(6)) }), given_back(Some(6), true)),
            (
                json!({ "phase": phase(None), "uncleared": { "is_free": false } }),
                given_back(None, false),
            ),
            (
                json!({ "phase": phase(Some(6)), "uncleared": { "is_free": true } }),
                json!({ "Uncleared": { "claimed": claimed, "since": 5, "until": 6 } }),
            ),
        ];
        for (fields, expected) in cases {
            let states = states(&fields, false);
            assert!(states.len() > 1 && states.iter().all(|it| *it == expected), "{}", states[0]);
        }
    }

    #[test]
    fn in_a_late_batch_only_a_lease_on_a_proved_job_gets_time_to_make_good() {
        let expired = json!({ "phase": { "Expired": { "claimed_at": 1, "expires_at": 2 } } });
        let states = states(&expired, true);
        let times = states.iter().map(|it| it["Expired"]["claimed"]["make_good_until"].as_u64());
        assert_eq!(std::collections::BTreeSet::from_iter(times), [Some(2), Some(300_002)].into());
    }
}
