//! One worker's settings.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use coppice_admission::Limits;
use coppice_backend::Programs;
use serde::{Deserialize, Serialize};

use super::WorkerError;

/// A worker's config file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The certificate and key that name this worker and its coordinator.
    pub credential: PathBuf,
    /// The network's genesis file.
    pub genesis: PathBuf,
    /// Where blobs are kept.
    pub data_dir: PathBuf,
    /// The coordinator's peer port, as `host:port`.
    pub coordinator: String,
    /// Where provers and other workers connect.
    pub listen: SocketAddr,
    /// The `host:port` at which they are told to connect.
    pub advertise: String,
    /// The longest that a drain may take.
    #[serde(default = "default_drain_timeout", with = "humantime_serde")]
    pub drain_timeout: Duration,
    /// Whether to allocate this worker's share of what open batches have yet to store.
    #[serde(default = "default_ballast")]
    pub ballast: bool,
    /// The bounds on the port.
    #[serde(default)]
    pub limits: Limits,
    /// The `host:port` to dial in place of one that a peer advertises.
    #[serde(default)]
    pub routes: BTreeMap<String, String>,
    /// The program for each backend that the network has.
    #[serde(default)]
    pub backends: Programs,
}

fn default_drain_timeout() -> Duration {
    Duration::from_mins(1)
}

fn default_ballast() -> bool {
    true
}

impl Config {
    /// The usual name of the file.
    pub const FILE: &str = "worker.toml";

    /// The text of a new worker's file, in which every setting is explained.
    pub fn template(coordinator: &str, listen: SocketAddr, advertise: &str) -> String {
        include_str!("worker.toml")
            .replace("{coordinator}", coordinator)
            .replace("{listen}", &listen.to_string())
            .replace("{advertise}", advertise)
    }

    /// What the template says in `folder`, for a worker that is reached where it listens.
    pub fn new(folder: &Path, coordinator: &str, listen: SocketAddr) -> Config {
        let text = Config::template(coordinator, listen, &listen.to_string());
        toml::from_str::<Config>(&text).expect("the template is sound").within(folder)
    }

    /// Reads a config file. Relative paths in it are relative to the file.
    pub fn load(path: &Path) -> Result<Config, WorkerError> {
        let unusable = |reason: String| WorkerError::Config { path: path.into(), reason };
        let text = fs::read_to_string(path)
            .map_err(|cause| WorkerError::Unreadable { path: path.into(), cause })?;
        let config: Config = toml::from_str(&text).map_err(|error| unusable(error.to_string()))?;
        Ok(config.within(path.parent().unwrap_or(Path::new(""))))
    }

    fn within(mut self, folder: &Path) -> Config {
        for path in [&mut self.credential, &mut self.genesis, &mut self.data_dir] {
            *path = folder.join(&path);
        }
        self.backends.values_mut().for_each(|program| program.anchor(folder));
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_template_shows_the_true_defaults() {
        let template = Config::template("north:7500", ([0; 4], 7410).into(), "oak:7410");
        let uncommented =
            template.replace("\n# ", "\n## ").replace("\n#\n", "\n").replace("\n#", "\n");
        let [given, spelt_out] =
            [template, uncommented].map(|it| toml::from_str::<Config>(&it).unwrap());
        assert_eq!(Config { routes: BTreeMap::new(), ..spelt_out }, given);
    }
}
