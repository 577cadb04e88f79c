//! The digest by which a page names the one before it.

use coppice_proof::Digest;
use coppice_protocol::history_header::Head;
use serde::{Deserialize, Serialize};

/// Precedes a page's bytes in its digest. It is the postcard form of the word "page".
const DOMAIN: &[u8] = b"\x04page";

/// Stands for all of history up to the end of some page. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link(pub(super) Option<(u64, Digest)>);

impl Link {
    /// The link to the page with this `number`, whose stored bytes are `row`.
    pub(super) fn to(number: u64, row: &[u8]) -> Link {
        Link(Some((number, Digest::of(&[DOMAIN, row].concat()))))
    }

    /// How a client names it.
    pub(crate) fn head(self) -> Option<Head> {
        self.0.map(|(number, digest)| Head::new(number, digest))
    }

    /// The number after that of its page.
    pub(crate) fn end(self) -> u64 {
        self.0.map_or(0, |(number, _)| number.saturating_add(1))
    }
}
