//! A batch whose jobs have no leases of their own.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_job_inside_a_span_is_shown_as_proved_and_leads_to_the_span_s_top() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let registration = Registration {
        name: "egret".parse().unwrap(),
        profile: StandInSettings::new(Work(1), Work(1)).recursive_profile(Depth::new(4).unwrap()),
        start: State(Digest::ZERO),
        window: Span::seconds(3_600),
        backlog_limit: 10,
        thrifty: false,
    };
    let mut operator = Operator::register(cluster.signer().await, registration).await.unwrap();
    let batch = submit_next(&mut operator).await;
    prove(&cluster, batch).await;
    let (leases, tree) =
        (cluster.client().leases(batch).await.unwrap(), Depth::new(4).unwrap().tree());
    let span =
        leases.ended.iter().find(|it| it.proof.is_some() && it.height > 0).unwrap().job_span();
    let inner = span.row(tree).next().unwrap();

    browser.go(&first_coordinator(&cluster).explorer()).await;
    browser.follows(".batch-rows a", "#0").await;
    browser.counts(".branch.proved", 31).await;
    browser.counts(".critical path", 5).await;
    browser.sees(".legend", "Spans won").await;
    browser.searches(&format!("egret/0/{inner}")).await;
    browser.sees(".figures", "for the whole span").await;
    let top = format!("Merge {} of level {}", span.top.index, span.top.level);
    browser.follows("td a", &top).await;
    browser.sees("h1", &top).await;
    browser.close().await;
}
