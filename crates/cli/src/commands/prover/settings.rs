//! A prover's settings: flags over variables over the file that `coppice prover init` wrote.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use coppice_backend::{Backend, Programs, Purpose};
use coppice_market::{Amount, Conditions};
use coppice_proof::{Address, MachineName, RollupName, StandIn, SystemName, Systems};
use coppice_protocol::{Catalog, NetworkId};
use serde::{Deserialize, Serialize};

use super::gpus::{self, Gpu};
use crate::failure::{Failure, Outcome};
use crate::files;
use crate::options::{BackendOptions, KeystoreOptions};
use crate::shell;

/// What `prover.toml` holds. The template beside this file explains each key.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Settings {
    pub(super) keystore: Option<PathBuf>,
    pub(super) owner: Option<Address>,
    pub(super) rpc_url: Vec<String>,
    pub(super) network: Option<NetworkId>,
    pub(super) machine: Option<MachineName>,
    pub(super) slots: Option<u32>,
    pub(super) stake: Option<Amount>,
    pub(super) max_at_risk: Option<Amount>,
    pub(super) min_price: Option<Amount>,
    pub(super) refuse: Vec<RollupName>,
    pub(super) metrics_listen: Option<SocketAddr>,
    pub(super) stand_in: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(super) gpus: bool,
    /// See [`Settings::find_gpus`].
    #[serde(skip)]
    pub(super) found_gpus: BTreeMap<SystemName, Vec<Gpu>>,
    pub(super) backends: Programs,
    pub(super) paces: BTreeMap<SystemName, f64>,
}

#[derive(clap::Args)]
pub(super) struct FileOption {
    /// The prover's config file [default: prover.toml in ~/.coppice]
    #[arg(long, env = "COPPICE_PROVER_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
}

impl FileOption {
    pub(super) fn path(&self, keystore: &KeystoreOptions) -> PathBuf {
        self.config.clone().unwrap_or_else(|| keystore.home().join("prover.toml"))
    }

    /// What another command must be given to read the same file.
    pub(super) fn flag(&self) -> String {
        let flag = |path: &PathBuf| format!(" --config {}", shell::quote(path.display()));
        self.config.as_ref().map(flag).unwrap_or_default()
    }

    /// Adds the way out to a failure that comes of the file, or of its absence.
    pub(super) fn explainer(
        &self,
        keystore: &KeystoreOptions,
    ) -> impl FnOnce(Failure) -> Failure + use<> {
        let path = self.path(keystore);
        let init = format!("{} prover init{}", shell::program(), self.flag());
        move |failure| {
            if !path.exists() {
                let advice = format!("Or have it all done for you: {init}");
                return failure
                    .if_code("no_wallet", &advice)
                    .if_code("insufficient_stake", &advice);
            }
            let advice = format!(
                "The config file pins its network, and each `coppice dev` founds a new one. \
                 To start afresh:\n  rm {} && {init}",
                shell::quote(path.display()),
            );
            failure.if_code("wrong_network", &advice)
        }
    }

    /// A file that the user did not name need not be there.
    pub(super) fn load(&self, keystore: &KeystoreOptions) -> Outcome<Settings> {
        let path = self.path(keystore);
        if self.config.is_none() && !path.exists() {
            return Ok(Settings::default());
        }
        let text = files::read_text(&path)?;
        let mut settings: Settings = toml::from_str(&text).map_err(|error| {
            let advice = format!("{} is wrong; correct it and try again\n{error}", path.display());
            Failure::bad_input("bad_config", advice)
        })?;
        let folder = path.parent().unwrap_or(Path::new(""));
        settings.keystore = settings.keystore.map(|keystore| folder.join(keystore));
        settings.backends.values_mut().for_each(|program| program.anchor(folder));
        Ok(settings)
    }
}

/// The flags that `init` and `run` share.
#[derive(clap::Args)]
pub(super) struct WorkOptions {
    /// This daemon's name among the account's machines [default: from the host's name]
    #[arg(long, env = "COPPICE_MACHINE", value_name = "NAME")]
    machine: Option<MachineName>,
    /// How many jobs to hold at once; each of the stand-in's takes one core
    #[arg(long, env = "COPPICE_SLOTS", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    slots: Option<u32>,
    /// Keep the stake topped up to this amount, out of the balance
    #[arg(long, env = "COPPICE_STAKE", value_name = "AMOUNT")]
    stake: Option<Amount>,
    /// Take no job that would bring this machine's bonds, plus its losses not yet earned back, above this
    #[arg(long, env = "COPPICE_MAX_AT_RISK", value_name = "AMOUNT")]
    max_at_risk: Option<Amount>,
    /// Take no job that pays less than this for a second of work. `coppice rules show` gives the price
    #[arg(long, env = "COPPICE_MIN_PRICE", value_name = "AMOUNT")]
    min_price: Option<Amount>,
    /// Take no job of this rollup, besides those in the config file; may be repeated
    #[arg(long, env = "COPPICE_REFUSE", value_name = "ROLLUP")]
    refuse: Vec<RollupName>,
    /// Serve /healthz, /readyz and /metrics here, such as 127.0.0.1:7600
    #[arg(long, env = "COPPICE_METRICS_LISTEN", value_name = "IP:PORT")]
    pub(super) metrics_listen: Option<SocketAddr>,
    #[command(flatten)]
    backends: BackendOptions,
    /// Do the stand-in's jobs as well as the backends' [default: only if there is no backend]
    #[arg(long, env = "COPPICE_STAND_IN")]
    stand_in: bool,
    /// Run the backend on every GPU that it lists. `prover init` finds that out by itself
    #[arg(long, env = "COPPICE_GPUS")]
    gpus: bool,
}

impl WorkOptions {
    pub(super) fn over(self, file: Settings) -> Settings {
        Settings {
            machine: self.machine.or(file.machine),
            slots: self.slots.or(file.slots),
            stake: self.stake.or(file.stake),
            max_at_risk: self.max_at_risk.or(file.max_at_risk),
            min_price: self.min_price.or(file.min_price),
            refuse: Vec::from_iter(BTreeSet::from_iter(file.refuse.into_iter().chain(self.refuse))),
            metrics_listen: self.metrics_listen.or(file.metrics_listen),
            stand_in: self.stand_in || file.stand_in,
            gpus: self.gpus || file.gpus,
            backends: file.backends.into_iter().chain(self.backends.programs()).collect(),
            ..file
        }
    }
}

impl Settings {
    /// The work that this prover will not take.
    pub(super) fn conditions(&self) -> Outcome<Conditions> {
        let most = Conditions::MAX_REFUSED_ROLLUPS;
        if self.refuse.len() > most {
            let advice = format!("a machine can refuse at most {most} rollups; shorten `refuse`");
            return Err(Failure::bad_input("bad_config", advice));
        }
        let min_price = self.min_price.unwrap_or_default();
        Ok(Conditions { min_price, refused_rollups: self.refuse.clone() })
    }

    /// Whether it is set to run the proof system of this `name`.
    pub(super) fn runs(&self, name: SystemName) -> bool {
        if name.is_stand_in() {
            self.stand_in || self.backends.is_empty()
        } else {
            self.backends.contains_key(&name)
        }
    }

    /// The proof systems that it is set to run, one on each line. The two stand-ins count as one.
    pub(super) fn system_names(&self) -> String {
        let stand_in = Some(StandIn::plain_name()).filter(|&name| self.runs(name));
        stand_in.iter().chain(self.backends.keys()).map(|name| name.to_string() + "\n").collect()
    }

    /// How fast it proves each system. The stand-ins have one puzzle, and so one pace.
    pub(super) fn all_paces(&self) -> BTreeMap<SystemName, f64> {
        let shared = self.paces.get(&StandIn::plain_name());
        let shared = shared.map(|&pace| (StandIn::recursive_name(), pace));
        shared.into_iter().chain(self.paces.clone()).collect()
    }

    /// No wait for a GPU could end otherwise.
    pub(super) fn check_gpus_have_a_backend(&self) -> Outcome {
        if self.gpus && self.backends.is_empty() {
            let advice = "`gpus` is set, but no backend; name one with --backend";
            return Err(Failure::bad_input("bad_backend", advice));
        }
        Ok(())
    }

    /// Asks each backend for its GPUs, and gives how many jobs they hold, if there are any.
    /// It fails only if `gpus` is set and there is none.
    pub(super) async fn find_gpus(&mut self) -> Outcome<Option<u32>> {
        let mut reason = "no backend is set".to_owned();
        for (&name, program) in &self.backends {
            match gpus::list(program).await {
                Ok(gpus) => _ = self.found_gpus.insert(name, gpus),
                Err(why) => reason = format!("`{program} gpus`: {why}"),
            }
        }
        let jobs = self.found_gpus.values().map(|gpus| gpus.iter().map(|it| it.jobs).sum()).max();
        if self.gpus && jobs.is_none() {
            return Err(Failure::bad_input("bad_backend", format!("there is no GPU; {reason}")));
        }
        self.gpus = jobs.is_some();
        Ok(jobs)
    }

    /// Starts those of this prover's proof systems that are `chosen`.
    pub(super) fn systems(
        &self,
        catalog: &Catalog,
        chosen: impl Fn(SystemName) -> bool,
    ) -> Outcome<Systems> {
        let mut backends = self.backends.clone();
        backends.retain(|&name, _| chosen(name));
        let mut on_gpus = Systems::default();
        for (&name, gpus) in &self.found_gpus {
            if let Some(&pin) = catalog.backends.get(&name)
                && let Some(program) = backends.remove(&name)
            {
                let gpus = gpus.iter().map(|gpu| (gpu.id.clone(), gpu.jobs as usize));
                on_gpus = on_gpus.with(Backend::start_on_gpus(name, pin, &program, gpus));
            }
        }
        let mut systems = catalog.start_systems(&backends, Purpose::Prove)?;
        systems.extend(&on_gpus);
        Ok(systems.only(|it| self.runs(it) && chosen(it)))
    }

    /// The template, with each example that has a value here replaced by it.
    pub(super) fn commented(&self) -> String {
        let mut values = toml::Table::try_from(self).expect("settings are plain data");
        // With its checksum, so that a slip in editing it is refused.
        values.extend(self.owner.map(|owner| ("owner".into(), owner.to_string().into())));
        let fill = |line: &str| {
            let key =
                line.trim_start_matches(['#', '[']).split([' ', ']']).next().unwrap_or_default();
            match values.get(key) {
                Some(toml::Value::Table(table)) => format!("{line}\n{table}"),
                Some(toml::Value::Array(list)) if list.is_empty() => format!("{line}\n"),
                Some(value) => format!("{key} = {value}\n"),
                None => format!("{line}\n"),
            }
        };
        include_str!("prover.toml").lines().map(fill).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_template_has_a_place_for_every_setting() {
        let system: SystemName = "plonky2".parse().unwrap();
        let full = Settings {
            keystore: Some("it's \"mine\"".into()),
            owner: Some(Address::ZERO),
            rpc_url: vec!["https://oak:7400".into()],
            network: Some(NetworkId(coppice_proof::Digest::ZERO)),
            machine: "gpu-7".parse().ok(),
            slots: Some(3),
            stake: Some(Amount(2)),
            max_at_risk: Some(Amount(1)),
            min_price: Some(Amount(4)),
            refuse: vec!["kestrel".parse().unwrap()],
            metrics_listen: "127.0.0.1:1".parse().ok(),
            stand_in: true,
            gpus: true,
            found_gpus: BTreeMap::new(),
            backends: [(system, "run --fast".parse().unwrap())].into(),
            paces: [(system, 1.5)].into(),
        };
        for settings in [full, Settings::default()] {
            assert_eq!(toml::from_str(&settings.commented()), Ok(settings));
        }
    }

    #[test]
    fn a_config_of_the_first_release_is_read() {
        let settings: Settings = toml::from_str(&coppice_golden::text("prover.toml")).unwrap();
        assert_eq!((settings.slots, settings.stake), (Some(2), Some(Amount(1_200_000))));
    }
}
