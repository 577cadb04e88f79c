//! How a job gets its inputs.

use bytes::Bytes;
use coppice_client::Client;
use coppice_market::Span;

use super::*;
use crate::risk_policy::RiskPolicy;
use crate::{Caution, DeclineReason, HeldSpan};

pub(crate) fn held(offer: Assignment) -> HeldSpan {
    let client = Client::builder(["oak.invalid:7400"]).build().unwrap();
    HeldSpan::new(Terms::new(offer, client), usize::MAX, |_, _| None)
}

/// A job with a lease of 70 s, whose inputs were downloaded in these `seconds` from now.
fn fetched(is_merge: bool, seconds: Range<u64>) -> HeldSpan {
    fetched_of(*crate::book::tests::offer(0), is_merge, seconds)
}

fn fetched_of(mut offer: Assignment, is_merge: bool, seconds: Range<u64>) -> HeldSpan {
    (offer.time_allowed, offer.work) = (Span::seconds(70), coppice_proof::Work(1_000));
    offer.task.children = is_merge.then_some([coppice_proof::ProofId(Digest::ZERO); 2]);
    let job = held(offer);
    let at = |seconds| Instant::now() + Duration::from_secs(seconds);
    let (inputs, download) =
        (JobInputs::Leaf(Bytes::new()), Some(at(seconds.start)..at(seconds.end)));
    let arrival = Arrival { inputs, digest: Digest::ZERO, download, at: Instant::now() };
    job.row().next().unwrap().arrival.send_replace(Some(arrival));
    job
}

fn verdict(is_merge: bool, seconds: u64) -> Result<(), DeclineReason> {
    RiskPolicy::new(Caution::default()).check_link(&fetched(is_merge, 0..seconds))
}

#[tokio::test(start_paused = true)]
async fn a_lease_needs_time_for_a_second_download_and_for_a_second_proof_if_it_had_any() {
    let is_enough = |proving, fetching| {
        let offer = Assignment { input_bytes: Some(1_000_000), ..*crate::book::tests::offer(0) };
        let job = fetched_of(offer, false, 0..fetching);
        let paces = [(job.assignment().task.profile.system, proving)].into();
        RiskPolicy::new(Caution { paces, ..Caution::default() }).extra_time(&job) == Span::ZERO
    };
    assert!(is_enough(10.0, 30) && !is_enough(10.0, 31));
    assert!(is_enough(30.0, 10) && !is_enough(30.0, 11));
    assert!(is_enough(50.0, 10) && !is_enough(50.0, 11));
}

#[tokio::test(start_paused = true)]
async fn downloads_that_shared_the_line_are_counted_once() {
    let fit = |seconds: &[Range<u64>]| {
        let jobs = Vec::from_iter(seconds.iter().map(|it| fetched(false, it.clone())));
        RiskPolicy::new(Caution::default()).could_fetch_all_again(jobs.iter())
    };
    assert!(fit(&[0..30, 0..30, 5..35]) && fit(&[0..20, 100..115]));
    assert!(!fit(&[0..20, 20..40]));
}

#[tokio::test(start_paused = true)]
async fn a_slow_download_rules_out_only_a_merge_whose_proof_could_not_be_sent_in_time() {
    assert_eq!([verdict(false, 600), verdict(true, 120)], [Ok(()), Ok(())]);
    let (expected, allowed) = (Span::seconds(65), Span::seconds(70));
    assert_eq!(verdict(true, 130), Err(DeclineReason::TooLargeToSend { expected, allowed }));
}
