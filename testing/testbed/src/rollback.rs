//! A rollback on simulated machines: what the command and a node's start do with real files.

use std::sync::Arc;

use coppice_consensus::SimulatedDisk;
use coppice_coordinator::machine::AnchorStore;
use coppice_coordinator::{anchor_of_backup, describe_backup};
use coppice_proof::Address;
use coppice_protocol::{Backup, Generation, GenesisFile, Key};

/// A stopped machine that takes part in a rollback.
pub struct Signatory {
    /// Its coordinator's.
    pub key: Key,
    /// Its label is the serial of its generation.
    pub log: SimulatedDisk,
    /// What is beside its data.
    pub anchors: Arc<dyn AnchorStore>,
}

/// The file once it has been passed round, if the newest data is a member's and a majority has signed.
pub fn sign_rollback(
    genesis: &GenesisFile,
    machines: &[Signatory],
    unix_seconds: u64,
) -> Option<Generation> {
    let backups = machines.iter().filter_map(|it| {
        let disk = it.log.inspect();
        let backup = describe(genesis, it.key.address(), &*it.anchors, &it.log)?;
        let anchor = anchor_of_backup(&disk, backup.holder, &it.anchors.saved());
        Some((backup, anchor.expect("a copy can be read")?))
    });
    let (backup, anchor) =
        backups.reduce(|best, next| if next.0.is_newer_than(&best.0) { next } else { best })?;
    let used = machines.iter().flat_map(|it| {
        [it.anchors.saved().latest().serial, it.anchors.generation().map_or(0, |it| it.serial())]
    });
    let mut generation = Generation::new(backup, anchor, used.max()?, unix_seconds);
    let members = generation.members().addresses();
    let signers = machines.iter().filter(|it| members.contains(&it.key.address()));
    signers.for_each(|it| generation.sign(&it.key));
    generation.is_agreed().then_some(generation)
}

/// How a disk comes into its node's generation. Either way the watermark is erased.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entrance {
    /// It goes on as an old disk.
    Kept,
    /// The node goes on with empty disks.
    SetAside,
}

/// What a start must do first, unless `log` is of the node's generation. The log that the node goes on
/// with is in its place afterwards.
pub fn enter_generation(
    genesis: &GenesisFile,
    own: Address,
    anchors: &dyn AnchorStore,
    log: &mut SimulatedDisk,
) -> Option<Entrance> {
    let generation = anchors.generation().filter(|it| it.serial() != log.label())?;
    let backup = describe(genesis, own, anchors, log);
    let is_kept = backup.is_none_or(|it| generation.keeps(&it));
    if !is_kept {
        *log = SimulatedDisk::default();
    }
    log.set_label(generation.serial());
    Some(if is_kept { Entrance::Kept } else { Entrance::SetAside })
}

fn describe(
    genesis: &GenesisFile,
    own: Address,
    anchors: &dyn AnchorStore,
    log: &SimulatedDisk,
) -> Option<Backup> {
    describe_backup(&log.inspect(), (own, log.label()), &anchors.saved(), genesis)
        .expect("a copy can be read")
}
