//! The files of a new cluster, wherever its nodes are to run.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::str::FromStr;

use anyhow::Result;
use coppice_coordinator::Config;
use coppice_protocol::{GenesisFile, Key, Member, keystore, tcp};

use super::{DEFAULT_PORT, GENESIS, Node, PASSWORD, Worker, home};
use crate::live::network::worker_port;

/// Where one coordinator is reached. It is written `host` or `host:port`, and peers then use the
/// port after the clients'.
#[derive(Clone, Debug)]
pub struct Site {
    pub(super) host: String,
    pub(super) rpc_port: u16,
    pub(super) peer_port: u16,
    /// The host and port of each of its workers.
    pub(super) workers: Vec<(String, u16)>,
}

impl Site {
    /// Adds a worker on `host`, or else beside the coordinator. The port follows from the
    /// coordinator's `number` and the worker's, so any workers may share a host.
    pub fn add_worker(&mut self, number: usize, host: Option<String>) {
        let port = worker_port(number, self.workers.len());
        self.workers.push((host.unwrap_or_else(|| self.host.clone()), port));
    }

    fn member(&self, key: &Key) -> Member {
        let Self { host, rpc_port, peer_port, .. } = self;
        let (rpc_url, peer) = (format!("https://{host}:{rpc_port}"), format!("{host}:{peer_port}"));
        Member { address: key.address(), rpc_url, peer }
    }

    /// Paths are relative to the config file, so that the directory can be moved or copied.
    fn config(&self) -> Config {
        let [rpc, peer] = [self.rpc_port, self.peer_port].map(|port| listen(&self.host, port));
        let genesis = Path::new("..").join(GENESIS);
        let mut config = Config::new("data".into(), "key.json".into(), genesis, rpc, peer);
        config.clock_offset_file = Some("clock-offset".into());
        // Local nodes share one disk.
        config.ballast = !rpc.ip().is_loopback();
        config
    }
}

fn listen(host: &str, port: u16) -> SocketAddr {
    tcp::bind_address(&format!("{host}:{port}"))
}

impl FromStr for Site {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (host, port) = match text.rsplit_once(':') {
            Some((host, port)) => (host, port.parse().ok()),
            None => (text, Some(DEFAULT_PORT)),
        };
        let rpc_port = port.filter(|&port| port < u16::MAX).ok_or("give HOST or HOST:PORT")?;
        Ok(Self { host: host.to_owned(), rpc_port, peer_port: rpc_port + 1, workers: Vec::new() })
    }
}

/// Fills `directory` with a founded node for each of `sites`, and their genesis file.
pub(crate) async fn found_at(
    directory: &Path,
    mut genesis: GenesisFile,
    sites: &[Site],
) -> Result<()> {
    let nodes: Vec<_> = sites.iter().map(|site| (site, Key::random())).collect();
    genesis.coordinators = nodes.iter().map(|(site, key)| site.member(key)).collect();
    genesis.validate()?;

    fs::create_dir_all(directory)?;
    fs::write(directory.join(GENESIS), genesis.to_toml())?;
    for (number, (site, key)) in nodes.iter().enumerate() {
        let (home, config) = (home(directory, number), site.config());
        keystore::save(&home.join(&config.key), key, PASSWORD)?;
        Node::new(home.clone(), config).save_config()?;
        coppice_coordinator::found(&Config::load(&home.join(Node::CONFIG))?, key).await?;
        for (number, (host, port)) in site.workers.iter().enumerate() {
            let place = (listen(host, *port), format!("{host}:{port}"));
            Worker::found(&home, number, key, &site.member(key).peer, place)?;
        }
    }
    Ok(())
}
