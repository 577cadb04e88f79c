//! The file in which one release leaves its state to the next: a BLAKE3 hash, and then CBOR.
//!
//! CBOR names every field, so the next release reads the state without this release's types.

use std::io;
use std::path::{Path, PathBuf};

use coppice_market::VERSION;
use coppice_proof::Digest;
use coppice_protocol::durable;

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

/// The file that a node would leave if its latest snapshot were the switch, so that the next release
/// can try its migration. Gives nothing before the first snapshot. The node may be running.
pub fn trial_handover(data_dir: &Path) -> io::Result<Option<Vec<u8>>> {
    let Some(state) = coppice_consensus::read_snapshot(&data_dir.join("log"))? else {
        return Ok(None);
    };
    let snapshot = decode_snapshot(&state).map_err(io::Error::other)?;
    Ok(Some(encode(&Handover { uncaptured: snapshot.index + 1, snapshot })))
}
