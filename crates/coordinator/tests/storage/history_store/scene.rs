//! Nodes with history stores, a history of every kind of record, and the answers that it must give.

use std::{fmt::Debug, sync::Arc};

use coppice_coordinator::machine::disk::{HistoryStore, Table};
use coppice_coordinator::storage::{Storage, Unavailable};
use coppice_market::{Blob, Event, OrderRecord};
use coppice_proof::Digest;
use coppice_protocol::{HistoryStoreStatus, Key, NetworkId};
use coppice_testbed::{Bucket, Mood};

use crate::story::{Batch, commit_payments, noise, payment};
use crate::world::{World, address, wait};

/// One round of [`Scene::grow`] makes about one volume.
pub(super) const LOCAL_BYTES: u64 = 128 << 10;
pub(super) const PAYMENTS_PER_ROUND: u64 = 12;

pub(super) struct Scene {
    pub(super) world: World,
    pub(super) buckets: Vec<Arc<Bucket>>,
    /// Each round's batch, and its final proof as it was first assembled.
    pub(super) batches: Vec<(Batch, bytes::Bytes)>,
}

fn order(nonce: u64) -> OrderRecord {
    OrderRecord { account: address(1), nonce, id: None, digest: Digest::ZERO }
}

impl Scene {
    /// So many `nodes`, of which the first few have `stores`, after so many `rounds` of history.
    pub(super) async fn of(nodes: usize, stores: usize, rounds: u64) -> Scene {
        let buckets = (0..nodes).map(|_| Arc::default()).collect();
        let mut scene = Scene { world: World::stopped(nodes), buckets, batches: Vec::new() };
        (0..stores).for_each(|node| scene.give_store(node));
        for node in 0..nodes {
            scene.world.start(node).await;
        }
        scene.grow(rounds).await;
        scene
    }

    /// From the node's next start.
    pub(super) fn give_store(&mut self, node: usize) {
        let (key, network) = (Key::from_seed(&[node as u8]), NetworkId(Digest::ZERO));
        let (objects, place) = (self.buckets[node].clone(), String::new());
        let (bucket, local_bytes) = (node.to_string(), LOCAL_BYTES);
        let store = HistoryStore { objects, place, bucket, local_bytes, key, network };
        self.world.stores.insert(node, store);
    }

    pub(super) fn set_mood(&self, mood: Mood) {
        self.buckets.iter().for_each(|bucket| *bucket.mood.lock() = mood);
    }

    pub(super) fn status(&self, node: usize) -> HistoryStoreStatus {
        self.world.node(node).history_store().unwrap()
    }

    pub(super) async fn table_bytes(&self, node: usize) -> u64 {
        self.world.disks[node].size().await.unwrap()
    }

    /// Each round adds payments, an order, a final batch and a slash for a forgery.
    pub(super) async fn grow(&mut self, rounds: u64) {
        let (world, first) = (&mut self.world, self.batches.len() as u64);
        for round in first..first + rounds {
            let (batch, nodes) = (Batch::prove(round), world.running());
            commit_payments(world, round * PAYMENTS_PER_ROUND..(round + 1) * PAYMENTS_PER_ROUND);
            batch.vet(world, &nodes).await;
            let slash = batch.forgery(world.vet(&nodes, &noise(round, 500)).await);
            world.commit(vec![Event::Order(order(round)), Event::Slashed(Box::new(slash))]);
            world.commit(batch.finality());
            batch.check_on(world, nodes[0]).await;
            let proof = world.node(nodes[0]).final_proof(batch.id).await.unwrap().unwrap();
            self.batches.push((batch, proof));
            wait(2).await;
        }
    }

    /// Asks a node about everything, and counts what it cannot tell. No answer may be wrong.
    pub(super) async fn refusals(&self, node: usize) -> usize {
        let (node, mut refusals) = (self.world.node(node), 0);
        for round in 0..self.batches.len() as u64 {
            refusals += self.refusals_on(&node, round).await;
        }
        refusals
    }

    pub(super) async fn refusals_on(&self, node: &Storage, round: u64) -> usize {
        #[track_caller]
        fn refused<T: PartialEq + Debug>(answer: Result<T, Unavailable>, truth: T) -> usize {
            answer.map(|answer| assert_eq!(answer, truth)).is_err().into()
        }
        let ((batch, proof), rounds) = (&self.batches[round as usize], self.batches.len() as u64);
        let (from, end) = (round * PAYMENTS_PER_ROUND + 1, rounds * PAYMENTS_PER_ROUND);
        let (forgery, is_own) = (noise(round, 500), |serial: &u64| serial % 3 == 1);
        let (slash, account) = (batch.forgery(Blob::of(&forgery)), Some(address(1)));
        let events = node.rollup_events(batch.id.rollup, round, 3).await;
        let cursors = events.map(|events| Vec::from_iter(events.iter().map(|it| it.cursor)));
        let own = (from..end).filter(is_own).take(9).map(payment).collect();
        let earlier = (0..from).rev().filter(is_own).take(9).map(payment).collect();
        refused(node.ledger(from, None, 20).await, (from..end).take(20).map(payment).collect())
            + refused(node.ledger(from, account, 9).await, own)
            + refused(node.recent_entries(account, from, 9).await, earlier)
            + refused(cursors, (round..rounds).take(3).collect())
            + refused(node.order(address(1), round).await, Some(order(round)))
            + refused(node.order(address(2), round).await, None)
            + refused(node.slash(slash.lease).await.map(|it| it.map(|it| it.slash)), Some(slash))
            + refused(node.forged_proof(Blob::of(&forgery)).await, forgery)
            + refused(node.batch(batch.id).await.map(|it| it.is_some()), true)
            + refused(node.final_proof(batch.id).await, Some(proof.clone()))
    }
}
