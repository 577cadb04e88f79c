//! What the table's copy of the catalog says is in the history store, for a reader with no key and no store.

use std::io;

use coppice_disk::unknown_format;
use coppice_protocol::Signature;
use coppice_protocol::codec::decode_after;

use super::catalog::{Catalog, FORMAT};
use crate::storage::history::Link;

/// The default is that of a node without a store.
#[derive(Default)]
pub(in crate::storage) struct Outline(Catalog);

impl Outline {
    /// The table's checksums stand in for the signature.
    pub(in crate::storage) fn of(signed: &[u8]) -> io::Result<Outline> {
        let payload = signed.get(size_of::<Signature>()..).unwrap_or_default();
        decode_after(FORMAT, payload).map(Outline).ok_or_else(|| unknown_format("the catalog"))
    }

    pub(in crate::storage) fn bytes(&self) -> u64 {
        self.0.bytes()
    }

    /// Follows the chain back from `link`, for as long as the store has its pages from `start` on.
    pub(in crate::storage) fn follow_back(&self, mut link: Link, start: u64) -> Link {
        for part in self.0.0.iter().rev() {
            let is_within = part.pages.start < link.end() && link.end() < part.last.end();
            if link.end() > start && (is_within || link == part.last) {
                link = part.before;
            }
        }
        link
    }

    /// Whether the store has every artifact that this `page` calls for.
    pub(in crate::storage) fn has_artifacts_of(&self, page: u64) -> bool {
        self.0.0.iter().any(|part| part.pages.contains(&page) && !part.may_have_omissions())
    }
}
