//! One coordinator of a local cluster, with its workers.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Deref;
use std::path::{Path, PathBuf};

use anyhow::Result;
use coppice_backend::Programs;
use coppice_coordinator::Config;
use parking_lot::Mutex;

use super::{GENESIS, PortBlock, Server};

/// A coordinator. It dereferences to its own process.
#[derive(Debug)]
pub(crate) struct Node {
    server: Server,
    pub(super) config: Config,
    /// Each with the address at which it listens.
    pub(super) workers: Vec<(SocketAddr, Server)>,
    worker_ports: Option<PortBlock>,
    clock_offset_ms: Mutex<i64>,
}

impl Deref for Node {
    type Target = Server;

    fn deref(&self) -> &Server {
        &self.server
    }
}

impl Node {
    pub(super) const CONFIG: &str = "node.toml";

    pub(super) fn new(directory: PathBuf, config: Config) -> Self {
        let arguments = vec!["node".into(), "--config".into(), directory.join(Self::CONFIG).into()];
        let server = Server::new(directory, config.data_dir.clone(), arguments);
        Self { server, config, workers: Vec::new(), worker_ports: None, clock_offset_ms: 0.into() }
    }

    /// The credential of a worker of the node in `home`.
    pub(super) fn credential(home: &Path, worker: usize) -> PathBuf {
        home.join(format!("worker-{worker}.pem"))
    }

    /// Sets up the first `count` workers that founding has made credentials for.
    pub(super) fn add_workers(&mut self, count: usize) -> Result<()> {
        let first_port = self.worker_ports.insert(PortBlock::reserve(count)?).first();
        for number in 0..count {
            let directory = self.directory.join(format!("worker-{number}"));
            fs::create_dir_all(&directory)?;
            let listen = SocketAddr::from((Ipv4Addr::LOCALHOST, first_port + number as u16));
            let data_dir = directory.join("data");
            let mut arguments = vec!["worker".into(), format!("--listen={listen}").into()];
            for (flag, path) in [
                ("--genesis", self.directory.with_file_name(GENESIS)),
                ("--credential", Self::credential(&self.directory, number)),
                ("--data-dir", data_dir.clone()),
            ] {
                arguments.extend([flag.into(), path.into()]);
            }
            self.workers.push((listen, Server::new(directory, data_dir, arguments)));
        }
        Ok(())
    }

    /// Its workers' processes.
    pub(crate) fn workers(&self) -> impl Iterator<Item = &Server> {
        self.workers.iter().map(|(_, worker)| worker)
    }

    /// Its own process, and its workers'.
    pub(crate) fn servers(&self) -> impl Iterator<Item = &Server> {
        [&self.server].into_iter().chain(self.workers())
    }

    /// Paths are written as they were before loading, so that the directory can be moved.
    pub(super) fn save_config(&self) -> Result<()> {
        let mut config = self.config.clone();
        let required = [&mut config.data_dir, &mut config.key, &mut config.genesis];
        for path in required.into_iter().chain(&mut config.clock_offset_file) {
            *path = path.strip_prefix(&self.directory).unwrap_or(path).to_owned();
        }
        Ok(fs::write(self.directory.join(Self::CONFIG), config.to_toml())?)
    }

    /// The file's own paths are left relative, so that the directory can still be moved.
    pub(super) fn check_with(&mut self, backends: Programs) -> Result<()> {
        let path = self.directory.join(Self::CONFIG);
        let written: Config = toml::from_str(&fs::read_to_string(&path)?)?;
        self.config.backends = backends.clone();
        for (_, worker) in &mut self.workers {
            let flags =
                backends.iter().map(|(name, program)| format!("--backend={name}={program}"));
            worker.arguments.extend(flags.map(Into::into));
        }
        Ok(fs::write(path, Config { backends, ..written }.to_toml())?)
    }

    /// Where it listens for clients.
    pub(crate) fn address(&self) -> SocketAddr {
        self.config.listen
    }

    /// Moves its wall clock, on top of any earlier move.
    pub(crate) fn skew(&self, milliseconds: i64) -> Result<()> {
        let mut offset = self.clock_offset_ms.lock();
        *offset += milliseconds;
        let file = self.config.clock_offset_file.as_ref().expect("founding names the file");
        // The node may read at any moment, and must not find half a number.
        let draft = file.with_extension("draft");
        fs::write(&draft, offset.to_string())?;
        Ok(fs::rename(draft, file)?)
    }
}
