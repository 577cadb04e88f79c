//! The catalog: the root of a tree of digests, whose leaves are the volumes in the order of their pages.
//!
//! Whenever it has [`GROUP`] neighbours of one height, they move to a group, and one description takes
//! their place. So its size grows with the logarithm of history, and no group is ever rewritten.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use coppice_market::Blob;
use coppice_proof::Digest;
use coppice_protocol::codec::{decode, decode_after, encode, encode_after};
use coppice_protocol::{Purpose, Signature};
use serde::{Deserialize, Serialize};

use super::{
    Cold, Fault,
    objects::{Extent, Root},
    summary::{Places, Summary},
};
use crate::machine::disk::Change;
use crate::storage::{
    Stopped, Storage,
    history::{Key, Link},
    lookup::Unknown,
};

const GROUP: usize = 8;
/// The format of a catalog, and of all that it leads to.
pub(super) const FORMAT: &[u8] = &[1];

impl Root {
    fn purpose(self) -> Purpose {
        match self {
            Root::Catalog => Purpose("Coppice catalog v1\n"),
            Root::Former => Purpose("Coppice former parts v1\n"),
        }
    }
}

/// The description of a volume, or of a group.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Part {
    /// It has every page in this range, and every artifact that those call for, unless that was written off.
    pub(super) pages: Range<u64>,
    /// These stand for all of history before the range's start, and before its end.
    pub(super) before: Link,
    pub(super) last: Link,
    /// The length of all its volumes.
    pub(super) bytes: u64,
    /// A volume has 0, and a group one more than its highest member.
    pub(super) height: u8,
    pub(super) object: Blob,
    /// Where the object lists its blocks, or its members.
    pub(super) index: Extent,
    pub(super) summary: Summary,
}

impl Part {
    pub(super) fn may_have_omissions(&self) -> bool {
        self.summary.may_have(Places::of_omissions())
    }

    pub(super) fn overlaps(&self, pages: &Range<u64>) -> bool {
        self.pages.start < pages.end && pages.start < self.pages.end
    }
}

/// Parts in order, of which no two overlap. A group is such a list too, with no page left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Catalog(pub(super) Vec<Arc<Part>>);

impl Catalog {
    /// The last link of the part that ends just before this `page`, if one does.
    pub(super) fn edge_at(&self, page: u64) -> Option<Link> {
        self.0.iter().find(|part| part.pages.end == page).map(|part| part.last)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.0.iter().map(|part| part.bytes).sum()
    }

    /// The stretches of `pages` that no part has.
    pub(super) fn lacking(&self, pages: &Range<u64>) -> Vec<Range<u64>> {
        let (mut lacking, mut start) = (Vec::new(), pages.start);
        for part in self.0.iter().filter(|part| part.overlaps(pages)) {
            lacking.push(start..part.pages.start);
            start = part.pages.end;
        }
        lacking.push(start..pages.end);
        lacking.retain(|stretch| !stretch.is_empty());
        lacking
    }

    pub(super) fn insert(&mut self, part: Part) {
        assert!(!self.0.iter().any(|it| it.overlaps(&part.pages)), "a page is in one volume");
        let place = self.0.partition_point(|it| it.pages.start < part.pages.start);
        self.0.insert(place, Arc::new(part));
    }

    /// The places of [`GROUP`] neighbours of one height, with any lower parts among or before them.
    fn next_group(&self) -> Option<Range<usize>> {
        BTreeSet::from_iter(self.0.iter().map(|part| part.height)).into_iter().find_map(|height| {
            let (mut start, mut count) = (0, 0);
            for (place, part) in self.0.iter().enumerate() {
                if part.height > height {
                    (start, count) = (place + 1, 0);
                } else if place > start && self.0[place - 1].pages.end != part.pages.start {
                    (start, count) = (place, 0);
                }
                count += usize::from(part.height == height);
                if count == GROUP {
                    return Some(start..place + 1);
                }
            }
            None
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    Forwards,
    Backwards,
}

impl Direction {
    pub(super) fn order<T>(self, mut items: Vec<T>) -> Vec<T> {
        if self == Direction::Backwards {
            items.reverse();
        }
        items
    }
}

/// Visits the volumes that are wanted, and opens only the groups that are wanted.
pub(super) struct Walk<'a, F> {
    cold: &'a Cold,
    direction: Direction,
    is_wanted: F,
    /// The next to visit is last.
    ahead: Vec<Arc<Part>>,
}

impl<F: FnMut(&Part) -> bool> Walk<'_, F> {
    pub(super) async fn next(&mut self) -> Result<Option<Arc<Part>>, Fault> {
        while let Some(part) = self.ahead.pop() {
            match ((self.is_wanted)(&part), part.height) {
                (false, _) => {}
                (true, 0) => return Ok(Some(part)),
                (true, _) => {
                    let members = self.cold.members(&part).await?;
                    self.enter(members);
                }
            }
        }
        Ok(None)
    }

    fn enter(&mut self, parts: Catalog) {
        self.ahead.extend(self.direction.order(parts.0).into_iter().rev());
    }
}

impl Cold {
    pub(super) async fn catalog(&self) -> Catalog {
        let mut catalog = self.catalog.subscribe();
        let catalog = catalog.wait_for(Option::is_some).await.expect("the sender is here");
        catalog.clone().expect("it was waited for")
    }

    /// The catalog from which to make the next. It is decoded afresh, so that a bit which has flipped
    /// in memory is not signed.
    pub(super) async fn draft(&self) -> Catalog {
        let (at_hand, signed) = (self.catalog().await, self.signed.lock().clone());
        self.verify(Root::Catalog, &signed).ok().flatten().unwrap_or(at_hand)
    }

    pub(super) fn walk<F>(
        &self,
        catalog: Catalog,
        direction: Direction,
        is_wanted: F,
    ) -> Walk<'_, F>
    where
        F: FnMut(&Part) -> bool,
    {
        let mut walk = Walk { cold: self, direction, is_wanted, ahead: Vec::new() };
        walk.enter(catalog);
        walk
    }

    pub(super) async fn volume_at(&self, page: u64) -> Result<Option<Arc<Part>>, Fault> {
        let is_wanted = move |part: &Part| part.pages.contains(&page);
        self.walk(self.catalog().await, Direction::Forwards, is_wanted).next().await
    }

    pub(super) async fn members(&self, group: &Part) -> Result<Catalog, Fault> {
        if let Some(members) = self.groups.lock().get(&group.object.digest) {
            return Ok(members.clone());
        }
        let bytes = self.blame(group, self.objects.cached(group.object, &group.index).await)?;
        let members: Catalog = decode(&bytes).ok_or(Fault::UnknownFormat)?;
        self.groups.lock().put(group.object.digest, members.clone());
        Ok(members)
    }

    /// Moves parts of `catalog` to new groups, for as long as there are enough.
    pub(super) async fn form_groups(&self, catalog: &mut Catalog) -> Result<(), Fault> {
        while let Some(places) = catalog.next_group() {
            let members = &catalog.0[places.clone()];
            let Some(summary) = Summary::join(members.iter().map(|it| &it.summary)) else { break };
            let (first, last, encoded) =
                (&members[0], &members[members.len() - 1], encode(&members));
            let object = Blob::of(&encoded);
            let group = Part {
                pages: first.pages.start..last.pages.end,
                before: first.before,
                last: last.last,
                bytes: members.iter().map(|it| it.bytes).sum(),
                height: members.iter().fold(0, |height, it| height.max(it.height + 1)),
                object,
                index: Extent { range: 0..object.size, digest: object.digest },
                summary,
            };
            self.objects.put(object, encoded).await?;
            catalog.0.splice(places, [Arc::new(group)]);
        }
        Ok(())
    }

    pub(super) fn sign(&self, root: Root, catalog: &Catalog) -> Bytes {
        let payload = encode_after(FORMAT, catalog);
        let digest = Digest::of(&payload);
        let signature = self.settings.key.sign(root.purpose(), self.settings.network, &digest.0);
        [&signature.0[..], &payload].concat().into()
    }

    /// The catalog in `signed`, if this node signed it for this network.
    pub(super) fn verify(&self, root: Root, signed: &[u8]) -> Result<Option<Catalog>, Fault> {
        let Some((signature, payload)) = signed.split_first_chunk() else { return Ok(None) };
        let digest = Digest::of(payload);
        let signer =
            Signature(*signature).recover(root.purpose(), self.settings.network, &digest.0);
        if signer.ok() != Some(self.settings.key.address()) {
            return Ok(None);
        }
        decode_after(FORMAT, payload).map(Some).ok_or(Fault::UnknownFormat)
    }
}

impl Storage {
    /// Reads the table's copy, and says whether that worked. Without one, the node is as a wiped one.
    pub(super) async fn load_catalog(&self, cold: &Cold) -> bool {
        let read = async {
            let view = self.history.view().await?;
            Ok::<_, Unknown>((view.get(Key::Catalog).await?, view.get(Key::Inventoried).await?))
        };
        let rows = read.await;
        let signed = rows.iter().find_map(|(signed, _)| signed.clone()).unwrap_or_default();
        let catalog = cold.verify(Root::Catalog, &signed).ok().flatten();
        if catalog.is_some() {
            *cold.signed.lock() = signed;
        }
        if !rows.as_ref().is_ok_and(|(_, place)| *place == Some(cold.place())) {
            cold.doubt_inventory();
        }
        cold.catalog.send_replace(Some(catalog.unwrap_or_default()));
        // A damaged table will never give its copy.
        rows.is_ok() || self.history.is_damaged()
    }

    /// Gives a table that has started afresh its copy, since only a change of the catalog would.
    pub(in crate::storage) async fn copy_catalog_to_table(&self) -> Result<(), Stopped> {
        let Some(cold) = &self.cold else { return Ok(()) };
        let view = self.history.view().await?;
        // A false catalog is cleared before this mark is, and adoption then installs the next.
        let is_false = self.history.doubts.lock().has_false_catalog;
        let signed = cold.signed.lock().clone();
        if is_false || signed.is_empty() {
            return Ok(());
        }
        view.change(vec![Change::Put(Key::Catalog.encode(), signed)]).await
    }

    /// Makes `catalog` the current one: in the store, and only then in the table and in memory. So the
    /// store's copy names all that the table has ever given up.
    ///
    /// Whatever else than the current one is in its place is set aside first. Adoption has settled that
    /// an unreadable one may go.
    pub(super) async fn publish(&self, cold: &Cold, mut catalog: Catalog) -> Result<(), Fault> {
        cold.form_groups(&mut catalog).await?;
        let (current, signed) = (cold.signed.lock().clone(), cold.sign(Root::Catalog, &catalog));
        match cold.objects.get_root(Root::Catalog).await {
            Ok(Some(found)) if !found.is_empty() && found != current && found != signed => {
                cold.set_aside(found).await?;
            }
            Ok(_) | Err(Fault::Unreadable(_)) => {}
            Err(fault) => return Err(fault),
        }
        cold.objects.put_root(Root::Catalog, &signed).await?;
        Ok(self.install(cold, catalog, signed).await?)
    }

    pub(super) async fn install(
        &self,
        cold: &Cold,
        catalog: Catalog,
        signed: Bytes,
    ) -> Result<(), Stopped> {
        cold.signed.lock().clone_from(&signed);
        let rows = [Change::Put(Key::Catalog.encode(), signed), cold.inventory_row()];
        self.history.view().await?.change(rows.into()).await?;
        cold.catalog.send_replace(Some(catalog));
        Ok(())
    }
}
