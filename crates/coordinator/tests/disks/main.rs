//! Real coordinators, whose real files are torn by power cuts, fail to sync, or are damaged.

#![cfg(test)]

mod damage;
mod failed_syncs;
mod mains;
mod page_cache;
mod power_cuts;
#[expect(dead_code, reason = "the cluster's tests use the rest")]
#[path = "../cluster/world.rs"]
mod world;

use std::fs;
use std::path::{Path, PathBuf};

use coppice_client::Client;
use coppice_market::Entry;
use coppice_protocol::LedgerQuery;

/// Every file under `directory`, in order.
fn files_in(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let files = paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] });
    let mut files = Vec::from_iter(files);
    files.sort();
    files
}

async fn ledger(node: &Client) -> Vec<Entry> {
    let mut entries = Vec::new();
    loop {
        let query = LedgerQuery { from: entries.len() as u64, ..LedgerQuery::default() };
        match node.ledger(query).await.unwrap().entries {
            page if page.is_empty() => return entries,
            page => entries.extend(page),
        }
    }
}
