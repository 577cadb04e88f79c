//! Large answers, on a line that their copies share.

use std::cell::Cell;

use super::*;
use crate::transport::download::Meter;

const MEGABYTE: usize = 1_000_000;
const STEP: Duration = Duration::from_millis(10);

/// What a coordinator sends.
#[derive(Clone, Copy)]
struct Sender {
    length: usize,
    /// The most bytes a second.
    rate: usize,
    stops_after: usize,
    /// It sends at most this part of the rest in a second, so it always seems about to end.
    drag: usize,
}

const HONEST: Sender =
    Sender { length: 60 * MEGABYTE, rate: usize::MAX, stops_after: usize::MAX, drag: 0 };

/// How many seconds a download takes. The first coordinator does as it likes, and the rest are honest.
async fn download(line: usize, first: Sender) -> u64 {
    let started = Instant::now();
    let (is_first, sharers) = (Cell::new(true), Arc::new(()));
    let attempt = |meter: Meter, _| {
        let sender = if is_first.replace(false) { first } else { HONEST };
        let share = Arc::clone(&sharers);
        async move {
            meter.count(&[0]);
            meter.count(&(sender.length as u32).to_be_bytes());
            let (mut sent, bytes) = (0, vec![0; line]);
            while sent < sender.length.min(sender.stops_after) {
                sleep(STEP).await;
                let dragged = (sender.length - sent).checked_div(sender.drag);
                let rate = dragged.map_or(sender.rate, |rate| rate.max(100));
                let step = rate.min(line / (Arc::strong_count(&share) - 1)) / 100;
                meter.count(&bytes[..step]);
                sent += step;
            }
            drop(share);
            if sent < sender.length { pending().await } else { Ok(()) }
        }
    };
    transport(0).download(attempt).await.unwrap();
    started.elapsed().as_secs()
}

#[tokio::test(start_paused = true)]
async fn a_large_answer_on_a_steady_line_is_downloaded_about_once() {
    assert_eq!(download(4 * MEGABYTE, HONEST).await, 15);
    // That is far longer than the client's patience.
    assert_eq!(download(MEGABYTE / 4, HONEST).await, 240);
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_cannot_hold_a_download_up_by_sending_slowly_or_stopping() {
    let slow = Sender { rate: MEGABYTE / 10, ..HONEST };
    assert!(download(4 * MEGABYTE, slow).await <= 17);
    let stops = Sender { stops_after: 59 * MEGABYTE, ..HONEST };
    assert!(download(4 * MEGABYTE, stops).await <= 35);
    let short = Sender { length: MEGABYTE, rate: 1_000, ..HONEST };
    assert!(download(4 * MEGABYTE, short).await <= 35);
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_cannot_hold_a_download_up_by_sending_ever_more_slowly() {
    let seconds = download(4 * MEGABYTE, Sender { drag: 14, ..HONEST }).await;
    assert!(seconds <= 60, "it took {seconds} s");
}

#[tokio::test(start_paused = true)]
async fn a_download_that_has_no_rival_may_outlast_the_client_s_patience() {
    let is_first = Cell::new(true);
    let attempt = |meter: Meter, _| {
        let is_up = is_first.replace(false);
        async move {
            if !is_up {
                return Err(ApiError::unavailable("it is down"));
            }
            sleep(Duration::from_millis(550)).await;
            meter.count(&[0, 0, 0, 0, 200]);
            for _ in 0..200 {
                sleep(Duration::from_secs(1)).await;
                meter.count(&[0]);
            }
            Ok(())
        }
    };
    let urls = (0..3).map(|node| parse_url(&format!("node{node}.invalid:7400")).unwrap());
    let patience = Duration::from_secs(30);
    let transport = Arc::new(Transport::new(urls.collect(), Connector::default(), patience, 0));
    assert_eq!(transport.download(attempt).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_lone_slow_sender_holds_a_download_only_until_another_is_back() {
    let (is_first, back_at) = (Cell::new(true), Instant::now() + Duration::from_secs(300));
    let attempt = |meter: Meter, _| {
        let drips = is_first.replace(false);
        async move {
            if !drips && Instant::now() < back_at {
                return Err(ApiError::unavailable("it is down"));
            }
            meter.count(&[0, 0, 0, 1, 0]);
            for _ in 0..256 {
                sleep(if drips { Duration::from_secs(10) } else { STEP }).await;
                meter.count(&[0]);
            }
            Ok(())
        }
    };
    transport(0).download(attempt).await.unwrap();
    assert!(back_at.elapsed() < Duration::from_secs(10), "it took {:?} more", back_at.elapsed());
}
