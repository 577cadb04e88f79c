//! A node's readiness and metrics, with what only the real machine can add.

use std::path::PathBuf;
use std::sync::Arc;

use coppice_telemetry::{Monitored, Scrape};
use nix::sys::statvfs::statvfs;

use crate::Node;

pub(super) struct Probes {
    pub(super) node: Arc<Node>,
    pub(super) data_dir: PathBuf,
}

impl Monitored for Probes {
    fn readiness(&self) -> Result<(), String> {
        self.node.readiness()
    }

    fn measure(&self, scrape: &mut Scrape) {
        self.node.measure(scrape);
        if let Ok(disk) = statvfs(&self.data_dir) {
            let bytes = |blocks| blocks as f64 * disk.fragment_size() as f64;
            let (size, free) = (bytes(disk.blocks()), bytes(disk.blocks_available()));
            scrape.gauge("coppice_disk_size_bytes", "The data directory's file system", size);
            scrape.gauge("coppice_disk_free_bytes", "What is left of it", free);
        }
    }
}
