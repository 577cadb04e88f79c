//! A batch is proved by a forger and then by honest provers, all of whom try the rogue first.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::*;
use coppice_proof::{Digest, State};
use coppice_protocol::{Action, Key, LedgerQuery, ProofUpload, SignedRequest};
use coppice_testbed::FUNDS;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::{Rogue, Seat};
use crate::stage::{Stage, first_batch, proof_for, transactions};

pub(super) const DEPTH: u8 = 2;
const JOBS: usize = 7;
const PROVERS: usize = 24;
const PROVING: Duration = Duration::from_secs(2);
/// As long as the SDK waits before it sends to another coordinator as well.
const HEDGE: Duration = Duration::from_millis(500);

struct Court<R> {
    stage: Stage,
    seat: Arc<Seat>,
    rogue: Arc<R>,
    /// The number of a sound node.
    sound: usize,
}

pub(super) async fn trial<R: Rogue + 'static>() {
    for (size, leads) in [(3, true), (3, false), (5, true), (5, false)] {
        let stage = Stage::new(size, DEPTH, |_| {}).await;
        let (leader, follower) = (stage.leader(), stage.follower());
        let (number, sound) = if leads { (leader, follower) } else { (follower, leader) };
        let seat = Arc::new(Seat {
            node: stage.nodes[number].clone(),
            key: Key::from_seed(&[number as u8]),
            boot: BootId(number as u64),
            overheard: Default::default(),
        });
        let rogue = Arc::new(R::new(seat.clone()));
        stage.tamper(number, rogue.clone());
        let court = Court { stage, seat, rogue, sound };
        let meddle = async {
            loop {
                court.rogue.meddle().await;
                sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::select! {
            biased;
            () = court.sit() => assert_eq!(court.stage.leader(), leader),
            () = meddle => {}
        }
        join_all(court.stage.nodes.iter().map(|node| node.stop())).await;
    }
}

impl<R: Rogue> Court<R> {
    async fn sit(&self) {
        let (stage, node) = (&self.stage, &self.stage.nodes[self.sound]);
        let (began, opening) = (Instant::now(), node.reads.market().await.unwrap());
        let forger = stage.hire("forger", 1).await;
        let payment = Instruction::Transfer { to: forger.address(), amount: Amount(5) };
        self.send(&stage.operator, Order { nonce: 2, id: None, instruction: payment }).await;
        stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();

        let offer = stage.assignments(&forger).await.remove(0);
        let systems = node.genesis().systems().names().collect();
        self.send(&forger, Announcement::new(2, 0, systems)).await;
        let outcome = self.work(&forger, &offer, "trust me".into()).await;
        assert!(matches!(outcome, Some(LeaseOutcome::Forged { .. })), "{outcome:?}");

        let names: Vec<_> = (0..PROVERS).map(|number| format!("prover {number}")).collect();
        let proving = join_all(names.iter().map(|name| self.prove_until_final(name)));
        let leases: usize = timeout(60 * PROVING, proving).await.unwrap().into_iter().sum();
        assert!(leases <= 3 * JOBS, "{leases} leases were spent on {JOBS} jobs");

        // Long enough for the digests of whole states to have been compared.
        sleep(Duration::from_secs(6)).await;
        let closing = node.reads.market().await.unwrap();
        for passed in [closing.time - opening.time, closing.lease_time - opening.lease_time] {
            assert!(began.elapsed().abs_diff(passed.into()) < HEDGE, "{passed} have passed");
        }
        assert!(stage.nodes.iter().all(|node| node.status().ready));
        self.check_proof().await;
        self.check_ledger(opening.supply.next_serial, offer.lease).await;
    }

    fn sign(&self, key: &Key, action: impl Into<Action>) -> SignedRequest {
        let request = self.stage.sign(key, action);
        self.seat.overheard.lock().push(request.clone());
        request
    }

    async fn send(&self, key: &Key, action: impl Into<Action>) -> Receipt {
        self.seat.node.writes.send(self.sign(key, action)).await.unwrap()
    }

    /// Says how the lease ended, unless another prover had won by then.
    async fn work(&self, prover: &Key, offer: &Assignment, proof: Bytes) -> Option<LeaseOutcome> {
        self.send(prover, Claim::from(offer)).await;
        let request = self.sign(prover, Claim::from(offer).deliver(Blob::of(&proof)));
        sleep(PROVING).await;
        let node = if self.rogue.takes_proofs() {
            &self.seat.node
        } else {
            sleep(HEDGE).await;
            &self.stage.nodes[self.sound]
        };
        match node.writes.deliver(ProofUpload { request, proof }).await {
            Ok(Receipt::Delivered(outcome)) => Some(outcome),
            Err(error) if error.is(RefusalCode::LeaseEnded) => None,
            other => panic!("{other:?}"),
        }
    }

    /// Says how many leases it took.
    async fn prove_until_final(&self, name: &str) -> usize {
        let (prover, node) = (self.stage.hire(name, 1).await, &self.stage.nodes[self.sound]);
        let mut leases = 0;
        while node.reads.batch(first_batch()).await.unwrap().record.finality.is_none() {
            for offer in self.stage.assignments(&prover).await {
                self.work(&prover, &offer, proof_for(&offer)).await;
                leases += 1;
            }
            sleep(HEDGE).await;
        }
        leases
    }

    async fn check_proof(&self) {
        let (node, batch) = (&self.stage.nodes[self.sound], first_batch());
        let profile = node.reads.rollup(batch.rollup).await.unwrap().registration.profile;
        let (systems, proof) =
            (node.genesis().systems(), node.reads.final_proof(batch).await.unwrap());
        let system = systems.get(profile.system).unwrap();
        system
            .check_final(
                &profile,
                profile.depth.tree(),
                batch,
                State(Digest::ZERO),
                &transactions(),
                &proof,
            )
            .unwrap();
    }

    /// Money has moved as the clients ordered and earned, and in no other way.
    async fn check_ledger(&self, from: u64, forged: LeaseId) {
        let query = LedgerQuery { from, ..LedgerQuery::default() };
        let entries = self.stage.nodes[self.sound].reads.ledger(query).await.unwrap().entries;
        let (mut jobs, mut others) = (BTreeSet::new(), Vec::new());
        for entry in entries {
            assert_ne!(entry.to.account(), Some(self.seat.key.address()));
            match entry.reason {
                Reason::Faucet | Reason::Stake => assert_eq!(entry.amount, FUNDS),
                Reason::Reward(lease) => assert!(lease != forged && jobs.insert(lease.job)),
                Reason::Refund => {}
                other => others.push(other),
            }
        }
        assert_eq!(jobs.len(), JOBS);
        let [payment, batch] = [
            [Reason::Transfer, Reason::OrderFee],
            [Reason::Fee, Reason::HandlingFee(forged.job.batch)],
        ];
        assert_eq!(others, [&payment[..], &batch, &[Reason::Slash(forged)]].concat());
    }
}
