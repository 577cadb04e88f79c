//! Three of five coordinators hold a long proof whose checks outlast its lease, and one of the three
//! says that it had nothing. With the two that were not sent the proof, the liar would be a majority.

use std::time::Duration;

use coppice_market::{Amount, LeaseOutcome, Reading, Span, Workload};
use coppice_proof::Digest;
use coppice_protocol::log::{NodeSigned, Record};
use tokio::time::{Instant, sleep, timeout};

use crate::copies::holders;
use crate::guises::guise;
use crate::network::Manner;
use crate::recollection::{outcome, until_expiry};
use crate::stage::{Stage, key};

const SECOND: Duration = Duration::from_secs(1);
const CHECK_TIME: Duration = Duration::from_secs(90);

/// Logs readings with the `liar`'s key through an `honest` node. Their frontiers keep up with the clock.
async fn deny_every_request(stage: &Stage, liar: usize, honest: usize) -> ! {
    let (node, key) = (&stage.nodes[honest], key(liar));
    let coordinator = key.address();
    let monotonic = node.inspect(|market, _| market.coordinator(coordinator).unwrap().monotonic);
    let started = Instant::now();
    loop {
        let reading = node.inspect(|market, _| {
            let last = market.coordinator(coordinator).unwrap();
            Reading {
                coordinator,
                boot: last.boot.unwrap(),
                serial: last.next_serial,
                time: stage.clocks[liar].true_time(),
                market_time: market.now(),
                monotonic: monotonic + Span::from(started.elapsed()),
                workload: Workload::idle(market.lease_time()),
            }
        });
        // A reading may be lost to an election. The next one says the same.
        _ = node
            .commit(&Record::Reading(NodeSigned::new(&key, node.genesis().id(), reading)))
            .await;
        sleep(SECOND / 4).await;
    }
}

/// How the lease ends if the holder in this `place` lies, and the two that are not on duty have this
/// `manner`. The holder in place 0 is the gateway. The prover sends its proof only once.
async fn outcome_with_a_liar(place: usize, manner: Manner) -> LeaseOutcome {
    let stage = Stage::with_checks_of(CHECK_TIME, 5, 0, |rules| rules.speedup = 10).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let (held, upload) = (&leases[0], guise(&stage, &prover, &leases[0], 0));
    let mut delivery = Box::pin(stage.nodes[0].writes.deliver(upload.clone()));
    // No arrival is due yet.
    timeout(SECOND / 20, &mut delivery).await.unwrap_err();
    let holders = holders(&stage, &upload.proof);
    assert!(matches!(holders[..], [0, _, _]), "{holders:?}");
    let (liar, honest) = (holders[place], holders[(place + 1) % 3]);
    stage.behave(liar, Manner::CutOff);
    (0..5).filter(|node| !holders.contains(node)).for_each(|node| stage.behave(node, manner));

    let ending = async {
        until_expiry(&stage, honest, held, Span::ZERO).await;
        sleep(SECOND).await;
        stage.nodes[honest].inspect(|market, _| {
            let request = Digest::of(&upload.request.payload);
            let arrival = |node| market.received_at(key(node).address(), held.lease, request);
            let frontier = market.coordinator(key(liar).address()).unwrap().workload.cleared_until;
            assert_eq!(market.expiry(held.lease), held.expires_at, "the proof is undecided");
            assert!(arrival(honest).is_some() && arrival(liar).is_none());
            assert!(Some(frontier) > held.expires_at, "the liar has denied nothing");
        });
        outcome(&stage, honest, held).await
    };
    let ended = tokio::select! {
        (_, ended) = async { tokio::join!(delivery, ending) } => ended,
        never = deny_every_request(&stage, liar, honest) => never,
    };
    let tally = stage.nodes[honest].reads.prover(prover.address()).await.unwrap().tally;
    assert_eq!(tally.slashed == Amount::ZERO, !matches!(ended, LeaseOutcome::Expired { .. }));
    ended
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_says_it_had_nothing_slashes_nobody() {
    for place in 0..3 {
        let outcome = outcome_with_a_liar(place, Manner::Sound).await;
        assert!(matches!(outcome, LeaseOutcome::Won { .. }), "holder {place} lied: {outcome:?}");
    }
}

/// Three of five have failed, which is beyond the fault model. It shows that the market takes the lie
/// above as a denial, and that only the offer to every member saves the bond.
#[tokio::test(start_paused = true)]
async fn a_lying_holder_is_believed_if_the_proof_can_reach_no_other_member() {
    let outcome = outcome_with_a_liar(0, Manner::MissesProofs).await;
    assert!(matches!(outcome, LeaseOutcome::Expired { .. }), "{outcome:?}");
}
