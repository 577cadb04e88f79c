//! The records of the log's files, in raft-log's terms.

use bytes::Bytes;
use coppice_disk::damaged;
use raft_log::codeq::{Decode, Encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::{self, Read, Write};

use super::Synced;
use crate::MAX_MESSAGE_BYTES;
use crate::gate::Incarnations;
use crate::raft::{LogId, Vote};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Records;

impl raft_log::Types for Records {
    type LogId = Field<LogId>;
    type LogPayload = Field<Bytes>;
    type Vote = Field<Vote>;
    type Callback = WhenSynced;
    type UserData = Field<Incarnations>;

    fn log_index(log_id: &Self::LogId) -> u64 {
        log_id.0.index
    }

    fn payload_size(payload: &Self::LogPayload) -> u64 {
        payload.0.len() as u64
    }
}

/// Reports a failure even if the syncing thread dies without calling it.
pub(super) struct WhenSynced(pub(super) Option<Synced>);

impl raft_log::Callback for WhenSynced {
    fn send(mut self, outcome: io::Result<()>) {
        self.0.take().expect("a callback is called once")(outcome);
    }
}

impl Drop for WhenSynced {
    fn drop(&mut self) {
        if let Some(done) = self.0.take() {
            done(Err(io::Error::other("the log could not be written")));
        }
    }
}

/// Part of a record: a length, then postcard.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Field<T>(pub(super) T);

impl<T: Serialize> Encode for Field<T> {
    fn encode<W: Write>(&self, mut writer: W) -> io::Result<usize> {
        let bytes = postcard::to_stdvec(&self.0).map_err(io::Error::other)?;
        let prefix = (bytes.len() as u32).encode(&mut writer)?;
        writer.write_all(&bytes)?;
        Ok(prefix + bytes.len())
    }
}

impl<T: DeserializeOwned> Decode for Field<T> {
    fn decode<R: Read>(mut reader: R) -> io::Result<Self> {
        // The record's checksum comes last, so this length is not yet to be trusted.
        let length = u32::decode(&mut reader)? as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(damaged("a record of the log is impossibly long"));
        }
        let mut bytes = vec![0; length];
        reader.read_exact(&mut bytes)?;
        postcard::from_bytes(&bytes).map(Self).map_err(damaged)
    }
}
