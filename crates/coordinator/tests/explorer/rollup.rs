//! A rollup's page agrees with the ledger, and with the terms that each batch had.

use coppice_client::{Operator, Signer};
use coppice_market::{BatchTerms, Pot, Span};
use coppice_proof::{Sequence, Work};
use coppice_protocol::LedgerQuery;
use coppice_testbed::{Cluster, eventually};

use crate::{Browser, first_coordinator, idle_prover, prove, register, submit_next, unhurried};

/// What the ledger has in escrow, and what else the `owner` has spent since its balance was `before`.
async fn books(owner: &Signer, before: u64) -> (u64, u64) {
    let (client, mut escrow, mut from) = (owner.client(), 0, 0);
    loop {
        let page = client.ledger(LedgerQuery { from, ..LedgerQuery::default() }).await.unwrap();
        let Some(last) = page.entries.last() else { break };
        from = last.serial + 1;
        for entry in &page.entries {
            escrow += if matches!(entry.to, Pot::Escrow(_)) { entry.amount.0 } else { 0 };
            escrow -= if matches!(entry.from, Pot::Escrow(_)) { entry.amount.0 } else { 0 };
        }
    }
    (escrow, before - balance(owner).await - escrow)
}

async fn balance(owner: &Signer) -> u64 {
    owner.client().account(owner.account()).await.unwrap().balance.0
}

async fn sees_books(browser: &mut Browser, (escrow, paid): (u64, u64)) {
    for (label, amount) in [("In escrow", escrow), ("Paid", paid)] {
        let text = format!("'{label}' + ({amount}).toLocaleString('en-US') + ' units'");
        let facts = "[...document.querySelectorAll('.facts div')]";
        browser.until(&format!("{facts}.some(it => it.textContent.startsWith({text}))")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_s_totals_are_the_ledger_s_after_an_abandon() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let owner = cluster.signer().await;
    let mut operator = register(&owner, "heron", 1, Work(1)).await;
    let before = balance(&owner).await;
    prove(&cluster, submit_next(&mut operator).await).await;
    browser.go(&format!("{}#/rollup/heron", first_coordinator(&cluster).explorer())).await;
    sees_books(&mut browser, books(&owner, before).await).await;

    let (held, prover) = (submit_next(&mut operator).await, idle_prover(&cluster, 1).await);
    let offer = async || prover.client().prover(prover.account()).await.ok()??.assignments.pop();
    let lease = eventually("an offer", offer).await.lease;
    prover.claim(lease).await.unwrap();
    submit_next(&mut operator).await;
    operator.abandon(Sequence(1)).await.unwrap();
    let (escrow, paid) = books(&owner, before).await;
    assert!(escrow > 0, "the lease's reward is kept");
    sees_books(&mut browser, (escrow, paid)).await;
    browser.sees(".facts", "1 final batch and 2 abandoned batches").await;

    browser.follows("td a", "#1").await;
    browser.sees(".panel", "for held leases").await;
    browser.sees(".legend", "Abandoned2").await;
    browser.follows(".trail a", "heron").await;
    browser.counts("tbody tr", 3).await;

    prover.announce(0, vec!["stand-in".parse().unwrap()]).await.unwrap();
    prover.deliver(lease, "junk".into()).await.unwrap();
    assert_eq!(submit_next(&mut operator).await.sequence, held.sequence);
    sees_books(&mut browser, books(&owner, before).await).await;
    browser.counts("tbody tr", 4).await;
    browser.evaluate("location.hash += '?before=1'").await;
    browser.sees(".facts", "and 2 abandoned batches").await;
    browser.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_page_says_the_most_that_the_next_batch_then_takes() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let owner = cluster.signer().await;
    let mut operator = register(&owner, "heron", 2, Work(1_000)).await;
    submit_next(&mut operator).await;
    browser.go(&first_coordinator(&cluster).explorer()).await;
    browser.sees(".cost", "would now cost").await;
    let said = browser.evaluate("document.querySelector('.cost').textContent").await;

    let before = balance(&owner).await;
    submit_next(&mut operator).await;
    let most = format!("and {} at most", before - balance(&owner).await);
    assert!(said.as_str().unwrap().replace(',', "").contains(&most), "{said}, {most}");
    browser.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_batch_is_drawn_against_its_own_window() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let owner = cluster.signer().await;
    let mut operator = register(&owner, "heron", 0, Work(1)).await;
    let batch = submit_next(&mut operator).await;
    prove(&cluster, batch).await;
    browser.go(&format!("{}#/rollup/heron", first_coordinator(&cluster).explorer())).await;
    browser.sees(".rule.limit", "deadline, 1 h").await;
    let height = "document.querySelector('.columns a:not(.open)').style.cssText";
    let before = browser.evaluate(height).await;

    let terms =
        owner.client().agreed_rollup(batch.rollup).await.unwrap().terms_of_batch(Sequence(1));
    let terms = BatchTerms { window: Span::seconds(600), ..terms };
    owner.set_terms(batch.rollup, Sequence(1), terms).await.unwrap();
    browser.sees(".figures", "10 min").await;
    browser.sees(".rule.limit", "deadline, 1 h").await;
    submit_next(&mut Operator::open(owner, batch.rollup).await.unwrap()).await;
    browser.sees(".rule.limit", "each batch's deadline").await;
    assert_eq!(browser.evaluate(height).await, before);
    browser.close().await;
}
