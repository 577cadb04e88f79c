//! The reads behind the explorer: trees, attempts, reports and lists.

use anyhow::Result;
use coppice_client::{Operator, Signer};
use coppice_market::{
    Assignment, Entry, FailureCause, Instruction, LeaseId, LeaseOutcome, OpenPhase, Outlook, Span,
};
use coppice_proof::{Address, Position, Sequence};
use coppice_proof::{StandInSettings, Work};
use coppice_protocol::proto::coordinator_client::CoordinatorClient;
use coppice_protocol::{
    AttemptsQuery, BatchesQuery, GenesisFile, LedgerQuery, ProversQuery, RecentQuery, TreeUpdate,
    Wire, proto,
};
use coppice_testbed::{Cluster, eventually};
use futures::{StreamExt, TryStreamExt};

use crate::scene::{NODES, Scene, batch, kestrel, transactions};

async fn watch_tree(
    cluster: &Cluster,
) -> Result<impl futures::Stream<Item = Result<TreeUpdate>> + use<>> {
    let mut stub = CoordinatorClient::connect(cluster.cleartext_urls().remove(0)).await?;
    let query: proto::BatchId = batch(0).to_wire();
    let updates = stub.watch_tree(query).await?.into_inner();
    Ok(updates.map(|update| Ok(TreeUpdate::from_wire(update?)?)))
}

/// Forges the job in hand, and stakes again what that cost.
async fn forge_and_restake(scene: &mut Scene) -> Result<LeaseId> {
    let lease = scene.offer().await?.lease;
    scene.prover.claim(lease).await?;
    let LeaseOutcome::Forged { slashed } = scene.prover.deliver(lease, "junk".into()).await? else {
        panic!("junk proves nothing")
    };
    let report = scene.client.prover_report(scene.prover.account()).await?;
    assert_eq!(report.outlook, Outlook::ShortOfStake, "{}", report.explanation);
    scene.prover.order(Instruction::Stake(slashed)).await?;
    Ok(lease)
}

#[tokio::test]
async fn a_tree_reads_the_same_as_it_fills_in_and_from_history() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.operator.submit(&transactions("first")).await?;
    let mut live = Box::pin(watch_tree(&scene.cluster).await?);
    let offer = scene.offer().await?;
    let first = live.try_next().await?.expect("the stream starts with how things stand");
    assert_eq!(
        Vec::from_iter(first.open.iter().map(|it| (it.lease, it.phase))),
        [(offer.lease, OpenPhase::Offered)]
    );

    let forged = forge_and_restake(&mut scene).await?;
    scene.win_jobs(3).await?;
    let updates: Vec<_> = live.try_collect().await?;
    let mut told: Vec<_> = updates.iter().flat_map(|update| update.ended.clone()).collect();
    told.sort_by_key(|record| record.lease);
    assert_eq!(told.len(), 4, "three wins and a forgery, each told once");

    let [past] = &watch_tree(&scene.cluster).await?.try_collect::<Vec<_>>().await?[..] else {
        panic!("a closed batch takes one message")
    };
    assert_eq!((&past.ended, past.open.len()), (&told, 0));
    assert_eq!(past.critical_path, updates.last().expect("it ended").critical_path);
    let [root, leaf] = past.critical_path[..] else { panic!("the tree has two levels") };
    let won_last =
        told.iter().filter(|it| it.lease.job.position.is_leaf()).map(|it| it.ended_at).max();
    assert_eq!(root, Position { level: 1, index: 0 });
    assert!(told.iter().any(|it| it.lease.job.position == leaf && Some(it.ended_at) == won_last));

    let page = scene.client.attempts(AttemptsQuery { job: forged.job, from: 0 }).await?;
    let outcomes: Vec<_> = page.ended.iter().map(|record| record.outcome).collect();
    assert!(matches!(outcomes[..], [LeaseOutcome::Forged { .. }, LeaseOutcome::Won { .. }]));
    assert_eq!(page.next, None);
    let nowhere = AttemptsQuery { job: batch(0).job(Position::leaf(2)), from: 0 };
    assert_eq!(scene.client.attempts(nowhere).await.unwrap_err().code(), "not_found");
    Ok(())
}

async fn single_offer(prover: &Signer) -> Result<Assignment> {
    prover.announce(1, vec![kestrel().profile.system]).await?;
    let offered = async || prover.client().prover(prover.account()).await.ok()??.assignments.pop();
    let offer = eventually("an offer", offered).await;
    prover.announce(0, vec![kestrel().profile.system]).await?;
    Ok(offer)
}

/// A cluster whose only prover has given so many offers of one batch back, some of them unclaimed.
async fn after_give_backs(depth: u8, count: usize, claims: fn(u32) -> bool) -> Result<Cluster> {
    let patient = |genesis: &mut GenesisFile| {
        (genesis.rules.offer_lifetime, genesis.rules.reading_interval) =
            (Span::seconds(3_600), Span(10));
    };
    let cluster = Cluster::builder(1).genesis(patient).start().await;
    let prover = cluster.signer().await;
    let mut rollup = kestrel();
    // Jobs are so long that every give-back is early.
    let settings = StandInSettings::new(Work(600_000), Work(1_000));
    rollup.profile = settings.profile(coppice_proof::Depth::new(depth).expect("a valid depth"));
    Operator::register(cluster.signer().await, rollup)
        .await?
        .submit(&transactions("first"))
        .await?;
    prover.order(Instruction::Stake(cluster.genesis().rules.minimum_stake)).await?;
    for _ in 0..count {
        let offer = single_offer(&prover).await?;
        let expiry = if claims(offer.lease.attempt) { prover.claim(&offer).await? } else { None };
        prover.give_back(offer.lease, FailureCause::Other).await?;
        if expiry.is_none() {
            prover.give_back(offer.lease, FailureCause::Other).await?;
            assert_eq!(prover.claim(&offer).await?, None);
        }
    }
    Ok(cluster)
}

#[tokio::test]
async fn a_run_of_unclaimed_offers_is_a_gap_beyond_the_paid_attempts() -> Result<()> {
    let cluster = after_give_backs(0, 30, |attempt| [20, 21, 25].contains(&attempt)).await?;
    let job = batch(0).job(Position::leaf(0));
    let kept = || (0..16).chain([20, 21, 25]);
    for from in 0..32 {
        let page = cluster.client().attempts(AttemptsQuery { job, from }).await?;
        let attempts = page.ended.iter().map(|it| it.lease.attempt);
        assert!(attempts.eq(kept().filter(|&it| it >= from)) && page.next.is_none(), "{page:?}");
    }
    let updates: Vec<_> = watch_tree(&cluster).await?.take(1).try_collect().await?;
    assert!(updates[0].ended.iter().map(|it| it.lease.attempt).eq(kept()));
    Ok(())
}

#[tokio::test]
async fn a_reader_hears_the_end_of_an_open_offer_that_leaves_no_record() -> Result<()> {
    let cluster = after_give_backs(0, 16, |_| false).await?;
    let prover = cluster.signer().await;
    prover.order(Instruction::Stake(cluster.genesis().rules.minimum_stake)).await?;
    let offer = single_offer(&prover).await?;
    let mut updates = watch_tree(&cluster).await?;
    assert_eq!(updates.try_next().await?.unwrap().open[0].lease, offer.lease);

    prover.give_back(offer.lease, FailureCause::Other).await?;
    let mut endings = updates.try_filter(|it| std::future::ready(!it.ended.is_empty()));
    assert_eq!(endings.try_next().await?.unwrap().ended[0].lease, offer.lease);
    Ok(())
}

#[tokio::test]
async fn a_tree_has_more_to_tell_while_any_of_its_jobs_has() -> Result<()> {
    let cluster = after_give_backs(1, 240, |_| true).await?;
    let updates: Vec<_> = watch_tree(&cluster).await?.take(2).try_collect().await?;
    let [start, rest] = &updates[..] else { panic!("the batch is still open") };
    assert_eq!((start.more, rest.more), (true, false));
    let ended = updates.iter().flat_map(|it| &it.ended).map(|it| it.lease);
    let open = updates.iter().flat_map(|it| &it.open).map(|it| it.lease);
    let mut told = Vec::from_iter(ended.chain(open));
    assert_eq!(told.len(), 240);
    told.sort();
    told.dedup();
    assert_eq!(told.len(), 240);
    Ok(())
}

#[tokio::test]
async fn a_job_with_more_leases_than_fit_in_a_page_is_told_in_full() -> Result<()> {
    let cluster = after_give_backs(0, 120, |_| true).await?;
    let client = cluster.client();
    let job = batch(0).job(Position::leaf(0));
    let first = client.attempts(AttemptsQuery { job, from: 0 }).await?;
    let last = client.attempts(AttemptsQuery { job, from: 100 }).await?;
    assert_eq!((first.next, last.next), (Some(100), None));
    let ended = [first.ended, last.ended].concat();
    let attempts = ended.iter().map(|it| it.lease).chain(last.open.iter().map(|it| it.lease));
    assert!(attempts.map(|lease| lease.attempt).eq(0..120));
    assert!(ended.iter().all(|record| record.outcome == LeaseOutcome::GivenBack));

    let updates: Vec<_> = watch_tree(&cluster).await?.take(2).try_collect().await?;
    let [start, rest] = &updates[..] else { panic!("the batch is still open") };
    assert_eq!((start.more, rest.more), (true, false));
    assert_eq!(([&start.ended[..], &rest.ended].concat(), &rest.open), (ended, &last.open));
    Ok(())
}

#[tokio::test]
async fn lists_run_backwards_a_page_at_a_time_and_leave_nothing_out() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.operator.submit(&transactions("first")).await?;
    scene.operator.submit(&transactions("second")).await?;
    let forged = [forge_and_restake(&mut scene).await?, forge_and_restake(&mut scene).await?];
    scene.win_jobs(6).await?;
    let (client, prover) = (&scene.client, scene.prover.account());

    for account in [None, Some(prover), Some(Address::ZERO)] {
        let forwards = client.ledger(LedgerQuery { account, ..LedgerQuery::default() }).await?;
        let (mut backwards, mut before) = (Vec::<Entry>::new(), Some(u64::MAX));
        while before.is_some() {
            let page = client.recent_entries(RecentQuery { account, before, limit: 3 }).await?;
            backwards.extend(page.entries);
            before = page.next;
        }
        backwards.reverse();
        assert_eq!(backwards, forwards.entries);
    }

    for account in [None, Some(prover)] {
        let query = RecentQuery { account, before: None, limit: 1 };
        let newest = client.recent_slashes(query).await?;
        let oldest = client.recent_slashes(RecentQuery { before: newest.next, ..query }).await?;
        assert_eq!(
            ([oldest.slashes[0].lease, newest.slashes[0].lease], oldest.next),
            (forged, None)
        );
    }
    let blameless = RecentQuery { account: Some(scene.owner.account()), ..RecentQuery::default() };
    assert_eq!(client.recent_slashes(blameless).await?.slashes, []);

    let query = BatchesQuery { rollup: kestrel().name, before: None, limit: 0 };
    let batches = [client.batch(batch(1)).await?, client.batch(batch(0)).await?];
    assert_eq!(client.recent_batches(query).await?, batches);
    let earlier = BatchesQuery { before: Some(Sequence(1)), ..query };
    assert_eq!(client.recent_batches(earlier).await?, batches[1..]);
    Ok(())
}

#[tokio::test]
async fn a_prover_is_told_why_it_has_no_work() -> Result<()> {
    let mut scene = Scene::start().await?;
    let (client, prover) = (scene.client.clone(), scene.prover.account());
    let outlook = async |address| client.prover_report(address).await.map(|it| it.outlook);
    assert_eq!(outlook(scene.owner.account()).await?, Outlook::ShortOfStake);
    assert_eq!(outlook(prover).await?, Outlook::NoDemand);

    scene.operator.submit(&transactions("first")).await?;
    scene.offer().await?;
    assert_eq!(outlook(prover).await?, Outlook::Busy);
    scene.win_jobs(3).await?;
    scene.prover.announce(0, vec![kestrel().profile.system]).await?;
    assert_eq!(outlook(prover).await?, Outlook::Stopped);

    let page = client.provers(ProversQuery::default()).await?;
    assert_eq!((page.total, page.next, page.provers[0].address), (1, None, prover));
    assert_eq!(page.provers[0].tally.won, 3);
    assert!(page.provers[0].performance[0].pace.is_some());
    Ok(())
}

#[tokio::test]
async fn a_coordinator_without_a_majority_still_says_who_is_missing() -> Result<()> {
    let mut scene = Scene::start().await?;
    let client = scene.cluster.client_of(0);
    let answering = async |count| {
        let members = client.cluster().await.ok()?.members;
        assert_eq!(members.len(), NODES);
        (members.iter().filter(|member| member.lag.is_some()).count() == count).then_some(())
    };
    eventually("everybody to answer", async || answering(NODES).await).await;
    scene.cluster.kill(1);
    scene.cluster.kill(2);
    eventually("two to be missed", async || answering(1).await).await;
    Ok(())
}
