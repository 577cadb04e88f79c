//! An operator abandons batches, or starts one from an earlier final state.

use anyhow::Result;
use coppice_client::{BatchOptions, Client, Error, Operator, Signer};
use coppice_market::RefusalCode::*;
use coppice_market::{Abandon, Amount, BatchChange, Instruction, LeaseOutcome, QuoteQuery, Rewind};
use coppice_proof::{BatchId, BatchQuery, Epoch, Sequence};
use coppice_protocol::{ApiError, AttemptsQuery, ErrorCode, Key, proto};
use coppice_testbed::{Cluster, Proxies};
use futures::{StreamExt, TryStreamExt};

use crate::scene::*;

fn latest(sequence: u64) -> BatchQuery {
    BatchQuery::latest(kestrel().name, Sequence(sequence))
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_batch_stays_readable_and_nothing_of_it_touches_its_successor() -> Result<()> {
    let mut scene = Scene::start().await?;
    let (client, data) = (scene.client.clone(), transactions("same"));
    let first = scene.operator.submit(&data).await?;
    scene.operator.submit(&transactions("second")).await?;
    let held = scene.offer().await?;
    scene.prover.claim(&held).await?;

    let receipt = scene.operator.abandon(Sequence(0)).await?;
    let successor = BatchId { epoch: Epoch(1), ..batch(0) };
    assert_eq!((receipt.next, receipt.count, receipt.reserved), (successor, 2, held.reward));
    assert_eq!(client.batch(latest(1)).await?.record.abandonment.unwrap().refund, first.fee);
    scene.refuses(ErrorCode::Abandoned, client.wait_final(batch(0))).await;
    assert_eq!(scene.operator.submit(&data).await?.batch, successor);

    // The held lease still has its inputs, and is paid from the abandoned batch's escrow.
    let old_proof = scene.prove(&held).await?;
    let outcome = scene.prover.deliver(&held, old_proof.clone()).await?;
    assert_eq!(outcome, LeaseOutcome::Won { reward: held.reward });
    assert_eq!(client.market().await?.supply.escrowed, first.fee);

    // Every repeat gets its first answer.
    let abandon =
        Abandon { rollup: kestrel().name, from: Sequence(0), epoch: Epoch(0), data: None };
    assert_eq!(scene.changes_nothing(scene.owner.abandon(abandon)).await?, receipt);
    assert_eq!(scene.changes_nothing(scene.owner.submit(batch(0), &data, NOW)).await?, first);
    assert_eq!(
        scene.changes_nothing(scene.prover.deliver(&held, old_proof.clone())).await?,
        outcome
    );
    scene.refuses(WrongEpoch, scene.owner.abandon(Abandon { from: Sequence(1), ..abandon })).await;
    scene.refuses(WrongEpoch, scene.owner.submit(batch(1), &data, NOW)).await;
    scene.refuses(WrongEpoch, scene.owner.submit(batch(2), &data, NOW)).await;

    // The transactions, the job and the prover are the same, and the old proof still does not pass.
    let again = scene.offer().await?;
    assert_eq!(again.lease.job, successor.job(held.lease.job.position));
    let system = scene.cluster.genesis().systems();
    assert!(system.get(again.task.profile.system)?.check(&again.task, &old_proof).is_err());

    scene.win_jobs(3).await?;
    assert_eq!(scene.operator.wait_final(Sequence(0)).await?.admission.batch, successor);
    scene.operator.verified_proof(Sequence(0), START, &data).await?;
    scene.refuses(ErrorCode::Abandoned, client.final_proof(batch(0))).await;
    let abandon = Abandon { epoch: Epoch(1), ..abandon };
    scene.refuses(AlreadyFinal, scene.owner.abandon(abandon)).await;
    scene.refuses(NotYourRollup, scene.prover.abandon(abandon)).await;

    let old = client.batch(batch(0)).await?;
    let abandonment = old.record.abandonment.unwrap();
    assert_eq!((abandonment.refund, abandonment.reserved), (first.fee - held.reward, Amount::ZERO));
    assert_eq!((old.record.finality, old.levels[0].proved), (None, 1));
    let attempts = client.attempts(AttemptsQuery { job: held.lease.job, from: 0 }).await?;
    assert_eq!(attempts.ended[0].outcome, outcome);

    use BatchChange::{Abandoned, Admitted, Final};
    let events = client.watch_rollup(kestrel().name, 0).take(6).map_ok(|event| event.change);
    let story: Vec<_> = events.try_collect().await?;
    assert_eq!(story, [Admitted, Admitted, Abandoned, Abandoned, Admitted, Final]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_number_means_the_last_batch_that_had_it() -> Result<()> {
    let mut scene = Scene::start().await?;
    for epoch in 0..3 {
        let batch = scene.operator.submit(&transactions("again")).await?.batch;
        scene.operator.abandon(Sequence(0)).await?;
        assert_eq!(batch.epoch, Epoch(epoch));
        assert_eq!(scene.client.batch(latest(0)).await?.record.admission.batch, batch);
    }
    let mut restarted = Operator::open(scene.owner.clone(), kestrel().name).await?;
    scene.refuses(NothingToAbandon, restarted.abandon(Sequence(0))).await;
    let never = BatchId { epoch: restarted.epoch(), ..batch(0) };
    scene.refuses(ErrorCode::NotFound, scene.client.batch(never)).await;
    assert_eq!(restarted.submit(&transactions("at last")).await?.batch, never);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_starts_from_an_earlier_final_state_under_the_next_number() -> Result<()> {
    let mut scene = Scene::start().await?;
    let first = scene.operator.submit(&transactions("kept")).await?;
    let second = scene.operator.submit(&transactions("undone")).await?;
    scene.win_jobs(3).await?;
    let (data, owner) = (transactions("instead"), scene.owner.clone());
    let rewind = |after: Option<u64>, state| Some(Rewind { after: after.map(Sequence), state });
    let submit = |rewind| owner.submit_from(rewind, batch(2), &data, NOW);
    scene.refuses(BadRewind, submit(rewind(Some(1), second.end))).await;
    scene.win_jobs(3).await?;
    scene.refuses(BadRewind, submit(rewind(Some(0), second.end))).await;
    scene.refuses(BadRewind, submit(rewind(None, first.end))).await;

    let to_first = rewind(Some(0), first.end);
    let third = scene.operator.submit_from(to_first, &data).await?;
    assert_eq!((third.batch, third.start, third.rewind), (batch(2), first.end, to_first));
    scene.refuses(BatchConflict, submit(None)).await;

    scene.win_jobs(3).await?;
    assert_eq!(scene.operator.wait_final(Sequence(2)).await?.admission, third);
    assert_eq!(scene.operator.verified_proof(Sequence(2), first.end, &data).await?.end, third.end);
    assert!(scene.operator.verified_proof(Sequence(2), second.end, &data).await.is_err());
    scene.operator.verified_proof(Sequence(1), first.end, &transactions("undone")).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_rewind_is_abandoned_the_next_batch_must_name_its_start() -> Result<()> {
    let mut scene = Scene::start().await?;
    let (client, data) = (scene.client.clone(), transactions("any"));
    let rewind = Rewind { after: None, state: START };
    let orphan = scene.operator.submit(&transactions("orphan")).await?;
    scene.win_jobs(3).await?;
    scene.operator.submit(&transactions("second orphan")).await?;
    scene.operator.submit_from(Some(rewind), &data).await?;

    // A second abandon, of a batch that did not rewind, leaves the rewind just as undone.
    for from in [2, 1] {
        scene.operator.abandon(Sequence(from)).await?;
        assert_eq!(scene.operator.submit(&data).await, Err(Error::StartNeeded { rewind }));
    }
    let next = BatchId { epoch: Epoch(2), ..batch(1) };
    assert_eq!(client.start_of(next).await?, Some(orphan.end));
    assert_eq!(scene.operator.quote(&data).await?.refusal.unwrap().code, "start_needed");

    let from = |start| BatchOptions { start: Some(start), ..BatchOptions::default() };
    scene.refuses(WrongStart, scene.owner.submit_with(from(START), next, &data, NOW)).await;
    let quote = scene.operator.quote_with(from(START), &data).await?;
    assert_eq!(quote.refusal.unwrap().code, "wrong_start");
    let admission = scene.operator.submit_with(from(orphan.end), &data).await?;
    assert_eq!((admission.batch, admission.start), (next, orphan.end));

    // The operator has chosen its fork, and the older abandoned batch under number 2 no longer counts.
    assert_eq!(client.undone_rewind(next).await?, None);
    scene.operator.abandon(Sequence(1)).await?;
    assert_eq!(scene.operator.submit(&data).await?.start, orphan.end);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_quote_judges_the_start_the_rewind_and_the_cap() -> Result<()> {
    let mut scene = Scene::start().await?;
    let orphan = scene.operator.submit(&transactions("orphan")).await?;
    scene.win_jobs(3).await?;
    scene.operator.wait_final(Sequence(0)).await?;
    let rewind = Some(Rewind { after: None, state: START });
    scene.operator.submit_from(rewind, &transactions("any")).await?;
    scene.operator.abandon(Sequence(1)).await?;

    let plain = || BatchOptions::default().query(kestrel().name, 10);
    let after_orphan = |state| Some(Rewind { after: Some(Sequence(0)), state });
    for (query, code) in [
        (plain(), Some("start_needed")),
        (QuoteQuery { exact_start: false, ..plain() }, None),
        (QuoteQuery { start: Some(orphan.end), ..plain() }, None),
        (QuoteQuery { start: Some(START), ..plain() }, Some("wrong_start")),
        (QuoteQuery { rewind: after_orphan(orphan.end), ..plain() }, None),
        (QuoteQuery { rewind: after_orphan(START), ..plain() }, Some("bad_rewind")),
        (QuoteQuery { rewind, max_fee: Some(Amount(1)), ..plain() }, Some("fee_too_high")),
    ] {
        let refusal = scene.client.quote(query.clone()).await?.refusal;
        assert_eq!(refusal.map(|it| it.code).as_deref(), code, "{query:?}");
    }
    Ok(())
}

/// As when the abandoned batches are in a history store that is out.
#[tokio::test(flavor = "multi_thread")]
async fn the_first_batch_after_an_abandon_needs_no_old_history() -> Result<()> {
    let (_cluster, proxies) = Proxies::before(Cluster::builder(1)).await;
    let owner = Signer::new(Client::builder(proxies.urls()).build()?, Key::random());
    owner.order(Instruction::Faucet).await?;
    let mut operator = Operator::register(owner, kestrel()).await?;
    operator.submit(&transactions("first")).await?;
    operator.abandon(Sequence(0)).await?;
    proxies.follow(|call| async move {
        let is_of_new_batch = || call.read::<proto::BatchId, BatchQuery>().epoch == Some(Epoch(1));
        match call.method() == "GetBatch" && !is_of_new_batch() {
            true => call.fail(ApiError::unavailable("the store is out")),
            false => call.forward().await,
        }
    });
    assert_eq!(operator.submit(&transactions("second")).await?.batch.epoch, Epoch(1));
    Ok(())
}
