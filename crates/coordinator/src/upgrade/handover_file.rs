//! The file in which one release leaves its state to the next: a BLAKE3 hash, and then CBOR.
//!
//! CBOR names every field, so the next release reads the state without this release's types.

use std::path::{Path, PathBuf};
use std::{fs, io};

use coppice_market::{FIRST_VERSION, VERSION};
use coppice_proof::Digest;
use coppice_protocol::durable;

use super::migration::migrate;
use crate::NodeError;
use crate::layout::LAYOUT;
use crate::log::{decode_snapshot, layout_of};
use crate::replica::Handover;

/// The file for the release that has this `version` of the rules.
fn path(data_dir: &Path, version: u32) -> PathBuf {
    data_dir.join(format!("handover-{version}"))
}

fn encode(handover: &Handover) -> Vec<u8> {
    let mut state = Vec::new();
    ciborium::into_writer(handover, &mut state).expect("our types have a CBOR form");
    [Digest::of(&state).as_bytes(), &state[..]].concat()
}

/// Leaves `handover` to the next release. A crash leaves the whole file, or none.
pub(crate) fn save(data_dir: &Path, handover: &Handover) -> io::Result<()> {
    durable::replace(&path(data_dir, VERSION + 1), &encode(handover))
}

/// The state that the previous release has left, migrated. A file that fails its checksum counts as
/// none: the log still has the switch, so the previous release writes the file again.
pub(crate) fn load(data_dir: &Path) -> Result<Option<Handover>, NodeError> {
    let file = match fs::read(path(data_dir, VERSION)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.map_err(NodeError::DataDirectory)?,
    };
    let state = checked(&file);
    if state.is_none() {
        tracing::error!("the state that the previous release left is damaged; doing without it");
    }
    state.map(decode).transpose()
}

fn checked(file: &[u8]) -> Option<&[u8]> {
    let (hash, state) = file.split_first_chunk()?;
    (Digest::of(state).as_bytes() == hash).then_some(state)
}

fn decode(state: &[u8]) -> Result<Handover, NodeError> {
    migrate(state.to_vec().into()).map_err(NodeError::Migration)
}

/// Deletes what the earlier releases have left, if anything.
pub(crate) fn remove(data_dir: &Path) -> io::Result<()> {
    (FIRST_VERSION + 1..=VERSION).try_for_each(|it| match fs::remove_file(path(data_dir, it)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    })
}

/// Migrates what the previous release's [`trial_handover`] gave, and throws the result away.
pub fn try_migration(file: &[u8]) -> Result<(), NodeError> {
    let state = checked(file).ok_or_else(|| NodeError::Migration("it fails its checksum".into()));
    decode(state?).map(drop)
}

/// The file that a node would leave if its latest snapshot were the switch, so that the next release
/// can try its migration. Gives nothing before this release's first snapshot. The node may be running.
pub fn trial_handover(data_dir: &Path) -> io::Result<Option<Vec<u8>>> {
    let state = coppice_consensus::read_snapshot(&data_dir.join("log"))?;
    let is_earlier = |state: &[u8]| layout_of(state).is_some_and(|layout| layout < LAYOUT);
    let Some(state) = state.filter(|state| !is_earlier(state)) else { return Ok(None) };
    let snapshot = decode_snapshot(&state).map_err(io::Error::other)?;
    Ok(Some(encode(&Handover { uncaptured: snapshot.index + 1, snapshot })))
}

#[cfg(test)]
mod tests {
    use coppice_market::Amount;

    use super::*;

    /// The previous release's program wrote this under load, after a slash, with every feature in use.
    const PREVIOUS_FILE: &[u8] = include_bytes!("migration/previous.handover");

    fn load_from(file: &[u8]) -> Result<Option<Handover>, NodeError> {
        let folder = tempfile::tempdir().unwrap();
        fs::write(path(folder.path(), VERSION), file).unwrap();
        load(folder.path())
    }

    #[test]
    fn the_previous_release_s_state_migrates_with_its_money_and_its_open_work() {
        let advice = "a stored type has changed: add a step to the migration";
        let market = load_from(PREVIOUS_FILE).expect(advice).unwrap().snapshot.market;
        let supply = market.supply();
        assert_eq!(market.membership().latest().version, VERSION);
        assert_eq!(supply.minted, supply.held + supply.escrowed + supply.burnt);
        assert!(supply.escrowed > Amount(0) && market.open_blobs().count() > 1);
        market.assert_consistent();
    }

    /// The previous release wrote this file in the case `bridged` of `cargo xtask upgrade`.
    #[test]
    fn so_does_a_state_with_a_bridge_and_a_span_that_is_owed() {
        let file = include_bytes!("migration/bridged.handover");
        let market = load_from(file).unwrap().unwrap().snapshot.market;
        market.assert_consistent();
        assert!(market.supply().cashed_out > Amount(0) && market.open_blobs().count() > 0);
    }

    #[test]
    fn a_file_that_is_torn_or_damaged_counts_as_none() {
        for place in (0..PREVIOUS_FILE.len()).step_by(997) {
            let mut flipped = PREVIOUS_FILE.to_vec();
            flipped[place] ^= 1 << (place % 8);
            assert!(load_from(&flipped).unwrap().is_none());
            assert!(load_from(&PREVIOUS_FILE[..place]).unwrap().is_none());
        }
    }

    #[test]
    fn a_sound_file_that_does_not_migrate_stops_the_node_and_the_consent() {
        let empty_map = [0xa0];
        let file = [Digest::of(&empty_map).as_bytes(), &empty_map[..]].concat();
        assert!(matches!(load_from(&file), Err(NodeError::Migration(_))));
        assert!(matches!(try_migration(&file), Err(NodeError::Migration(_))));
    }
}
