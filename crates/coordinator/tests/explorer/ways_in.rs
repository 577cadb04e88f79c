//! The mouse, the keyboard and the search box lead where they should.

use coppice_proof::{Sequence, Work};
use coppice_testbed::Cluster;

use crate::{Browser, first_coordinator, register, submit, submit_next, unhurried};

#[tokio::test(flavor = "multi_thread")]
async fn a_click_or_enter_on_a_job_of_the_tree_opens_it() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let batch = submit(&cluster.signer().await, "kestrel", 2).await;
    browser.go(&first_coordinator(&cluster).explorer_of(batch)).await;
    browser.until("document.querySelector('.crown svg').focus(), true").await;
    browser.presses("ArrowUp").await;
    browser.sees(".tip", "Merge 0 of level 2").await;
    browser.presses("Enter").await;
    browser.sees("h1", "Merge 0 of level 2").await;

    browser.follows(".trail a", "#0").await;
    browser.counts(".leaf", 4).await;
    browser.clicks(".leaf").await;
    browser.sees("h1", "Leaf 0").await;
    browser.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_search_takes_a_number_for_its_latest_batch_and_an_address_without_0x() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let owner = cluster.signer().await;
    let mut operator = register(&owner, "heron", 1, Work(1)).await;
    submit_next(&mut operator).await;
    operator.abandon(Sequence(0)).await.unwrap();
    submit_next(&mut operator).await;
    browser.go(&first_coordinator(&cluster).explorer()).await;
    browser.sees("h1", "Overview").await;

    browser.searches("heron/0").await;
    browser.sees("h1", "heron #0@1").await;
    browser.searches("heron/0/1.0").await;
    browser.sees(".trail", "#0@1").await;
    browser.sees(".badge", "Waiting").await;
    browser.searches("heron/0/1.0/0").await;
    browser.sees(".badge", "Abandoned").await;
    browser.searches(&owner.account().to_string()["0x".len()..]).await;
    browser.sees("h1", "Operator").await;
    browser.close().await;
}
