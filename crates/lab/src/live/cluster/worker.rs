//! One worker process of a coordinator, in a folder within its coordinator's.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use coppice_protocol::Key;
use coppice_protocol::tls::Certificate;
use coppice_worker::server::Config;
use tokio::task::spawn_blocking;

use super::{GENESIS, Supervised, disk};

#[derive(Debug)]
pub(crate) struct Worker {
    directory: PathBuf,
    /// Its paths are relative, so that the directory can be moved.
    pub(super) config: Config,
    pub(crate) process: Supervised,
}

impl Worker {
    /// Writes the files of a worker of the coordinator that has this `home`, `key` and `peer_port`.
    pub(super) fn found(
        home: &Path,
        number: usize,
        key: &Key,
        peer_port: &str,
        (listen, advertise): (SocketAddr, String),
    ) -> Result<()> {
        let genesis = Path::new("../..").join(GENESIS);
        let config = Config { genesis, advertise, ..Config::new(Path::new(""), peer_port, listen) };
        let (directory, name) = (home.join(name(number)), name(number).parse()?);
        fs::create_dir_all(&directory)?;
        let credential = Certificate::for_worker(key, name).to_secret_pem();
        fs::write(directory.join(&config.credential), credential)?;
        // Local workers share one disk.
        Self::new(directory, config).configure(|it| it.ballast = !listen.ip().is_loopback())
    }

    /// The workers that were founded in a coordinator's `home`.
    pub(super) fn open_all(home: &Path) -> Result<Vec<Self>> {
        let open = |directory: PathBuf| {
            let config = toml::from_str(&fs::read_to_string(directory.join(Config::FILE))?)?;
            Ok(Self::new(directory, config))
        };
        (0..).map(|number| home.join(name(number))).take_while(|it| it.exists()).map(open).collect()
    }

    fn new(directory: PathBuf, config: Config) -> Self {
        let process = Supervised::new("worker", &["worker", "run"], directory.join(Config::FILE));
        Self { directory, config, process }
    }

    /// Changes its settings, from its next start.
    pub(super) fn configure(&mut self, change: impl FnOnce(&mut Config)) -> Result<()> {
        change(&mut self.config);
        Ok(fs::write(self.directory.join(Config::FILE), toml::to_string(&self.config)?)?)
    }

    /// Empties the disk of a killed worker.
    pub(crate) async fn wipe(&self) -> Result<()> {
        let data = self.directory.join(&self.config.data_dir);
        let removal = async { spawn_blocking(move || disk::remove(&data)).await };
        Ok(self.process.hold_during(removal).await??)
    }
}

fn name(number: usize) -> String {
    format!("worker-{number}")
}
