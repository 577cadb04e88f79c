//! When a call is copied to another coordinator, and when it is not.

use futures::FutureExt;

use super::*;

#[tokio::test(start_paused = true)]
async fn a_frozen_coordinator_costs_half_a_second_once() {
    let transport = transport(0);
    let first = hedge(&transport, &[Freeze, AnswerAfter(10)]).await;
    assert_eq!((first.attempts, first.millis), (2, 510));

    let second = hedge(&transport, &[AnswerAfter(10)]).await;
    assert_eq!((second.winner, second.millis), (first.winner, 10));
}

#[tokio::test(start_paused = true)]
async fn a_busy_client_goes_on_being_answered_when_its_coordinator_freezes() {
    let transport = transport(0);
    let frozen = futures::future::join_all((0..3).map(|_| hedge(&transport, &[Freeze, Fail])));
    let later = async {
        sleep(Duration::from_millis(20)).await;
        hedge(&transport, &[AnswerAfter(10)]).await
    };
    let (_, later) = tokio::join!(frozen, later);
    assert_ne!(later.winner, Ok(0));
    assert_eq!(later.attempts, 1);
}

#[tokio::test(start_paused = true)]
async fn pinned_calls_never_start_at_the_spare() {
    let transport = transport(0);
    let (pin, _crowd) = (transport.pin_calls(), [(); 3].map(|()| transport.ticket(0)));
    assert_eq!(transport.ticket(750_000).index, 0);
    assert_eq!(transport.ticket(0).index, 0);
    drop(pin);
    assert_ne!(transport.ticket(750_000).index, 0);
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_lets_a_call_down_is_replaced() {
    let transport = transport(0);
    let _crowd = [(); 3].map(|()| transport.ticket(0));
    let spare = transport.ticket(0).index;
    hedge(&transport, &[Freeze, AnswerAfter(10)]).await;
    assert!(![0, spare].contains(&transport.ticket(0).index));
    assert_eq!(transport.preferred(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_spare_is_one_that_has_answered_a_poll_until_all_those_have_let_a_call_down() {
    let transport = transport(0);
    let round = transport.round();
    transport.state.lock().last_majority = vec![round[0], round[2], round[4]];
    let _crowd = [(); 3].map(|()| transport.ticket(0));
    for seat in [2, 4, 1] {
        assert_eq!(transport.ticket(0).index, round[seat]);
        hedge(&transport, &[Freeze, AnswerAfter(10)]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn dead_coordinators_cost_no_time() {
    let outcome = hedge(&transport(0), &[Fail, Fail, AnswerAfter(10)]).await;
    assert_eq!((outcome.attempts, outcome.millis), (3, 10));
}

#[tokio::test(start_paused = true)]
async fn a_slow_answer_still_counts_after_the_hedge_has_left() {
    let outcome = hedge(&transport(3), &[AnswerAfter(700), Freeze]).await;
    assert_eq!((outcome.winner, outcome.attempts), (Ok(3), 2));
}

#[tokio::test(start_paused = true)]
async fn a_refusal_is_an_answer() {
    let outcome = hedge(&transport(0), &[Refuse]).await;
    assert_eq!(
        (outcome.winner, outcome.attempts),
        (Err(ApiError::from(Refusal::OwnerOnly).into()), 1)
    );
}

#[tokio::test(start_paused = true)]
async fn a_call_is_unsupported_once_most_coordinators_say_so() {
    assert!(
        hedge(&transport(0), &[NotImplement, NotImplement, AnswerAfter(10)]).await.winner.is_ok()
    );
    let outcome = hedge(&transport(0), &[NotImplement]).await;
    assert_eq!((outcome.winner.unwrap_err().code(), outcome.attempts), ("unsupported", 3));
}

#[tokio::test(start_paused = true)]
async fn one_coordinator_cannot_put_a_call_off_for_long() {
    let outcome = hedge(&transport(0), &[PutOff, AnswerAfter(10)]).await;
    assert_eq!((outcome.winner.is_ok(), outcome.millis), (true, 2_010));
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_moves_is_not_hedged() {
    let outcome = hedge(&transport(0), &[UploadFor(9_000)]).await;
    assert_eq!(outcome.attempts, 1);
}

#[tokio::test(start_paused = true)]
async fn a_network_that_is_slow_everywhere_soon_gets_no_copies() {
    let transport = transport(0);
    let mut attempts = Vec::new();
    for _ in 0..6 {
        attempts.push(hedge(&transport, &[AnswerAfter(2_000)]).await.attempts);
    }
    assert_eq!(attempts, [3, 1, 1, 1, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_majority_soon_has_a_copy_and_the_rest_much_later() {
    let outcome = hedge(&transport(0), &[Freeze, Freeze, AnswerAfter(5_000)]).await;
    assert_eq!((outcome.attempts, outcome.millis), (3, 6_500));
}

#[tokio::test(start_paused = true)]
async fn a_starved_client_keeps_a_connection_that_it_was_too_busy_to_read() {
    let answer = async {
        sleep(Duration::from_secs(4)).await;
        Ok(())
    };
    let (transport, starve) = (transport(0), tokio::time::advance(Duration::from_secs(3)));
    let (outcome, ()) = tokio::join!(transport.limit(0, Duration::from_secs(2), answer), starve);
    assert_eq!(outcome, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_itself_starved_does_not_blame_its_coordinator() {
    let transport = transport(0);
    let starve = tokio::time::advance(Duration::from_millis(800));
    let (outcome, ()) = tokio::join!(hedge(&transport, &[AnswerAfter(1_200)]), starve);
    assert_eq!(outcome.attempts, 1);
}

#[tokio::test(start_paused = true)]
async fn patience_ends_and_a_long_outage_is_not_hammered() {
    for reaction in [Fail, Freeze] {
        let outcome = hedge(&transport(0), &[reaction]).await;
        assert!(matches!(outcome.winner, Err(Error::Unreachable { .. })));
        assert_eq!(outcome.millis, PATIENCE.as_millis());
        assert!(outcome.attempts < 400, "{} attempts", outcome.attempts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fleet_spreads_evenly_and_so_do_a_failed_coordinators_clients() {
    let mut load = [0; 5];
    for seed in 0..2_000 {
        let script: &[_] = if seed % 5 == 0 { &[Fail, AnswerAfter(1)] } else { &[AnswerAfter(1)] };
        load[hedge(&transport(seed), script).await.winner.unwrap()] += 1;
    }
    assert!(load[0] == 0 && load[1..].iter().all(|load| (460..540).contains(load)), "{load:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_second_opinion_is_waited_for() {
    let asked = std::cell::Cell::new(0);
    let ask = |_| {
        asked.set(asked.get() + 1);
        sleep(Duration::from_secs(5)).map(Ok)
    };
    assert!(transport(0).canvass(2, ask).await.is_some());
    assert_eq!(asked.get(), 3);
}

#[tokio::test(start_paused = true)]
async fn an_eager_read_sends_one_early_copy_until_it_knows_how_far_away_it_is() {
    let lagging =
        hedge_with(Haste::Eager, &transport(0), &[AnswerAfter(400), AnswerAfter(20)]).await;
    assert_eq!(lagging.millis, 30);

    let (transport, mut attempts) = (transport(0), Vec::new());
    for _ in 0..5 {
        attempts.push(hedge_with(Haste::Eager, &transport, &[AnswerAfter(300)]).await.attempts);
    }
    assert_eq!(attempts, [2, 2, 2, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn one_who_has_tried_every_coordinator_is_not_told_to_try_another() {
    let error = hedge(&transport(0), &[Fail]).await.winner.unwrap_err().to_string();
    assert!(error.ends_with(": no majority)"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn an_earlier_outage_does_not_keep_an_urgent_call_at_two_frozen_coordinators() {
    let transport = transport(0);
    hedge(&transport, &[AnswerAfter(6_000)]).await;
    let outcome = hedge_with(Haste::Urgent, &transport, &[Freeze, Freeze, AnswerAfter(10)]).await;
    assert_eq!((outcome.attempts, outcome.millis), (3, 3_010));
}

#[tokio::test(start_paused = true)]
async fn a_false_overload_does_not_keep_an_urgent_call_from_a_majority_for_a_whole_lease() {
    let transport = transport(0);
    transport.state.lock().latency.silence_after(coppice_protocol::PULSE * 2);
    let outcome = hedge_with(Haste::Urgent, &transport, &[Freeze, Freeze, AnswerAfter(10)]).await;
    assert_eq!((outcome.attempts, outcome.millis), (3, 6_010));
}

#[tokio::test(start_paused = true)]
async fn an_attempt_that_fails_late_does_not_make_a_client_think_that_it_is_starved() {
    let script = [FailAfter(4_000), Freeze, Freeze, Freeze, AnswerAfter(10)];
    assert_eq!(hedge(&transport(0), &script).await.millis, 10_010);
}

/// A machine that comes back answers the attempt that has waited for it all along.
#[tokio::test(start_paused = true)]
async fn an_outage_of_most_coordinators_does_not_make_the_frozen_ones_cost_more_afterwards() {
    let transport = transport(0);
    hedge(&transport, &[AnswerAfter(9_000), Fail, Fail, Fail, Freeze]).await.winner.unwrap();
    let outcome = hedge(&transport, &[Freeze, Freeze, AnswerAfter(10)]).await;
    assert_eq!((outcome.attempts, outcome.millis), (3, 1_510));
}

#[tokio::test(start_paused = true)]
async fn a_prover_stays_by_its_worker_until_the_coordinator_is_often_outrun() {
    let transport = transport(0);
    let _road = open_road(&transport, 0);
    let download = |script| hedge_with(Haste::Download, &transport, script);
    for _ in 0..8 {
        download(&[AnswerAfter(10)]).await;
    }
    for _ in 0..2 {
        assert_ne!(download(&[Freeze, AnswerAfter(10)]).await.winner, Ok(0));
        assert_eq!(transport.preferred(), 0);
    }
    download(&[Freeze, AnswerAfter(10)]).await;
    assert_ne!(transport.preferred(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_prover_leaves_its_worker_at_once_if_the_coordinator_fails() {
    let transport = transport(0);
    let _road = open_road(&transport, 0);
    for _ in 0..8 {
        hedge_with(Haste::Download, &transport, &[AnswerAfter(10)]).await;
    }
    hedge_with(Haste::Download, &transport, &[Fail, AnswerAfter(10)]).await;
    assert_ne!(transport.preferred(), 0);
}

#[tokio::test(start_paused = true)]
async fn long_calls_are_not_all_copied_when_all_are_slow() {
    let (transport, attempts) = (transport(0), std::cell::Cell::new(0));
    let attempt = |_, _, _| async {
        attempts.set(attempts.get() + 1);
        sleep(Duration::from_secs(3)).await;
        Ok(())
    };
    for _ in 0..20 {
        transport.hedge_with(Haste::Urgent, 750_000, attempt).await.unwrap();
    }
    assert_eq!(attempts.get(), 23, "the first has two copies, the second one, and the rest none");
}
