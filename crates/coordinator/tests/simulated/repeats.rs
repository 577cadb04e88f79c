//! A repeat gets the first answer, whatever has become of the key that signed it.

use coppice_market::*;
use coppice_proof::{BatchId, Sequence};
use coppice_protocol::{Action, Key, ProofUpload, SignedRequest};
use futures::stream;

use crate::stage::{Stage, first_batch, proof_for, transactions};

#[tokio::test(start_paused = true)]
async fn a_replaced_hot_key_s_requests_get_their_first_answers_and_its_new_ones_none() {
    let (stage, hot) = (Stage::new(3, 2, |_| {}).await, Key::from_seed(b"hot"));
    let (operator, prover) = (&stage.operator, &stage.hire("prover", 4).await);
    let authorize = async |nonce, key| {
        for owner in [operator, prover] {
            let order = Order { nonce, id: None, instruction: Instruction::Authorize(key) };
            stage.nodes[0].writes.send(stage.sign(owner, order)).await.unwrap();
        }
    };
    let send = async |node: usize, (owner, action, bytes): (&Key, Action, bytes::Bytes)| {
        let (writes, network) = (&stage.nodes[node].writes, stage.nodes[0].genesis().id());
        let request = SignedRequest::new(&hot, network, owner.address(), action.clone());
        match action {
            Action::Submit(_) => writes.submit_batch(request, stream::iter([Ok(bytes)])).await,
            Action::Deliver(_) => writes.deliver(ProofUpload { request, proof: bytes }).await,
            _ => writes.send(request).await,
        }
    };
    authorize(2, Some(hot.address())).await;
    let (data, none) = (transactions().bytes().clone(), bytes::Bytes::new);
    let submit = |batch| (operator, stage.submission(batch, &data).into(), data.clone());
    let mut applied = vec![(submit(first_batch()), send(0, submit(first_batch())).await.unwrap())];
    let offers = stage.assignments(prover).await;
    let claim = |it: usize| (prover, Claim::from(offers[it].lease).into(), none());
    let deliver = |it: usize| {
        let proof = proof_for(&offers[it]);
        (prover, Claim::from(offers[it].lease).deliver(Blob::of(&proof)).into(), proof)
    };
    let give_back = |it: usize| {
        let (lease, cause) = (offers[it].lease, FailureCause::Other);
        (prover, GiveBack { lease, terms: None, cause, objection: None }.into(), none())
    };
    for request in [claim(0), deliver(0), claim(1), give_back(2)] {
        applied.push((request.clone(), send(0, request).await.unwrap()));
    }
    let repeat_all = async |applied: &[(_, Receipt)]| {
        for (node, (request, first)) in (0..3).cycle().zip(applied) {
            assert_eq!(send(node, Clone::clone(request)).await.as_ref(), Ok(first));
        }
    };

    authorize(3, None).await;
    repeat_all(&applied).await;
    let BatchId { rollup, sequence: from, epoch } = first_batch();
    let abandon = (operator, Action::from(Abandon { rollup, from, epoch, data: None }), none());
    let second = submit(BatchId { sequence: Sequence(1), ..first_batch() });
    for request in [second, abandon.clone(), claim(2), claim(3), deliver(1), give_back(0)] {
        let answer = send(0, request.clone()).await;
        assert!(answer.is_err_and(|it| it.is(RefusalCode::NotAuthorized)), "{:?}", request.1);
    }

    authorize(4, Some(hot.address())).await;
    applied.push((abandon.clone(), send(0, abandon).await.unwrap()));
    authorize(5, None).await;
    repeat_all(&applied).await;
}

#[tokio::test(start_paused = true)]
async fn a_stranger_s_key_gets_no_receipt_for_what_the_holder_has_done() {
    let stage = Stage::new(3, 1, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let (node, stranger) = (&stage.nodes[0], Key::from_seed(b"stranger"));
    for (nonce, key) in [(2, Some(Key::from_seed(b"hot").address())), (3, None)] {
        let order = Order { nonce, id: None, instruction: Instruction::Authorize(key) };
        node.writes.send(stage.sign(&prover, order)).await.unwrap();
    }
    let (lease, cause) = (leases[0].lease, FailureCause::Other);
    let give_back = GiveBack { lease, terms: None, cause, objection: None };
    for action in [Action::from(give_back), Claim::from(leases[1].lease).into()] {
        node.writes.send(stage.sign(&prover, action.clone())).await.unwrap();
        let copy = SignedRequest::new(&stranger, node.genesis().id(), prover.address(), action);
        assert!(node.writes.send(copy).await.unwrap_err().is(RefusalCode::NotAuthorized));
    }
}

// Known issue: a limit, since an account may revoke any number of keys, and its memory has a bound.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a stranger has the receipt")]
async fn no_stranger_s_key_passes_for_one_of_many_that_were_revoked() {
    let stage = Stage::new(1, 0, |_| {}).await;
    let (node, operator, data) = (&stage.nodes[0], &stage.operator, transactions().bytes().clone());
    for nonce in 2..200u64 {
        let key = Key::from_seed(&nonce.to_be_bytes()).address();
        let order = Order { nonce, id: None, instruction: Instruction::Authorize(Some(key)) };
        node.writes.send(stage.sign(operator, order)).await.unwrap();
    }
    stage.submit(operator, data.clone()).await.unwrap();
    let (stranger, batch) = (Key::from_seed(b"stranger"), stage.submission(first_batch(), &data));
    let copy = SignedRequest::new(&stranger, node.genesis().id(), operator.address(), batch);
    let answer = node.writes.submit_batch(copy, stream::iter([Ok(data)])).await;
    assert!(answer.is_err(), "a stranger has the receipt");
}

/// Known issue: a limit, since any stranger could send these. See `journal/bugs/refused-abandon.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the refused abandon has applied")]
async fn an_abandon_that_was_refused_before_its_hot_key_was_named_cannot_be_sent_again() {
    let (stage, hot) = (Stage::new(1, 0, |_| {}).await, Key::from_seed(b"hot"));
    let (node, operator) = (&stage.nodes[0], &stage.operator);
    let BatchId { rollup, sequence: from, epoch } = first_batch();
    let abandon = Abandon { rollup, from, epoch, data: None };
    let request = SignedRequest::new(&hot, node.genesis().id(), operator.address(), abandon);
    assert!(node.writes.send(request.clone()).await.unwrap_err().is(RefusalCode::NotAuthorized));

    let instruction = Instruction::Authorize(Some(hot.address()));
    let order = stage.sign(operator, Order { nonce: 2, id: None, instruction });
    node.writes.send(order).await.unwrap();
    stage.submit(operator, transactions().bytes().clone()).await.unwrap();
    assert!(node.writes.send(request).await.is_err(), "the refused abandon has applied");
}
