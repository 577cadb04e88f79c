//! The result of an audit that has passed, from which the next one resumes.

use coppice_market::Era;
use coppice_proof::Digest;
use coppice_protocol::{NetworkId, codec};
use serde::{Deserialize, Serialize};

use crate::books::Books;

/// Raise the number whenever a saved type changes, or the audit gains a check of old entries.
const FORMAT: &[u8] = b"coppice audit 2\n";
/// That of release 0.3, whose networks had neither spans nor a bridge.
const FIRST_FORMAT: &[u8] = b"coppice audit 1\n";

/// The auditor's whole books, so a resumed audit judges each new entry as a full one does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedAudit {
    pub(crate) network: NetworkId,
    pub(crate) books: Books,
    /// The digest of the amendments by which the entries were judged.
    pub(crate) amendments: Digest,
    /// The members by which the slashes were judged.
    pub(crate) eras: Vec<Era>,
    /// Whether a later audit has failed.
    pub(crate) is_disputed: bool,
}

impl SavedAudit {
    /// The network that was audited.
    pub fn network(&self) -> NetworkId {
        self.network
    }

    /// Notes that a later audit has failed. The flaw may lie among the entries that this audit passed, so
    /// whoever resumes from here reads those entries again.
    pub fn dispute(self) -> Self {
        Self { is_disputed: true, ..self }
    }

    /// The contents of a file, which end with their checksum.
    pub fn encode(&self) -> Vec<u8> {
        let body = codec::encode_after(FORMAT, &(self, &self.books.addenda));
        [&body[..], Digest::of(&body).as_bytes()].concat()
    }

    /// Nothing if the file is damaged, or is of another format.
    pub fn decode(file: &[u8]) -> Option<Self> {
        let (body, checksum) = file.split_last_chunk()?;
        if Digest::of(body) != Digest(*checksum) {
            return None;
        }
        let with_addenda = |(mut saved, addenda): (Self, _)| {
            saved.books.addenda = addenda;
            saved
        };
        let saved = codec::decode_after(FORMAT, body).map(with_addenda);
        saved.or_else(|| codec::decode_after(FIRST_FORMAT, body))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_audit_in_the_first_format_opens() {
        let (network, amendments) = (NetworkId(Digest::of(b"network")), Digest::ZERO);
        let (books, eras, is_disputed) = Default::default();
        let saved = SavedAudit { network, books, amendments, eras, is_disputed };
        let body = codec::encode_after(FIRST_FORMAT, &saved);
        let file = [&body[..], Digest::of(&body).as_bytes()].concat();
        assert_eq!(SavedAudit::decode(&file).map(|it| it.network), Some(network));
    }
}
