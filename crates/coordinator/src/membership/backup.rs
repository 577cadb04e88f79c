//! What a rollback reads in a stopped node's log, whichever release wrote it.

use std::io;

use bytes::Bytes;
use coppice_consensus::{Disk, NodeId, Position};
use coppice_market::{Endorsement, Era, Stage, VERSION};
use coppice_proof::Address;
use coppice_protocol::{Anchor, Backup, GenesisFile};
use memchr::memmem;

use crate::layout::LAYOUT;
use crate::log::layout_of;
use crate::peers::node_id;

/// How far the `disk` of `holder` goes, unless it is empty. It is `marked` with a generation's serial.
///
/// A node that joined under an earlier release has no mark, so the last rollback in its data counts too.
pub fn describe_backup(
    disk: &Disk,
    (holder, marked): (Address, u64),
    anchor: &Anchor,
    genesis: &GenesisFile,
) -> io::Result<Option<Backup>> {
    let Some(Position { term, leader: NodeId(leader), index }) = disk.end() else {
        return Ok(None);
    };
    let eras = part_on(disk, anchor)?.membership().eras;
    let serials =
        Vec::from_iter(eras.iter().flat_map(Era::agreements).map(|it| it.proposal.serial));
    let last_skip = serials.windows(2).rfind(|step| step[1] > step[0] + 1);
    let generation = last_skip.map_or(marked, |step| step[1].max(marked));
    let began_earlier = genesis.rules_version(Anchor::of_founders(genesis).present()) < VERSION;
    let has_own_snapshot = disk.snapshot_state().is_some_and(|it| layout_of(it) == Some(LAYOUT));
    let needs_earlier_release = began_earlier && !(has_own_snapshot && disk.is_compacted());
    Ok(Some(Backup { holder, generation, term, leader, index, needs_earlier_release }))
}

/// The last entry of `backup`.
pub(crate) fn end_of(backup: &Backup) -> Position {
    Position { term: backup.term, leader: NodeId(backup.leader), index: backup.index }
}

/// The `anchor` up to the last of its eras that `disk` has, if the `holder` could lead with that disk.
pub fn anchor_of_backup(
    disk: &Disk,
    holder: Address,
    anchor: &Anchor,
) -> io::Result<Option<Anchor>> {
    let part = part_on(disk, anchor)?;
    let can_lead = part.present().includes(holder) && disk.has_voter(node_id(holder))?;
    Ok(can_lead.then_some(part))
}

/// Every release's log and snapshot hold the signatures that end a change as they are, so those are
/// sought, and nothing is decoded.
fn part_on(disk: &Disk, anchor: &Anchor) -> io::Result<Anchor> {
    let contents: Vec<Bytes> =
        disk.commands()?.into_iter().chain(disk.snapshot_state().cloned()).collect();
    let holds = |word: &Endorsement| {
        let finder = memmem::Finder::new(&word.signature);
        contents.iter().any(|bytes| finder.find(bytes).is_some())
    };
    let has_era =
        |era: &&Era| era.endorsements.iter().filter(|it| it.stage == Stage::Joint).all(holds);
    let eras = anchor.membership().eras;
    let last = eras.iter().rfind(has_era).expect("the founders' era has no endorsements");
    Ok(anchor.back_at(last.agreement.proposal.serial).expect("that is one of its eras"))
}
