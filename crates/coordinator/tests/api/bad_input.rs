//! Bad input gets a stable code and a sentence that says what to do, and changes nothing.

use anyhow::Result;
use bytes::Bytes;
use coppice_client::{Client, Operator, Signer};
use coppice_market::{
    Amount, Blob, Instruction, LeaseId, Order, RefusalCode::*, Registration, Span, Submission,
};
use coppice_proof::{BatchId, Digest, Profile, Settings, StandInSettings, Transactions};
use coppice_protocol::proto::coordinator_client::CoordinatorClient;
use coppice_protocol::{
    ApiError, BatchPiece, ErrorCode, Hello, Key, NetworkId, SignedRequest, Wire, proto,
};
use coppice_testbed::FUNDS;
use futures::future::join_all;
use futures::{TryStreamExt, stream};

use crate::scene::{MAX_BATCH_BYTES, MAX_PROOF_BYTES, NOW, Scene, batch, kestrel, transactions};

#[tokio::test]
async fn a_wrong_signature_or_network() -> Result<()> {
    let scene = Scene::start().await?;
    let Scene { client, owner, .. } = &scene;
    let thief = Key::random();
    let theft = Instruction::Transfer { to: thief.address(), amount: Amount(1) };

    let impostor = Signer::with_hot_key(client.clone(), owner.account(), thief);
    scene.refuses(NotAuthorized, impostor.order(theft.clone())).await;
    scene.refuses(NotAuthorized, impostor.work().next()).await;

    let order = impostor.sign(Order { nonce: 2, id: None, instruction: theft }).await?;
    let forged = SignedRequest { signer: owner.account(), ..order };
    scene.refuses(ErrorCode::BadSignature, client.send(&forged)).await;

    let lost = Client::builder(scene.cluster.urls())
        .trusting_one()
        .network(NetworkId(Digest::of(b"another")))
        .build()?;
    scene.refuses(ErrorCode::WrongNetwork, lost.genesis()).await;
    let stranger = Signer::new(lost, Key::random());
    scene.refuses(ErrorCode::WrongNetwork, stranger.order(Instruction::Faucet)).await;

    scene.refuses(ErrorCode::Malformed, client.send(&owner.sign(Hello::default()).await?)).await;
    Ok(())
}

#[tokio::test]
async fn someone_elses_rollup_or_lease() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.operator.submit(&transactions("first")).await?;
    let offer = scene.offer().await?;
    let (lease, proof) = (offer.lease, scene.prove(&offer).await?);
    let stranger = scene.cluster.signer().await;

    scene.refuses(RollupExists, Operator::register(stranger.clone(), kestrel())).await;
    scene.refuses(NotYourRollup, stranger.submit(batch(1), &transactions("theirs"), NOW)).await;
    scene.refuses(NotYourLease, stranger.claim(lease)).await;
    scene.refuses(NotClaimed, scene.prover.deliver(lease, proof.clone())).await;
    scene.refuses(UnknownLease, scene.prover.claim(LeaseId { attempt: 9, ..lease })).await;

    scene.prover.claim(lease).await?;
    scene.refuses(NotYourLease, stranger.deliver(lease, proof.clone())).await;

    scene.win_jobs(3).await?;
    scene.refuses(NotYourLease, stranger.claim(lease)).await;
    scene.refuses(NotYourLease, stranger.deliver(lease, proof)).await;
    Ok(())
}

#[tokio::test]
async fn a_gap_or_different_content_under_a_used_number() -> Result<()> {
    let mut scene = Scene::start().await?;
    let (client, owner, other) = (scene.client.clone(), scene.owner.clone(), transactions("other"));

    let order =
        |nonce| owner.sign(Order { nonce, id: None, instruction: Instruction::Stake(Amount(1)) });
    scene.refuses(NonceGap, client.send(&order(3).await?)).await;
    scene.refuses(NonceConflict, client.send(&order(0).await?)).await;
    scene.refuses(SequenceGap, owner.submit(batch(1), &other, NOW)).await;

    scene.operator.submit(&transactions("first")).await?;
    let lease = scene.offer().await?.lease;
    scene.refuses(BatchConflict, owner.submit(batch(0), &other, NOW)).await;

    scene.win_jobs(3).await?;
    scene.refuses(BatchConflict, owner.submit(batch(0), &other, NOW)).await;
    scene.refuses(DeliveryConflict, scene.prover.deliver(lease, "another proof".into())).await;
    Ok(())
}

#[tokio::test]
async fn an_empty_oversized_or_mangled_batch() -> Result<()> {
    let mut scene = Scene::start().await?;
    let submit = async |named: &[u8], sent: &[u8]| {
        let submission = Submission {
            batch: batch(0),
            data: Blob::of(named),
            sealed_at: NOW,
            rewind: None,
            start: None,
            tree: None,
            max_fee: None,
            label: None,
        };
        let request = scene.owner.sign(submission).await?;
        scene.client.submit(&request, Bytes::copy_from_slice(sent)).await
    };
    let (good, tampered) = (transactions("good"), transactions("evil"));
    let huge = Transactions::new([vec![0; MAX_BATCH_BYTES as usize]])?;
    let cut = &good.bytes()[..7];

    scene.refuses(EmptyBatch, submit(b"", b"")).await;
    scene.refuses(TooLarge, submit(huge.bytes(), huge.bytes())).await;
    scene.refuses(ErrorCode::DigestMismatch, submit(good.bytes(), tampered.bytes())).await;
    scene.refuses(ErrorCode::Unprovable, submit(cut, cut)).await;

    // None of that stands in the way of the real batch.
    scene.operator.submit(&good).await?;
    Ok(())
}

#[tokio::test]
async fn an_oversized_proof() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.operator.submit(&transactions("first")).await?;
    let lease = scene.offer().await?.lease;
    scene.prover.claim(lease).await?;

    // The first is far more than this rollup's proofs take, and as a forgery would be kept for good.
    // The second is more than any rollup's, and the third does not even fit in a message.
    let largest_request =
        coppice_protocol::max_request_bytes(scene.cluster.genesis().rules.max_proof_bytes);
    for size in [20_000, MAX_PROOF_BYTES as usize + 1, 2 * largest_request] {
        scene.refuses(TooLarge, scene.prover.deliver(lease, vec![0; size].into())).await;
    }
    scene.win_jobs(3).await
}

#[tokio::test]
async fn too_little_money_or_stake() -> Result<()> {
    let scene = Scene::start().await?;
    let Scene { client, owner, prover, .. } = &scene;
    let pay = |amount| owner.order(Instruction::Transfer { to: prover.account(), amount });

    scene.refuses(InsufficientFunds, pay(FUNDS)).await;
    scene.refuses(InsufficientFunds, pay(Amount(u64::MAX))).await;
    scene.refuses(InsufficientFunds, owner.order(Instruction::Stake(FUNDS))).await;
    scene.refuses(InsufficientStake, owner.announce(1, vec![kestrel().profile.system])).await;
    scene.refuses(InsufficientStake, prover.order(Instruction::Unbond(FUNDS))).await;

    let balance = client.account(owner.account()).await?.balance;
    scene.refuses(InsufficientFunds, pay(balance)).await;
    pay(balance - scene.cluster.genesis().rules.order_fee).await?;
    scene.refuses(InsufficientFunds, owner.submit(batch(0), &transactions("first"), NOW)).await;
    Ok(())
}

#[tokio::test]
async fn withdrawing_bonded_stake() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.operator.submit(&transactions("first")).await?;
    let lease = scene.offer().await?.lease;
    let (prover, stake) = (&scene.prover, scene.cluster.genesis().rules.minimum_stake);
    prover.claim(lease).await?;

    scene.refuses(NotUnbonded, prover.order(Instruction::Withdraw(stake))).await;
    scene.refuses(StakeBonded, prover.order(Instruction::Unbond(stake))).await;

    prover.order(Instruction::Unbond(Amount(1))).await?;
    let early = scene.refuses(StillUnbonding, prover.order(Instruction::Withdraw(Amount(1)))).await;
    assert!(early.retry_after() > Some(Span::ZERO));
    Ok(())
}

#[tokio::test]
async fn a_hot_key_that_tries_to_withdraw() -> Result<()> {
    let mut scene = Scene::start().await?;
    let (cold, key) = (scene.prover.clone(), Key::random());
    let to = key.address();
    cold.order(Instruction::Authorize(Some(to))).await?;
    scene.prover = Signer::with_hot_key(scene.client.clone(), cold.account(), key);
    scene.work = scene.prover.work();
    scene.operator.submit(&transactions("first")).await?;
    scene.win_jobs(3).await?;

    let amount = Amount(1);
    for instruction in [
        Instruction::Withdraw(amount),
        Instruction::Unbond(amount),
        Instruction::Transfer { to, amount },
        Instruction::Authorize(None),
    ] {
        scene.refuses(OwnerOnly, scene.prover.order(instruction)).await;
    }

    cold.order(Instruction::Authorize(None)).await?;
    scene.refuses(NotAuthorized, scene.prover.announce(0, Vec::new())).await;
    Ok(())
}

#[tokio::test]
async fn terms_that_could_never_work() -> Result<()> {
    let scene = Scene::start().await?;
    let tern = Registration { name: "tern".parse()?, ..kestrel() };
    let register = |terms| scene.owner.order(Instruction::Register(terms));
    let proved_as = |profile| register(Registration { profile, ..tern.clone() });
    let (system, settings) = ("groth16".parse()?, Settings::new(&[0xff; 4])?);

    scene.refuses(OutOfRange, register(Registration { window: Span::ZERO, ..tern.clone() })).await;
    scene.refuses(OutOfRange, register(Registration { backlog_limit: 0, ..tern.clone() })).await;
    scene.refuses(UnknownSystem, proved_as(Profile { system, ..kestrel().profile })).await;
    scene
        .refuses(ErrorCode::Unprovable, proved_as(Profile { settings, ..kestrel().profile }))
        .await;
    Ok(())
}

#[tokio::test]
async fn a_full_backlog_and_things_that_are_not_there() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.operator.submit(&transactions("first")).await?;
    scene.operator.submit(&transactions("second")).await?;
    let lease = scene.offer().await?.lease;
    let (client, third, tern) = (&scene.client, transactions("third"), "tern".parse()?);

    let full = scene.refuses(BacklogFull, scene.owner.submit(batch(2), &third, NOW)).await;
    assert!(full.retry_after().is_some());

    scene.refuses(ErrorCode::NotFound, client.batch(batch(2))).await;
    scene.refuses(ErrorCode::NotFinal, client.final_proof(batch(0))).await;
    scene.refuses(ErrorCode::NotFound, client.slash(lease)).await;
    scene
        .refuses(ErrorCode::NotFound, client.inputs("kestrel/0/7.9/0".parse::<LeaseId>()?.job))
        .await;
    scene.refuses(UnknownRollup, client.batch(BatchId { rollup: tern, ..batch(0) })).await;
    scene.refuses(UnknownRollup, client.watch_rollup(tern, 0).try_next()).await;
    Ok(())
}

/// Its provers would all be slashed, since they could not deliver.
#[tokio::test]
async fn a_rollup_whose_proofs_would_be_too_large_to_deliver() -> Result<()> {
    let scene = Scene::start().await?;
    let usual = StandInSettings::of(&kestrel().profile)?;
    let settings = StandInSettings { proof_bytes: MAX_PROOF_BYTES as u32 + 1, ..usual };
    let profile = settings.profile(kestrel().profile.depth);
    let trap = Registration { name: "trap".parse()?, profile, ..kestrel() };
    scene.refuses(ErrorCode::Unprovable, scene.owner.order(Instruction::Register(trap))).await;
    Ok(())
}

#[tokio::test]
async fn a_batch_that_is_refused_after_its_vetting_cannot_be_vetted_without_end() -> Result<()> {
    let scene = Scene::start().await?;
    let node = CoordinatorClient::connect(scene.cluster.cleartext_urls().remove(0)).await?;
    let junk = Bytes::from_static(b"not a batch");
    let submission = Submission {
        batch: batch(0),
        data: Blob::of(&junk),
        sealed_at: NOW,
        rewind: None,
        start: None,
        tree: None,
        max_fee: None,
        label: None,
    };
    let pieces =
        [BatchPiece::Request(scene.owner.sign(submission).await?), BatchPiece::Chunk(junk)];
    let pieces = pieces.map(Wire::<proto::BatchPiece>::to_wire);

    let tries = (0..100).map(|_| {
        let (mut node, pieces) = (node.clone(), stream::iter(pieces.clone()));
        async move { ApiError::from(node.submit_batch(pieces).await.expect_err("it is junk")) }
    });
    let refusals = join_all(tries).await;
    assert!(refusals.iter().any(|refusal| refusal.is(ErrorCode::Unprovable)));
    assert!(refusals.iter().any(|refusal| refusal.is(ErrorCode::Busy)));

    scene.owner.submit(batch(0), &transactions("first"), NOW).await?;
    Ok(())
}
