//! The file in which one release leaves its state to the next: a BLAKE3 hash, and then CBOR.
//!
//! CBOR names every field, so the next release reads the state without this release's types.

use std::path::{Path, PathBuf};
use std::{fs, io};

use coppice_market::VERSION;
use coppice_proof::Digest;
use coppice_protocol::durable;

use super::migration::migrate;
use crate::NodeError;
use crate::log::decode_snapshot;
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
    let tree = ciborium::from_reader(state).map_err(|error| error.to_string());
    tree.and_then(migrate).map_err(NodeError::Migration)
}

/// Deletes what the previous release has left, if anything.
pub(crate) fn remove(data_dir: &Path) -> io::Result<()> {
    match fs::remove_file(path(data_dir, VERSION)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Migrates what the previous release's [`trial_handover`] gave, and throws the result away.
pub fn try_migration(file: &[u8]) -> Result<(), NodeError> {
    let state = checked(file).ok_or_else(|| NodeError::Migration("it fails its checksum".into()));
    decode(state?).map(drop)
}

/// The file that a node would leave if its latest snapshot were the switch, so that the next release
/// can try its migration. Gives nothing before the first snapshot. The node may be running.
pub fn trial_handover(data_dir: &Path) -> io::Result<Option<Vec<u8>>> {
    let Some(state) = coppice_consensus::read_snapshot(&data_dir.join("log"))? else {
        return Ok(None);
    };
    let snapshot = decode_snapshot(&state).map_err(io::Error::other)?;
    Ok(Some(encode(&Handover { uncaptured: snapshot.index + 1, snapshot })))
}
