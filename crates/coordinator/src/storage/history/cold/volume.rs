//! A volume: the table's rows for a range of pages, sorted by key, in blocks that are read one by one.
//!
//! ```text
//! volume:  block... | index
//! block:   a list of (key, value)
//! index:   a list of (first key, last key, the block's place and digest)
//! ```
//!
//! It has pages, pointers, and artifacts with their digests. The digests make mirrors needless.
//! In the place of an artifact that was written off, it has a pending row.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use coppice_market::Blob;
use coppice_proof::{Digest, encode_onto};
use coppice_protocol::codec::{decode, encode};

use super::catalog::{Direction, Part};
use super::objects::{Extent, Objects};
use super::summary::{Places, Summary};
use super::{Cold, Fault};
use crate::machine::disk::Row;
use crate::storage::artifact::Artifact;
use crate::storage::history::{Key, Link, page::Page};

/// About what a store sends in the time that it takes to begin an answer. A longer row has its own block.
const BLOCK_BYTES: usize = 64 << 10;
/// A scan ends with the block that brings it to this much.
const SCAN_BYTES: usize = 1 << 20;

type Block<'a> = Vec<(&'a [u8], &'a [u8])>;
type Index<'a> = Vec<(&'a [u8], &'a [u8], Extent)>;

/// All that goes into one volume.
pub(super) struct Contents {
    pub(super) range: Range<u64>,
    pub(super) before: Link,
    pub(super) last: Link,
    /// Each page's number and row, which the chain has vouched for.
    pub(super) pages: Vec<(u64, Bytes)>,
    /// All that those call for, with their bytes unless they are written off.
    pub(super) artifacts: Vec<(Artifact, Option<Bytes>)>,
}

impl Contents {
    /// The volume's description and its bytes. The same contents always give the same bytes.
    pub(super) fn bind(self) -> (Part, Bytes) {
        let (mut rows, mut places) = (Vec::new(), Vec::new());
        for (number, row) in self.pages {
            let page: Page = decode(&row).expect("it was encoded from a page");
            for (topic, (position, pointer)) in page.pointers(number) {
                places.push(Places::of_topic(topic, position..=position));
                rows.push((Key::Pointer(topic, position).encode(), encode(&pointer)));
            }
            rows.push((Key::Page(number).encode(), row));
        }
        for (artifact, bytes) in self.artifacts {
            let Some(bytes) = bytes else {
                places.push(Places::of_omissions());
                rows.push((Key::Pending(artifact).encode(), Bytes::new()));
                continue;
            };
            places.push(Places::of_artifact(artifact));
            rows.push((Key::Held(artifact).encode(), encode(&Digest::of(&bytes))));
            rows.push((Key::Kept(artifact).encode(), bytes));
        }
        let summary = Summary::from_iter(places);
        let (bytes, index) = lay_out(rows);
        let (object, pages, before, last) = (Blob::of(&bytes), self.range, self.before, self.last);
        (Part { pages, before, last, bytes: object.size, height: 0, object, index, summary }, bytes)
    }

    /// What is in the whole `bytes` of `volume`, if every block passes the check that a reader will make.
    pub(super) fn of(volume: &Part, bytes: &Bytes) -> Option<Self> {
        let cut = |Extent { range, digest }: &Extent| {
            bytes
                .get(range.start as usize..range.end as usize)
                .filter(|it| Digest::of(it) == *digest)
        };
        let (mut pages, mut artifacts, mut link) = (Vec::new(), Vec::new(), volume.before);
        for (_, _, extent) in decode::<Index>(cut(&volume.index)?)? {
            for (key, row) in decode::<Block>(cut(&extent)?)? {
                match decode(key)? {
                    Key::Page(number) => {
                        row.ends_with(&encode(&link)).then_some(())?;
                        link = Link::to(number, row);
                        pages.push((number, bytes.slice_ref(row)));
                    }
                    Key::Kept(artifact) => artifacts.push((artifact, Some(bytes.slice_ref(row)))),
                    Key::Pending(artifact) => artifacts.push((artifact, None)),
                    _ => {}
                }
            }
        }
        let (range, before, last) = (volume.pages.clone(), volume.before, volume.last);
        (link == last).then_some(Self { range, before, last, pages, artifacts })
    }
}

fn lay_out(mut rows: Vec<Row>) -> (Bytes, Extent) {
    fn append(bytes: &mut Vec<u8>, value: &impl serde::Serialize) -> Extent {
        let start = bytes.len();
        *bytes = encode_onto(std::mem::take(bytes), value);
        Extent { range: start as u64..bytes.len() as u64, digest: Digest::of(&bytes[start..]) }
    }
    // With room for its lengths, and for its share of the index.
    let size = |(key, value): &Row| key.len() + value.len() + 4 + value.len() / 128;
    rows.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    let (mut bytes, mut index) = (Vec::with_capacity(rows.iter().map(size).sum()), Vec::new());
    let mut rows = rows.into_iter().peekable();
    while rows.peek().is_some() {
        let (mut block, mut length) = (Vec::new(), 0);
        while let Some(row) = rows.next_if(|row| length == 0 || length + size(row) <= BLOCK_BYTES) {
            length += size(&row);
            block.push((Bytes::from(row.0), row.1));
        }
        let extent = append(&mut bytes, &block);
        index.push((block[0].0.clone(), block[block.len() - 1].0.clone(), extent));
    }
    let index = append(&mut bytes, &index);
    (bytes.into(), index)
}

impl Objects {
    /// The first `limit` rows in `keys` of a `volume`, in this `direction`, or about [`SCAN_BYTES`] of them.
    pub(super) async fn scan(
        self: &Arc<Self>,
        volume: &Part,
        keys: Range<Vec<u8>>,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<Row>, Fault> {
        let keys = keys.start.as_slice()..keys.end.as_slice();
        let index = self.cached(volume.object, &volume.index).await?;
        let mut index: Index = decode(&index).ok_or(Fault::UnknownFormat)?;
        index.retain(|(first, last, _)| *first < keys.end && keys.start <= *last);
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for (_, _, extent) in direction.order(index) {
            let block = self.cached(volume.object, &extent).await?;
            let mut found: Block = decode(&block).ok_or(Fault::UnknownFormat)?;
            found.retain(|(key, _)| keys.contains(key));
            for (key, value) in direction.order(found).into_iter().take(limit - rows.len()) {
                bytes += value.len();
                rows.push((key.to_vec(), block.slice_ref(value)));
            }
            if rows.len() == limit || bytes >= SCAN_BYTES {
                break;
            }
        }
        Ok(rows)
    }

    pub(super) async fn row(
        self: &Arc<Self>,
        volume: &Part,
        key: Key,
    ) -> Result<Option<Bytes>, Fault> {
        let keys = key.encode()..[key.encode(), vec![0]].concat();
        Ok(self.scan(volume, keys, Direction::Forwards, 1).await?.pop().map(|(_, value)| value))
    }
}

impl Cold {
    /// Checks the store's copy of a volume's index, and of the block that `turn` comes to.
    pub(super) async fn sample(&self, volume: &Part, turn: usize) -> Result<(), Fault> {
        let index = self.blame(volume, self.objects.fetch(volume.object, &volume.index).await)?;
        let index: Index = decode(&index).ok_or(Fault::UnknownFormat)?;
        let Some(block) = turn.checked_rem(index.len()) else { return Ok(()) };
        self.blame(volume, self.objects.fetch(volume.object, &index[block].2).await).map(drop)
    }
}
