//! The explorer, in a real browser, against real coordinators. Anything in the console is a failure.

#![cfg(test)]

mod bridge;
mod browser;
mod history;
mod rollup;
mod spans;
mod ways_in;

use std::sync::Arc;

use coppice_client::{BatchOptions, Operator, Signer};
use coppice_market::{Amount, Instruction, LeaseId, Policy, Registration, Rewind, Span};
use coppice_proof::{BatchId, Depth, Digest, Sequence, StandInSettings, State, Transactions, Work};
use coppice_protocol::{GenesisFile, RpcUrl};
use coppice_prover::{Config, Daemon, HonestExecutor};
use coppice_testbed::{Cluster, eventually};
use tokio_util::sync::CancellationToken;

use self::browser::Browser;

/// Each is a name that the market accepts.
const HOSTILE_NAMES: [&str; 9] = [
    "<img src=x onerror=alert(1)>",
    "\"'><script>alert(1)<\\script>",
    "javascript:alert(1)",
    "..",
    "%2F%zz?a=b&c#d",
    "__proto__",
    "\u{200f}\u{5d1}\u{5d6} 1 kestrel",
    "{sequence} $& `id` +",
    "WWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWW",
];

/// Nothing lapses, expires or is raced, however slow the machine.
fn unhurried(GenesisFile { rules, .. }: &mut GenesisFile) {
    rules.policy = Policy::Timeout;
    rules.offer_lifetime = Span::seconds(3_600);
    rules.lease_allowance = Span::seconds(3_600);
}

fn first_coordinator(cluster: &Cluster) -> RpcUrl {
    cluster.urls()[0].parse().unwrap()
}

/// Registers a rollup with a window of an hour, whose leaves each declare `work`.
async fn register(owner: &Signer, name: &str, depth: u8, work: Work) -> Operator {
    let registration = Registration {
        name: name.parse().unwrap(),
        profile: StandInSettings::new(work, Work(1)).profile(Depth::new(depth).unwrap()),
        start: State(Digest::ZERO),
        window: Span::seconds(3_600),
        backlog_limit: 10,
        thrifty: false,
    };
    Operator::register(owner.clone(), registration).await.unwrap()
}

/// Registers a rollup, and submits its first batch.
async fn submit(owner: &Signer, name: &str, depth: u8) -> BatchId {
    submit_next(&mut register(owner, name, depth, Work(1)).await).await
}

async fn submit_next(operator: &mut Operator) -> BatchId {
    let transactions = Transactions::new((0..300).map(|it| format!("payment {it}"))).unwrap();
    operator.submit(&transactions).await.unwrap().batch
}

/// A new prover forges its first job, which costs it all its stake.
async fn forge_and_go_broke(cluster: &Cluster) -> (Signer, LeaseId) {
    let (forger, genesis) = (cluster.signer().await, cluster.genesis());
    forger.order(Instruction::Stake(genesis.rules.minimum_stake)).await.unwrap();
    forger.announce(1, vec!["stand-in".parse().unwrap()]).await.unwrap();
    let offer = async || forger.client().prover(forger.account()).await.ok()??.assignments.pop();
    let lease = eventually("an offer", offer).await.lease;
    forger.claim(lease).await.unwrap();
    forger.deliver(lease, "junk".into()).await.unwrap();
    (forger, lease)
}

/// An honest prover joins, proves the rest of `batch`, and leaves.
async fn prove(cluster: &Cluster, batch: BatchId) -> Signer {
    let (signer, dismissal) = (cluster.signer().await, CancellationToken::new());
    let worker = Arc::new(HonestExecutor::new(cluster.genesis().systems()));
    let config = Config { slots: 32, stake_target: Some(Amount(10_000_000)) };
    let daemon = tokio::spawn(Daemon::new(signer.clone(), worker, config).run(dismissal.clone()));
    signer.client().wait_final(batch).await.unwrap();
    dismissal.cancel();
    daemon.await.unwrap().unwrap();
    signer
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tree_fills_in_across_a_restart_and_leads_to_every_other_page() {
    let Some(mut browser) = Browser::open().await else { return };
    let mut cluster = Cluster::builder(3).genesis(unhurried).start().await;
    browser.go(&first_coordinator(&cluster).explorer()).await;
    browser.sees(".empty", "No rollups yet").await;
    browser.sees("h1", &format!("Overview of {}", cluster.genesis().name)).await;
    browser.sees(".figures", "1,000 units").await;

    let batch = submit(&cluster.signer().await, "kestrel", 8).await;
    browser.follows(".batch-rows a", "#0").await;
    browser.counts(".branch", 511).await;
    browser.sees(".countdown", "No prover is available").await;
    let (forger, _) = forge_and_go_broke(&cluster).await;
    browser.counts(".trouble.forged", 1).await;

    browser.evaluate("window.isSameVisit = true").await;
    cluster.kill(0);
    browser.sees("#notice", "not answering").await;
    browser.counts(".trouble.forged", 1).await;
    cluster.restart(0);
    browser.sees("#pulse", "Live").await;
    browser.forgive_failed_requests().await;

    let honest = prove(&cluster, batch).await;
    browser.counts(".branch.proved", 511).await;
    browser.counts(".critical path", 9).await;
    browser.until("window.isSameVisit").await;
    browser.follows("a[href]", "Download the proof").await;
    let proof = cluster.client().final_proof(batch).await.unwrap();
    assert_eq!(browser.downloaded("kestrel-0.proof").await, proof);

    browser.clicks(".trouble.forged").await;
    browser.sees("h1", "Leaf 0").await;
    browser.counts(".lane.forged, .lane.proved", 2).await;
    browser.follows("td a", "−1,000,000").await;
    browser.sees(".command", "coppice ledger slash kestrel/0/0.0/0").await;
    browser.follows(".lead a", "0x").await;
    browser.sees(".lead", &forger.account().to_string()).await;
    browser.sees(".callout", "short of stake").await;
    browser.sees("td", "Forgery").await;

    browser.searches("0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAe1").await;
    browser.sees(".empty", "checksum").await;
    browser.searches("0x5aaeb6053f3e94c9b9a09f33669435e7ef1beaed").await;
    browser.sees(".lead", "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed").await;
    browser.forgive_failed_requests().await;

    browser.searches(&honest.account().to_string()).await;
    browser.sees(".figures", "for 511 jobs").await;
    browser.until("document.querySelector('.columns a.proved') !== null").await;
    browser.sees("td", "merge 0 of level 8").await;
    browser.follows(".pager a", "Older").await;
    browser.sees(".pager a[href]", "Newest").await;
    browser.follows("#sections a", "Provers").await;
    browser.counts("tbody tr", 2).await;
    for (order, first) in [("Earned", &honest), ("Lost", &forger)] {
        browser.follows(".pager a", order).await;
        browser.sees(".lead", order).await;
        browser.sees("tbody tr:first-child", &first.account().to_string()[..6]).await;
    }
    browser.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_batch_keeps_its_pages_and_leads_to_its_successor() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let owner = cluster.signer().await;
    let first = submit(&owner, "kestrel", 0).await;
    forge_and_go_broke(&cluster).await;
    browser.go(&first_coordinator(&cluster).explorer_of(first)).await;
    browser.sees(".countdown", "deadline").await;

    let mut operator = Operator::open(owner.clone(), first.rollup).await.unwrap();
    operator.abandon(Sequence(0)).await.unwrap();
    browser.sees(".badge", "Abandoned").await;
    browser.until("!document.body.textContent.includes('holding it up')").await;
    let transactions = Transactions::new(["once more"]).unwrap();
    let successor = operator.submit(&transactions).await.unwrap().batch;
    forge_and_go_broke(&cluster).await;
    prove(&cluster, successor).await;

    browser.follows(".countdown a", "latest batch").await;
    browser.sees("h1", "kestrel #0@1").await;
    browser.follows("td a", "Leaf 0").await;
    browser.follows("td a", "−1,000,000").await;
    browser.sees(".command", "kestrel/0@1/0.0/0").await;

    browser.searches("kestrel/0@0/0.0").await;
    browser.follows(".trail a", "#0").await;
    browser.sees(".badge", "Abandoned").await;

    let rewind = Rewind { after: None, state: State(Digest::ZERO) };
    operator.submit_from(Some(rewind), &transactions).await.unwrap();
    browser.searches("kestrel/1").await;
    browser.sees(".panel", "rewound to the state at registration").await;
    browser.searches("kestrel/0").await;
    browser.sees(".badge", "Orphaned").await;
    browser.searches("kestrel").await;
    browser.sees("tbody tr:nth-child(2)", "Orphaned").await;
    browser.sees("tbody tr:last-child", "Abandoned").await;
    browser.until("!document.querySelector('tbody tr').textContent.includes('Orphaned')").await;
    browser.sees(".facts", "for 1 final batch").await;
    browser.searches(&owner.account().to_string()).await;
    browser.sees("h1", "Operator").await;
    browser.until("!document.body.textContent.includes('stake')").await;
    browser.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn any_name_is_shown_as_text_leads_to_its_own_pages_and_fits_a_phone() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let owner = cluster.signer().await;
    let is_harmless = "!document.querySelector('main img, main script') \
        && document.documentElement.scrollWidth <= innerWidth";
    browser.resize(360).await;

    for name in HOSTILE_NAMES {
        let batch = submit(&owner, name, 0).await;
        let (_, lease) = forge_and_go_broke(&cluster).await;
        assert_eq!(lease.job.batch, batch);
        browser.go(&first_coordinator(&cluster).explorer_of(batch)).await;
        browser.sees("h1", &format!("{name} #0")).await;
        browser.until(is_harmless).await;
        browser.follows("td a", "Leaf 0").await;
        browser.sees(".trail", name).await;
        browser.follows("td a", "−1,000,000").await;
        browser.sees(".ruled", name).await;
        browser.until(is_harmless).await;
        browser.searches(name).await;
        browser.sees("h1", name).await;
        browser.until(is_harmless).await;

        // So that the next forger is offered the next rollup's job.
        prove(&cluster, batch).await;
    }
    for section in ["Overview", "Rollups", "Slashes", "Provers", "Cluster"] {
        browser.follows("#sections a", section).await;
        browser.sees("h1", section).await;
        browser.until(is_harmless).await;
    }
    browser.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_label_is_shown_as_text_and_fits_a_phone() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let mut operator = register(&cluster.signer().await, "kestrel", 0, Work(1)).await;
    let label = format!("{:W<80}", HOSTILE_NAMES[0]);
    let options = BatchOptions { label: label.parse().ok(), ..BatchOptions::default() };
    let transactions = Transactions::new(["payment"]).unwrap();
    let batch = operator.submit_with(options, &transactions).await.unwrap().batch;
    let is_harmless =
        "!document.querySelector('main img') && document.documentElement.scrollWidth <= innerWidth";
    browser.resize(360).await;

    browser.go(&first_coordinator(&cluster).explorer_of(batch)).await;
    browser.sees(".facts .batch-label", &label).await;
    browser.until(is_harmless).await;
    browser.follows(".trail a", "kestrel").await;
    browser.sees("td .batch-label", &label).await;
    browser.until(is_harmless).await;
    browser.close().await;
}

/// A prover that is offered up to `slots` jobs, and neither claims nor proves them.
async fn idle_prover(cluster: &Cluster, slots: u32) -> Signer {
    let signer = cluster.signer().await;
    signer.order(Instruction::Stake(Amount(10_000_000))).await.unwrap();
    signer.announce(slots, vec!["stand-in".parse().unwrap()]).await.unwrap();
    signer
}

#[tokio::test(flavor = "multi_thread")]
async fn a_farm_s_page_lists_its_machines_and_an_opening_balance_has_no_date() {
    let Some(mut browser) = Browser::open().await else { return };
    let heir = coppice_protocol::Key::from_seed(b"heir").address();
    let with_heir = |genesis: &mut GenesisFile| {
        unhurried(genesis);
        genesis.balances.insert(heir, Amount(5));
    };
    let cluster = Cluster::builder(1).genesis(with_heir).start().await;
    let owner = idle_prover(&cluster, 1).await;
    let machine = owner.clone().on_machine("gpu-7".parse().ok());
    machine.announce(4, vec!["stand-in".parse().unwrap()]).await.unwrap();
    let explorer = first_coordinator(&cluster).explorer();
    browser.go(&format!("{explorer}#/prover/{}", owner.account())).await;
    browser.sees("td", "gpu-7").await;
    browser.sees("td", "0 of 4").await;
    browser.sees(".callout", "2 of 2 machines").await;
    browser.until("!document.querySelector('.callout').textContent.includes('_')").await;
    let machine = owner.clone().on_machine("W".repeat(32).parse().ok());
    machine.announce(4, vec!["stand-in".parse().unwrap()]).await.unwrap();
    browser.resize(360).await;
    browser.sees("td", "WWW").await;
    let scroller = "document.querySelector('.scroller')";
    browser.until(&format!("{scroller}.scrollWidth <= {scroller}.clientWidth")).await;
    browser.searches(&heir.to_string()).await;
    browser.sees("td", "at the genesis").await;
    browser.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_overview_judges_every_rollup_and_not_only_the_busiest() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let owner = cluster.signer().await;
    idle_prover(&cluster, 32).await;
    for name in ["ash", "beech", "cedar", "elm", "fir", "hazel"] {
        let mut operator = register(&owner, name, 0, Work(1)).await;
        submit_next(&mut operator).await;
        submit_next(&mut operator).await;
    }
    browser.go(&first_coordinator(&cluster).explorer()).await;
    browser.sees(".badge", "On time").await;

    let two_hours = Work(7_200_000);
    submit_next(&mut register(&owner, "willow", 0, two_hours).await).await;
    browser.sees(".badge", "At risk").await;
    browser.sees(".tiles", "willow").await;
    browser.follows(".lead a", "willow #0").await;
    browser.sees(".countdown", "late").await;
    browser.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_overview_says_when_coordinators_are_down() {
    let Some(mut browser) = Browser::open().await else { return };
    let mut cluster = Cluster::builder(3).genesis(unhurried).start().await;
    idle_prover(&cluster, 1).await;
    browser.go(&first_coordinator(&cluster).explorer()).await;
    browser.sees(".badge", "Idle").await;
    cluster.kill(2);
    browser.sees(".badge", "Degraded").await;
    browser.sees(".lead", "2 of 3 coordinators").await;
    browser.forgive_failed_requests().await;
    browser.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proved_batch_says_that_it_waits_for_an_earlier_one() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let mut operator = register(&cluster.signer().await, "kestrel", 0, Work(1)).await;
    idle_prover(&cluster, 1).await;
    submit_next(&mut operator).await;
    let second = submit_next(&mut operator).await;
    let look = async {
        browser.go(&first_coordinator(&cluster).explorer_of(second)).await;
        browser.sees(".badge", "Proved, waiting").await;
        browser.sees(".countdown", "waiting for the batch before it").await;
        browser.until("!document.body.textContent.includes('waiting for provers')").await;
    };
    tokio::select! {
        () = look => {}
        _ = prove(&cluster, second) => panic!("it became final before the first batch"),
    }
    browser.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_cluster_page_works_without_a_majority_and_shows_who_is_catching_up() {
    coppice_telemetry::set_version("9.8.7+1a2b3c4d");
    let Some(mut browser) = Browser::open().await else { return };
    let mut cluster = Cluster::start(3).await;
    browser.go(&format!("{}#/cluster", first_coordinator(&cluster).explorer())).await;
    browser.sees(".badge", "Healthy").await;
    browser.sees("td", "Leader").await;
    browser.sees("td", "9.8.7").await;
    browser.sees("small", "1a2b3c4d").await;

    cluster.kill(1);
    browser.sees(".badge", "Degraded").await;
    cluster.kill(2);
    browser.sees(".badge", "No majority").await;
    // As after a reboot, so that it has to wait for the third.
    cluster.config(1).watermark = false;
    cluster.restart(1);
    browser.sees("td", "Catching up").await;
    cluster.restart(2);
    browser.sees(".badge", "Healthy").await;
    browser.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_odd_leaf_is_drawn_as_a_child_of_the_merge_that_takes_it() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let mut operator = register(&cluster.signer().await, "kestrel", 1, Work(1)).await;
    let options =
        coppice_client::BatchOptions { tree: coppice_proof::Tree::new(5), ..Default::default() };
    let transactions = Transactions::new(["pay"]).unwrap();
    prove(&cluster, operator.submit_with(options, &transactions).await.unwrap().batch).await;

    browser.go(&first_coordinator(&cluster).explorer()).await;
    browser.follows(".batch-rows a", "#0").await;
    browser.counts(".branch.proved", 9).await;
    browser.sees("main", "5 leaves, 9 jobs").await;
    browser.follows("main a", "0 of level 3").await;
    browser.follows(".lead a", "leaf 4").await;
    browser.sees(".lead", "part 5 of 5").await;
    browser.sees(".lead a", "0 of level 3").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pending_amendment_and_a_suspension_show_on_the_overview() {
    use coppice_market::{Change, RuleValue};

    let Some(mut browser) = Browser::open().await else { return };
    let for_an_hour = |it: &mut GenesisFile| it.rules.unbonding_delay = Span::seconds(3_600);
    let cluster = Cluster::builder(1).genesis(for_an_hour).start().await;
    cluster.agree_to(vec![Change::Set(RuleValue { name: "price".into(), value: 2_000 })]).await;
    cluster.agree_to(vec![Change::SuspendSystem("stand-in".parse().unwrap())]).await;

    browser.go(&first_coordinator(&cluster).explorer()).await;
    browser.sees(".badge", "Suspended").await;
    browser.sees("td", "Set price to 2,000").await;
    browser.follows("main a", "All rules").await;
    browser.sees("td", "In force since").await;
    browser.sees("td", "Pending, due in").await;
    browser.sees("td", "scheduler.budget").await;
    browser.close().await;
}
