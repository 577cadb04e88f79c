//! A node that says that it is whole has every page of history and every artifact: in its table, or in
//! an intact object to which its catalog leads.
//!
//! What there must be is learnt by watching all the tables. What a node has is read from its disk and
//! its bucket, and never asked of the node. It is counted whenever the node becomes whole, and then
//! again and again. Only what the node has applied in the last few seconds may still be on its way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use coppice_consensus::LogIndex;
use coppice_proof::Digest;

use crate::history_store::Store;
use crate::host::Host;
use crate::log_watch;
use crate::world::World;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// An artifact counts as missing once two surveys, 2 s apart, have not found it.
const LOOKS_OF_GRACE: usize = 12;
/// The first byte of a row's key, which is frozen: a page, an artifact's bytes, and the catalog.
const PAGE: u8 = 1;
const KEPT: u8 = 5;
const CATALOG: u8 = 10;

type Key = Vec<u8>;

#[derive(Default)]
pub(super) struct HistoryCopies {
    look_at: Duration,
    /// Each row that any node has had, and an entry by which it was due.
    rows: BTreeMap<Key, (Bytes, LogIndex)>,
    /// What each node had applied at its latest looks, of those at which nothing held it back.
    applied: BTreeMap<usize, VecDeque<LogIndex>>,
    whole: BTreeSet<usize>,
    /// The digest of each object that has been seen, by its bytes.
    digests: BTreeMap<Bytes, Digest>,
}

impl HistoryCopies {
    pub(super) fn inspect(&mut self, world: &World) -> Result<()> {
        if !world.plot.has_history_stores() {
            return Ok(());
        }
        let is_time = world.now() >= self.look_at;
        if is_time {
            self.look_at = world.now() + LOOK_INTERVAL;
            self.look(world);
        }
        for host in world.hosts() {
            let status = host.node().map(|node| node.status());
            if !status.is_some_and(|status| status.ready && status.repairing.is_none()) {
                self.whole.remove(&host.number);
            } else if host.is_sound() && (self.whole.insert(host.number) || is_time) {
                self.count(&host)?;
            }
        }
        Ok(())
    }

    fn look(&mut self, world: &World) {
        let applied = |host: &Host| Some(host.node()?.inspect(|_, applied| applied));
        for host in world.hosts() {
            let Some(applied) = applied(&host) else { continue };
            if host.is_sound() {
                let latest = self.applied.entry(host.number).or_default();
                latest.push_front(applied);
                latest.truncate(LOOKS_OF_GRACE + 1);
            }
            // After a restart the table is ahead of the node.
            if host.node().is_some_and(|node| node.status().ready) {
                host.disks.storage.with(|disk| {
                    for (key, row) in
                        disk.rows().iter().filter(|it| [PAGE, KEPT].contains(&it.0[0]))
                    {
                        self.rows.entry(key.clone()).or_insert_with(|| (row.clone(), applied));
                    }
                });
            }
        }
    }

    fn count(&mut self, host: &Host) -> Result<()> {
        let due = self.applied.get(&host.number).and_then(|it| it.get(LOOKS_OF_GRACE)).copied();
        let Some(due) = due else { return Ok(()) };
        if host.store.as_ref().is_some_and(|store| store.has_rot) {
            return Ok(());
        }
        let table = host.disks.storage.with(|disk| disk.rows().clone());
        let stored = match host.store.as_ref().zip(table.get(&vec![CATALOG])) {
            Some((store, catalog)) => self.rows_in(store, catalog),
            None => BTreeMap::new(),
        };
        for (key, (row, _)) in self.rows.iter().filter(|(_, (_, applied))| *applied <= due) {
            let kind = if key[0] == PAGE { "page" } else { "artifact" };
            let has_it = table.get(key) == Some(row) || stored.get(key) == Some(row);
            ensure!(has_it, "node {} is whole, but lacks the {kind} {key:02x?}", host.number);
        }
        if stored.keys().any(|key| key[0] == KEPT && !table.contains_key(key)) {
            log_watch::count("history store: counted an artifact that is only there".into());
        }
        Ok(())
    }

    /// The rows of the volumes to which `catalog` leads. An object is named by its digest, and leads to
    /// those whose digests it has. Only a volume begins with a list of rows that starts with a page.
    fn rows_in(&mut self, store: &Store, catalog: &Bytes) -> BTreeMap<Key, Bytes> {
        let mut intact = BTreeMap::new();
        for (name, bytes) in store.objects() {
            let digest = *self.digests.entry(bytes.clone()).or_insert_with(|| Digest::of(&bytes));
            if name.ends_with(&format!("{digest:x}")) {
                intact.insert(digest.0, bytes);
            }
        }
        let (mut rows, mut ahead) = (BTreeMap::new(), vec![catalog.clone()]);
        while let Some(object) = ahead.pop() {
            let (before, mut rest) = (rows.len(), &object[..]);
            while let Ok((block, after)) = postcard::take_from_bytes::<Vec<(&[u8], &[u8])>>(rest)
                && (rows.len() > before || block.first().is_some_and(|it| is_page(it.0)))
            {
                let block = block.into_iter().filter(|(key, _)| !key.is_empty());
                // The index comes last, and may pass for a block.
                for (key, row) in block {
                    rows.entry(key.to_vec()).or_insert_with(|| object.slice_ref(row));
                }
                rest = after;
            }
            if rows.len() == before {
                ahead.extend(object.windows(32).filter_map(|digest| intact.remove(digest)));
            }
        }
        rows
    }
}

fn is_page(key: &[u8]) -> bool {
    key.len() == 9 && key[0] == PAGE
}
