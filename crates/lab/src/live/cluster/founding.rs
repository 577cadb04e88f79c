//! The files of a new cluster, wherever its nodes are to run.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::str::FromStr;

use anyhow::Result;
use coppice_coordinator::Config;
use coppice_protocol::{GenesisFile, Key, Member, keystore};

use super::{DEFAULT_PORT, GENESIS, Node, PASSWORD, home};

/// Where one coordinator is reached. It is written `host` or `host:port`, and peers then use the
/// port after the clients'.
#[derive(Clone, Debug)]
pub struct Site {
    pub(super) host: String,
    pub(super) rpc_port: u16,
    pub(super) peer_port: u16,
}

impl Site {
    fn member(&self, key: &Key) -> Member {
        let Self { host, rpc_port, peer_port } = self;
        let (rpc_url, peer) = (format!("https://{host}:{rpc_port}"), format!("{host}:{peer_port}"));
        Member { address: key.address(), rpc_url, peer }
    }

    /// Paths are relative to the config file, so that the directory can be moved or copied.
    fn config(&self) -> Config {
        let loopback = self.host.parse().ok().filter(Ipv4Addr::is_loopback);
        let listen = |port| SocketAddr::from((loopback.unwrap_or(Ipv4Addr::UNSPECIFIED), port));
        let (rpc, peer) = (listen(self.rpc_port), listen(self.peer_port));
        let genesis = Path::new("..").join(GENESIS);
        let mut config = Config::new("data".into(), "key.json".into(), genesis, rpc, peer);
        config.clock_offset_file = Some("clock-offset".into());
        // Local nodes share one disk.
        config.ballast = loopback.is_none();
        config
    }
}

impl FromStr for Site {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (host, port) = match text.rsplit_once(':') {
            Some((host, port)) => (host, port.parse().ok()),
            None => (text, Some(DEFAULT_PORT)),
        };
        let rpc_port = port.filter(|&port| port < u16::MAX).ok_or("give HOST or HOST:PORT")?;
        Ok(Self { host: host.to_owned(), rpc_port, peer_port: rpc_port + 1 })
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
    }
    Ok(())
}
