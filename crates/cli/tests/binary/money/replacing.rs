//! Every founder leaves, and the contracts follow the members.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use coppice_market::committee_hash;
use parking_lot::Mutex;

use super::network::{Bridged, address, number};
use crate::user::{User, eventually};

const FOUNDERS: u16 = 5;
const CASH_OUT: u64 = 1_000;

/// Ends the users' work when it is dropped, so that a failure does not leave the test waiting for them.
struct Withdrawal<'a>(&'a Mutex<Option<String>>);

impl Drop for Withdrawal<'_> {
    fn drop(&mut self) {
        *self.0.lock() = None;
    }
}

/// Puts the next newcomer in the place of the `leaver`.
fn replace(network: &mut Bridged, leaver: u16) {
    let (newcomer, urls) = (leaver + FOUNDERS, format!("--rpc-url {}", network.urls()));
    network.site.init(newcomer, &format!("--join {urls}"));
    network.start_node(newcomer, "");
    let consent = format!(
        "coppice coordinator replace $(cut -d, -f1 node-{leaver}.card) $(cat node-{newcomer}.card) {urls}"
    );
    for (member, flag) in (leaver..).zip(["", "", "--wait"]) {
        network.site.founder.run(&format!("{consent} --keystore node-{member}/key.json {flag}"));
    }
    assert_eq!(network.nodes.remove(&leaver).unwrap().end(), Some(0));
    network.site.founder.run(&format!("coppice status --wait --rpc-url {}", network.urls()));
}

#[test]
fn all_five_coordinators_are_replaced_in_turn_while_batches_settle_and_claims_are_paid() {
    let Some(mut network) = Bridged::start(FOUNDERS) else { return };
    let [operator, prover, saver] = [(); 3].map(|()| network.depositor(90_000_000));
    let (owner, tokens) = (address(&saver), network.tokens(address(&saver)));
    // These two, and the relay, know only the founders' URLs.
    let _daemon = prover.start("coppice prover run --stake 9000000 --slots 2");
    operator.run("coppice rollup register kestrel --depth 1 --leaf-work 10ms && seq 9 > batch.txt");
    let contract = operator.json("coppice rollup deploy kestrel")["contract"].take();
    let contract = contract.as_str().unwrap();
    let settler =
        operator.start(&format!("coppice rollup settle kestrel --contract {contract} --follow"));

    // The URLs that are published. There are none once the users are to stop.
    let published = Mutex::new(Some(network.urls()));
    let repeat = |user: &User, line: &str, count: &AtomicU64| {
        while let Some(urls) = { published.lock().clone() } {
            user.run(&format!("export COPPICE_RPC_URL={urls}; {line}"));
            count.fetch_add(1, SeqCst);
        }
    };
    let (batches, claims) = (AtomicU64::new(0), AtomicU64::new(0));
    let leave = format!("coppice wallet cash-out {CASH_OUT} && coppice wallet claim --wait");
    let mut settled = Vec::new();
    thread::scope(|scope| {
        let _stop = Withdrawal(&published);
        scope.spawn(|| {
            repeat(&operator, "coppice batch submit --wait batch.txt && sleep 1", &batches)
        });
        scope.spawn(|| repeat(&saver, &leave, &claims));
        for leaver in 0..FOUNDERS {
            replace(&mut network, leaver);
            *published.lock() = Some(network.urls());
            // Each of these began under the new members.
            let [batch, claim] = [&batches, &claims].map(|it| it.load(SeqCst) + 1);
            settled.extend(settler.read_until(&format!("kestrel/{batch} settled")));
            eventually("a claim is paid", || claims.load(SeqCst) > claim);
        }
    });

    let (batches, claimed) = (batches.into_inner(), claims.into_inner() * CASH_OUT);
    let last = format!("kestrel/{} settled", batches - 1);
    if !settled.iter().any(|it| it.contains(&last)) {
        settled.extend(settler.read_until(&last));
    }
    settled.retain(|it| it.contains(" settled"));
    assert_eq!(settled.len() as u64, batches);
    assert!((0..).zip(&settled).all(|(it, line)| line.contains(&format!("kestrel/{it} "))));
    assert_eq!(
        (network.tokens(owner), network.reserve()),
        (tokens + claimed, 270_000_000 - claimed)
    );

    let members = network.wait(network.client().membership()).unwrap().present().addresses();
    assert!(members.iter().all(|&it| !network.genesis.is_founder(it)));
    let state = async { network.bridge.live_state(network.bridge.chain().latest().await?).await };
    assert_eq!(network.wait(state).unwrap().committee, committee_hash(&members));
    let audit = saver.json(&format!("coppice audit --rpc-url {}", network.urls()));
    assert_eq!((number(&audit["slashes"]), number(&audit["supply"]["cashed_out"])), (0, claimed));
}

/// Without a relay the change stays joint.
#[test]
fn the_newcomer_and_the_leaver_of_a_change_that_waits_for_its_sheet_can_be_restored() {
    let Some(mut network) = Bridged::start_without_a_relay(3) else { return };
    network.site.init(3, "--join");
    network.start_node(3, "");
    let (founder, client) = (&network.site.founder, network.client());
    founder.run(
        "for n in 1 2; do coppice coordinator replace $(cut -d, -f1 node-0.card) $(cat node-3.card) \
         --keystore node-$n/key.json || exit 1; done",
    );
    eventually("the change is joint", || {
        network.wait(client.bridge()).unwrap().unwrap().awaits_rotation
    });
    founder
        .run("for n in 0 3; do coppice coordinator backup $n.tar --config node-$n || exit 1; done");

    network.nodes.remove(&3);
    assert_eq!(founder.json("coppice coordinator restore 3.tar newcomer")["majority_serves"], true);
    network.nodes.clear();
    assert_eq!(founder.json("coppice coordinator restore 0.tar leaver")["majority_serves"], false);
}
