//! What the book does next, after each thing that can happen to a lease.

use bytes::Bytes;
use coppice_market::Amount;
use coppice_proof::{Address, Depth, Digest, StandInSettings, State, Statement, Task, Work};

use super::Action::*;
use super::*;

const PROOF: SpanProof = SpanProof { bytes: Bytes::from_static(b"proof"), children: None };
const WON: LeaseOutcome = LeaseOutcome::Won { reward: Amount(6) };
/// The expiry of a lease that was claimed at lease time 100.
const EXPIRY: LeaseTime = LeaseTime(130);

fn id(index: u16) -> LeaseId {
    format!("kestrel/0/0.{index}/0").parse().unwrap()
}

pub(crate) fn offer(index: u16) -> Box<Assignment> {
    let (job, state) = (id(index).job, State(Digest::ZERO));
    let task = Task {
        profile: StandInSettings::new(Work(6), Work(3)).profile(Depth::DEFAULT),
        statement: Statement { job, transactions: Digest::ZERO, before: state, after: state },
        children: None,
        prover: Address::ZERO,
    };
    Box::new(Assignment {
        lease: id(index),
        task,
        work: Work(6),
        reward: Amount(6),
        bond: Amount(6),
        offered_at: LeaseTime(99),
        time_allowed: Span(30),
        expires_at: None,
        machine: None,
        input_bytes: None,
        input_digest: None,
        span: None,
    })
}

fn lease(index: u16) -> Assignment {
    Assignment { expires_at: Some(EXPIRY), ..*offer(index) }
}

fn actions(book: &mut Book) -> Vec<Action> {
    std::iter::from_fn(|| book.next_action()).collect()
}

/// A book that has started on offer 0, and is waiting for the answer to its claim.
fn claiming() -> Book {
    let mut book = Book::new(1);
    book.assigned(offer(0));
    assert_eq!(actions(&mut book), [Prove(offer(0)), Claim(id(0))]);
    book
}

fn leased() -> Book {
    let mut book = claiming();
    book.granted(id(0), EXPIRY);
    book
}

#[test]
fn a_proof_waits_for_its_claim() {
    let mut book = claiming();
    book.proved(id(0), PROOF);
    assert_eq!(actions(&mut book), []);
    book.granted(id(0), EXPIRY);
    assert_eq!(actions(&mut book), [Deliver(id(0), PROOF)]);
}

#[test]
fn a_declined_claim_stops_the_work() {
    let mut book = claiming();
    book.release(id(0));
    book.proved(id(0), PROOF);
    assert_eq!(actions(&mut book), [StopProving(id(0))]);
}

#[test]
fn a_lease_ends_once_though_both_notice_and_receipt_say_so() {
    let mut book = leased();
    book.proved(id(0), PROOF);
    book.ended(id(0), WON);
    book.ended(id(0), WON);
    assert_eq!(actions(&mut book), [Deliver(id(0), PROOF), Conclude(id(0), Some(WON))]);
}

#[test]
fn a_new_stream_keeps_work_under_way_and_adds_what_was_missed() {
    let mut book = leased();
    book.welcomed(LeaseTime(110), vec![lease(0), lease(1), *offer(2)]);
    assert_eq!(actions(&mut book), [Prove(lease(1).into()), Prove(offer(2)), Claim(id(2))]);
}

#[test]
fn a_lease_that_ended_out_of_sight_is_dropped() {
    let mut book = leased();
    book.welcomed(LeaseTime(101), vec![]);
    assert_eq!(actions(&mut book), [StopProving(id(0)), Conclude(id(0), None)]);
}

#[test]
fn a_job_whose_lease_expired_out_of_sight_is_still_given_back() {
    let mut book = leased();
    book.welcomed(EXPIRY, vec![]);
    let report = GiveBack(id(0), FailureCause::OutOfTime);
    assert_eq!(actions(&mut book), [StopProving(id(0)), report, Conclude(id(0), None)]);
}

#[test]
fn a_late_claim_outlives_a_list_that_was_made_before_it() {
    for mut book in [claiming(), leased()] {
        book.welcomed(LeaseTime(100), vec![]);
        assert_eq!(book.in_progress().collect::<Vec<_>>(), [id(0)]);
    }
}

#[test]
fn a_list_that_was_overtaken_by_the_receipt_restarts_nothing() {
    let mut book = leased();
    book.ended(id(0), WON);
    actions(&mut book);
    book.welcomed(LeaseTime(110), vec![lease(0)]);
    assert_eq!(actions(&mut book), []);
}

#[test]
fn an_abandoned_lease_leaves_the_heartbeats_and_is_not_started_again() {
    let mut book = leased();
    book.gave_up(id(0));
    book.welcomed(LeaseTime(110), vec![lease(0)]);
    assert_eq!((actions(&mut book), book.in_progress().count()), (vec![], 0));
}

#[test]
fn draining_finishes_leases_and_takes_no_offers() {
    let mut book = leased();
    book.drain();
    book.welcomed(LeaseTime(110), vec![lease(0), lease(1), *offer(2)]);
    assert_eq!(actions(&mut book), [Prove(lease(1).into())]);
    book.gave_up(id(1));
    assert!(!book.is_drained());
    book.ended(id(0), WON);
    assert!(book.is_drained());
}

#[test]
fn the_memory_of_ended_leases_is_bounded() {
    let mut book = Book::new(1);
    (0..256).for_each(|index| book.ended(id(index), WON));
    assert!(book.ended.newer.len() + book.ended.older.len() <= 20);
}

#[test]
fn a_welcome_that_overtakes_a_receipt_leaves_the_ending_to_it() {
    let mut book = claiming();
    book.granted(id(0), EXPIRY);
    book.proved(id(0), PROOF);
    assert_eq!(actions(&mut book), [Deliver(id(0), PROOF)]);

    book.welcomed(LeaseTime(110), vec![]);
    book.ended(id(0), WON);
    assert_eq!(actions(&mut book), [Conclude(id(0), Some(WON))]);
}

#[test]
fn a_failed_job_is_given_back_once_and_its_lease_ends_later() {
    let mut book = claiming();
    book.failed(id(0), FailureCause::OutOfMemory);
    book.granted(id(0), EXPIRY);
    assert_eq!(actions(&mut book), [GiveBack(id(0), FailureCause::OutOfMemory)]);

    book.given_back(id(0));
    book.welcomed(LeaseTime(110), vec![lease(0)]);
    book.drain();
    assert!(actions(&mut book).is_empty() && book.is_drained());
    book.ended(id(0), LeaseOutcome::GivenBack);
    assert_eq!(actions(&mut book), [Conclude(id(0), Some(LeaseOutcome::GivenBack))]);
}

#[test]
fn a_slash_is_told_once_even_after_a_false_ending() {
    let (mut book, slash) = (leased(), LeaseOutcome::Expired { slashed: Amount(6) });
    book.ended(id(0), WON);
    actions(&mut book);
    book.ended(id(0), slash);
    book.ended(id(0), slash);
    assert_eq!(actions(&mut book), [Conclude(id(0), Some(slash))]);
}

#[test]
fn a_made_up_lease_does_not_keep_its_slot_past_the_next_list() {
    let mut book = claiming();
    book.granted(id(0), LeaseTime(1 << 40));
    book.welcomed(LeaseTime(110), vec![]);
    assert_eq!(actions(&mut book), [StopProving(id(0)), Conclude(id(0), None)]);
}
