//! Final proofs of which one copy is left, or none.

use bytes::Bytes;
use coppice_coordinator::storage::Unavailable;
use coppice_market::{Blob, Event};
use coppice_proof::{
    BatchId, Cancelled, CheckError, Digest, LeafInput, Manifest, Profile, Proof, ProofId,
    ProofSystem, ProveError, StandIn, State, SystemName, Systems, Task, Transactions, Tree,
};

use crate::story::{Batch, noise};
use crate::world::{Conduct, RETENTION, World, address, wait};

/// Like a backend that prunes, it has seals that no digest of a whole proof can check.
#[derive(Debug)]
struct Pruning;

impl ProofSystem for Pruning {
    fn name(&self) -> SystemName {
        StandIn::default().name()
    }

    fn identity(&self) -> Digest {
        Digest::ZERO
    }

    fn seal_bytes(&self) -> u32 {
        100
    }

    fn is_remote(&self) -> bool {
        true
    }

    fn validate(&self, _: &Profile) -> Result<(), CheckError> {
        unreachable!("storage asks a backend nothing")
    }

    fn describe(
        &self,
        _: &Profile,
        _: Tree,
        _: State,
        _: &Transactions,
    ) -> Result<Manifest, CheckError> {
        unreachable!("storage asks a backend nothing")
    }

    fn prove_leaf(&self, _: &Task, _: &LeafInput, _: Cancelled<'_>) -> Result<Bytes, ProveError> {
        unreachable!("storage asks a backend nothing")
    }

    fn merge(&self, _: &Task, _: &[Proof; 2], _: Cancelled<'_>) -> Result<Bytes, ProveError> {
        unreachable!("storage asks a backend nothing")
    }

    fn check(&self, _: &Task, _: &[u8]) -> Result<ProofId, CheckError> {
        unreachable!("storage asks a backend nothing")
    }

    fn check_final(
        &self,
        _: &Profile,
        _: Tree,
        _: BatchId,
        _: State,
        _: &Transactions,
        _: &[u8],
    ) -> Result<State, CheckError> {
        unreachable!("storage asks a backend nothing")
    }
}

/// Of three nodes, only the first has the final proof that is given. History names it, or is of release 0.2.
async fn with_one_pruned_copy(is_named: bool) -> (World, BatchId, Bytes) {
    let (mut world, batch) = (World::stopped(3), Batch::prove(0));
    world.systems = Systems::default().with(Pruning);
    for node in 0..3 {
        world.start(node).await;
    }
    let proof = Bytes::from_iter(batch.proofs.iter().flat_map(|it| it.2[..100].to_vec()));
    batch.vet(&world, &[0, 1, 2]).await;
    let mut events = batch.finality();
    let Event::Proved(proved) = &mut events[0] else { unreachable!("it comes first") };
    proved.final_proof = is_named.then(|| Blob::of(&proof));
    world.commit(events);
    wait(2 * RETENTION).await;
    world.set_conduct(&[0], Conduct::Unreachable);
    world.cut_power(2).await;
    world.wipe(1).await;
    world.wipe(2).await;
    (world, batch.id, proof)
}

#[tokio::test(start_paused = true)]
async fn a_sole_copy_of_a_pruned_proof_is_checked_by_its_name_in_history() {
    let (world, batch, proof) = with_one_pruned_copy(true).await;
    world.set_conduct(&[0], Conduct::GarblesFinalProofs);
    world.set_conduct(&[2], Conduct::Unreachable);
    wait(120).await;
    assert!(world.node(1).final_proof(batch).await.is_err(), "the liar was believed");

    world.set_conduct(&[0], Conduct::Answers);
    world.until_whole(1).await;
    assert_eq!(world.node(1).final_proof(batch).await, Ok(Some(proof)));
}

#[tokio::test(start_paused = true)]
async fn a_sole_copy_that_history_does_not_name_is_taken_once_all_others_deny_having_one() {
    let (world, batch, proof) = with_one_pruned_copy(false).await;
    world.set_conduct(&[0], Conduct::Answers);
    world.set_conduct(&[1, 2], Conduct::Unreachable);
    wait(120).await;
    assert!(world.node(1).final_proof(batch).await.is_err(), "a silent member may know better");

    world.set_conduct(&[1, 2], Conduct::Answers);
    for node in 1..3 {
        world.until_whole(node).await;
        assert_eq!(world.node(node).final_proof(batch).await, Ok(Some(proof.clone())));
    }
}

/// A batch is final, and its first leaf's proof is nowhere.
pub(crate) async fn lose_a_leaf(world: &mut World, batch: &Batch) {
    let nodes = world.running();
    world.vet(&nodes, batch.transactions.bytes()).await;
    for (_, _, proof) in &batch.proofs[1..] {
        world.vet(&nodes, proof).await;
    }
    world.commit(batch.finality());
}

#[tokio::test(start_paused = true)]
async fn what_nobody_has_is_written_off_for_good_until_its_last_part_turns_up() {
    let (mut world, batch, forged) = (World::of(3).await, Batch::prove(0), noise(0, 5000));
    lose_a_leaf(&mut world, &batch).await;
    world.commit(vec![Event::Slashed(Box::new(batch.forgery(Blob::of(&forged))))]);
    wait(60).await;
    world.wipe(2).await;
    world.until_whole(2).await;
    // A restart needs no new census.
    world.set_conduct(&[2], Conduct::Unreachable);
    world.cut_power(0).await;
    world.start(0).await;
    world.install_snapshot(0);
    wait(10 * RETENTION).await;
    for node in (0..3).map(|node| world.node(node)) {
        assert!(node.gather_all(&[], &[]).await);
        let lost = node.lost().unwrap();
        assert!(
            lost.contains("the final proof of kestrel/0") && lost.contains("forgery"),
            "{lost}"
        );
        assert!(matches!(node.final_proof(batch.id).await, Err(Unavailable::Lost(_))));
    }

    world.set_conduct(&[2], Conduct::Answers);
    world.vet(&[2], &batch.proofs[0].2).await;
    world.vet(&[2], &forged).await;
    wait(RETENTION + 60).await;
    for node in 0..3 {
        assert_eq!((world.node(node).lost(), world.blob_bytes(node)), (None, 0));
        batch.check_on(&world, node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_written_off_while_a_member_is_silent_or_cannot_read() {
    for fault in ["silent", "frozen", "blobs", "rows"] {
        let (mut world, batch) = (World::of(3).await, Batch::prove(0));
        world.vet(&[2], &batch.proofs[0].2).await;
        // The restart empties the cache.
        world.restart(2).await;
        wait(1).await;
        match fault {
            "silent" => world.set_conduct(&[2], Conduct::Unreachable),
            "frozen" => world.set_conduct(&[2], Conduct::Frozen),
            "blobs" => world.disks[2].with(|disk| disk.fails_to_read = true),
            _ => world.disks[2].with(|disk| disk.fails_to_read_rows = true),
        }
        // If only rows fail, nobody has the part, but that member may have the whole.
        let lost = if fault == "rows" { Batch::prove(1) } else { batch };
        lose_a_leaf(&mut world, &lost).await;
        wait(300).await;
        assert_eq!(world.node(0).lost(), None, "{fault}");
        assert!(!world.node(0).health().is_whole(), "{fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_member_that_is_to_be_removed_holds_up_no_write_off() {
    let (mut world, batch) = (World::of(3).await, Batch::prove(0));
    world.cut_power(2).await;
    lose_a_leaf(&mut world, &batch).await;
    wait(120).await;
    assert!(!world.node(0).gather_all(&[], &[]).await);

    world.node(0).note_dead_leavers([address(2)].into());
    world.until_whole(0).await;
    assert!(world.node(0).gather_all(&[], &[]).await);
}
