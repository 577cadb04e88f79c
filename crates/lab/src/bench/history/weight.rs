//! How many bytes a node's history takes.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use anyhow::Result;
use coppice_coordinator::machine::Disk;

use crate::live::cluster::Cluster;

const ROWS_PER_SCAN: usize = 256;

/// The bytes in the first node's rows, and in the files that hold them. It is stopped meanwhile.
pub(super) async fn weigh(cluster: &Cluster, program: &Path) -> Result<(u64, u64)> {
    let node = &cluster.nodes()[0];
    node.process.kill().await;
    let stored = blocks(&node.data_dir().join("history/keyspaces"))?;
    let rows = rows(Disk::open(node.data_dir())?).await?;
    node.process.revive(program).await?;
    Ok((rows, stored))
}

async fn rows(disk: Disk) -> io::Result<u64> {
    let (mut keys, mut bytes) = (Vec::new()..vec![u8::MAX], 0);
    while let rows = disk.table.scan(keys.clone(), ROWS_PER_SCAN).await?
        && let Some((last, _)) = rows.last()
    {
        keys.start = [last.as_slice(), &[0]].concat();
        bytes += rows.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum::<u64>();
    }
    Ok(bytes)
}

fn blocks(path: &Path) -> io::Result<u64> {
    if path.is_dir() {
        fs::read_dir(path)?.map(|entry| blocks(&entry?.path())).sum()
    } else {
        Ok(path.metadata()?.blocks() * 512)
    }
}
