//! The main job, and what anyone can read back about it.

use anyhow::Result;
use coppice_backend::{Backend, Pin};
use coppice_client::{BatchOptions, Operator};
use coppice_market::{
    Amount, BatchChange, Blob, Delivery, Entry, Evidence, LeaseOutcome, Pot, RefusalCode,
    RollupEvent,
};
use coppice_proof::{Digest, Sequence, Systems, Transactions, Tree, Work};
use coppice_protocol::{ErrorCode, LedgerQuery, SignedRequest};
use futures::{StreamExt, TryStreamExt};

use crate::scene::{START, Scene, batch, kestrel, transactions};

#[tokio::test]
async fn an_operator_gets_proofs_in_order_that_cover_its_own_transactions() -> Result<()> {
    let mut scene = Scene::start().await?;
    let large = Transactions::new((0..40_000).map(|number| format!("{number:150}")))?;
    let small = transactions("second");
    let quote = scene.operator.quote(&large).await?;
    let admission = scene.operator.submit(&large).await?;
    assert_eq!((quote.fee, quote.handling_fee), (admission.fee, admission.handling_fee));
    scene.operator.submit(&small).await?;

    let operator = Operator::register(scene.owner.clone(), kestrel()).await?;
    assert_eq!(operator.next_sequence(), Sequence(2));
    let (record, proved) = tokio::join!(operator.wait_final(Sequence(1)), scene.win_jobs(6));
    proved?;

    let first = operator.verified_proof(Sequence(0), START, &large).await?;
    let second = operator.verified_proof(Sequence(1), first.end, &small).await?;
    assert_eq!(second.end, record?.admission.end);
    for (start, data) in [(first.end, &large), (START, &small)] {
        let error = operator.verified_proof(Sequence(1), start, data).await.unwrap_err();
        assert_eq!(error.code(), "bad_proof");
    }
    let no_checker =
        Backend::missing(kestrel().profile.system, Pin { identity: Digest::ZERO, seal_bytes: 0 });
    let systems = Systems::default().with(no_checker);
    let unchecked = operator.verified_proof_with(systems, Sequence(0), START, &large).await;
    assert_eq!(unchecked.unwrap_err().code(), "bad_backend");

    let events = scene.client.watch_rollup(kestrel().name, 2).take(2);
    let story = |event: RollupEvent| (event.sequence().0, event.change);
    let story: Vec<_> = events.map_ok(story).try_collect().await?;
    assert_eq!(story, [(0, BatchChange::Final), (1, BatchChange::Final)]);
    let levels = scene.client.batch(batch(0)).await?.levels;
    assert_eq!(Vec::from_iter(levels.iter().map(|level| level.proved)), [2, 1]);
    Ok(())
}

#[tokio::test]
async fn a_batch_keeps_its_own_depth_and_work_after_it_is_final() -> Result<()> {
    let mut scene = Scene::start().await?;
    let (tree, data) = (Tree::try_from(1)?, transactions("small").with_leaf_work(&[Work(4_000)])?);
    let options = BatchOptions { tree: Some(tree), ..BatchOptions::default() };
    let admission = scene.operator.submit_with(options, &data).await?;
    assert_eq!((admission.tree, admission.fee), (tree, Amount(6_000)));
    scene.win_jobs(1).await?;

    let (operator, systems) = (&scene.operator, scene.cluster.genesis().systems());
    operator.wait_final(Sequence(0)).await?;
    operator.verified_proof_of_tree(systems, tree, Sequence(0), START, &data).await?;
    operator.verified_proof(Sequence(0), START, &data).await?;
    // Another process has no record of the tree, and does not take it from the network.
    let restarted = coppice_client::Operator::open(scene.owner.clone(), batch(0).rollup).await?;
    let at_full_depth = restarted.verified_proof(Sequence(0), START, &data).await;
    assert_eq!(at_full_depth.unwrap_err().code(), "bad_proof");
    assert_eq!(scene.client.batch(batch(0)).await?.levels.len(), 1);

    let sealed_at = admission.admitted_at;
    assert_eq!(scene.owner.submit_with(options, batch(0), &data, sealed_at).await?, admission);
    let deeper = BatchOptions { tree: Tree::new(2), ..options };
    scene
        .refuses(
            RefusalCode::BatchConflict,
            scene.owner.submit_with(deeper, batch(0), &data, sealed_at),
        )
        .await;
    // It declares one leaf, and the rollup's tree has two.
    scene.refuses(ErrorCode::Unprovable, scene.owner.submit(batch(1), &data, sealed_at)).await;
    Ok(())
}

#[tokio::test]
async fn the_ledger_reads_the_same_in_pages_and_as_a_stream() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.operator.submit(&transactions("first")).await?;
    scene.win_jobs(3).await?;
    let (client, prover) = (&scene.client, scene.prover.account());

    let mut query = LedgerQuery { account: Some(prover), limit: 2, from: 0 };
    let following = client.follow_ledger(query);
    let mut entries = Vec::new();
    loop {
        let page = client.ledger(query).await?;
        if page.entries.is_empty() {
            break;
        }
        query.from = page.next;
        entries.extend(page.entries);
    }
    assert_eq!(following.take(entries.len()).try_collect::<Vec<_>>().await?, entries);

    let sum = |side: fn(&Entry) -> Pot| -> Amount {
        let own = entries.iter().filter(|entry| side(entry) == Pot::Balance(prover));
        own.map(|entry| entry.amount).sum()
    };
    assert_eq!(
        sum(|entry| entry.to) - sum(|entry| entry.from),
        client.account(prover).await?.balance
    );
    Ok(())
}

#[tokio::test]
async fn anyone_can_check_that_a_slash_was_deserved() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.operator.submit(&transactions("first")).await?;
    let lease = scene.offer().await?.lease;
    scene.prover.claim(lease).await?;
    let outcome = scene.prover.deliver(lease, "garbage".into()).await?;

    let (report, genesis) = (scene.client.slash(lease).await?, scene.client.genesis().await?);
    assert_eq!(outcome, LeaseOutcome::Forged { slashed: report.slash.amount });
    let Evidence::Forgery { delivery, task, .. } = report.slash.evidence else { panic!("forged") };
    let signed = SignedRequest::decode(delivery)?.open::<Delivery>(genesis.id())?;
    let proof = report.proof.expect("the evidence includes the proof");

    assert_eq!(signed.signer, scene.prover.account());
    assert_eq!(
        signed.request,
        Delivery { lease, terms: None, proof: Blob::of(&proof), children: None }
    );
    assert!(genesis.systems().get(task.profile.system)?.check(&task, &proof).is_err());
    Ok(())
}

#[tokio::test]
async fn a_batch_keeps_its_number_of_leaves_in_history() -> Result<()> {
    let mut scene = Scene::start().await?;
    let prover = scene.prover.clone().with_capabilities(coppice_proof::Capabilities::UNEVEN_TREES);
    prover.announce(1, vec![scene.operator.registration().profile.system]).await?;
    let (tree, data) = (Tree::try_from(5)?, transactions("uneven"));
    let options = BatchOptions { tree: Some(tree), ..BatchOptions::default() };
    let quote = scene.operator.quote_with(options, &data).await?;
    let admission = scene.operator.submit_with(options, &data).await?;
    assert_eq!((admission.tree, admission.depth.get(), admission.fee), (tree, 3, quote.fee));
    scene.win_jobs(9).await?;

    let (operator, systems) = (&scene.operator, scene.cluster.genesis().systems());
    assert_eq!(operator.wait_final(Sequence(0)).await?.admission, admission);
    operator.verified_proof_of_tree(systems, tree, Sequence(0), START, &data).await?;
    let levels = scene.client.batch(batch(0)).await?.levels;
    assert_eq!(Vec::from_iter(levels.iter().map(|level| level.proved)), [5, 2, 1, 1]);
    let repeat = scene.owner.submit_with(options, batch(0), &data, admission.admitted_at);
    assert_eq!(repeat.await?, admission);

    prover.announce(0, Vec::new()).await?;
    let abandoned = scene.operator.submit_with(options, &data).await?;
    scene.operator.abandon(Sequence(1)).await?;
    assert_eq!(scene.client.batch(batch(1)).await?.record.admission, abandoned);
    Ok(())
}
