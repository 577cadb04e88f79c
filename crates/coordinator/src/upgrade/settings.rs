//! The settings with which the previous release runs.
//!
//! That release exits at a key that it does not know. So it never reads the operator's config file, but
//! one in the data directory, with only its own keys. It passes its arguments on when it executes this
//! release again, so the path of the operator's file waits in a variable.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

use coppice_market::VERSION;
use coppice_proof::Digest;
use coppice_protocol::durable;
use toml::{Table, Value};

use super::PREVIOUS;
use crate::Config;

/// Every key of the previous release's config file. A table that has no dotted key here is kept whole.
const KNOWN_KEYS: [&str; 26] = [
    "anchor",
    "backends",
    "ballast",
    "clock_offset_file",
    "data_dir",
    "ethereum",
    "genesis",
    "history_store.credentials",
    "history_store.endpoint",
    "history_store.local_bytes",
    "history_store.region",
    "history_store.url",
    "key",
    "limits.connections",
    "limits.regular_memory",
    "limits.stranger_memory",
    "limits.strangers",
    "listen",
    "peer_listen",
    "peers",
    "retention",
    "snapshot_after_bytes",
    "tls.certificate",
    "tls.key",
    "watermark",
    "watermark_dir",
];

/// Holds the path of the operator's file, or nothing if there is none. Each release has its own.
fn variable() -> String {
    format!("COPPICE_CONFIG_UNDER_RULES_{VERSION}")
}

fn file_prefix() -> String {
    format!("for-{}-", PREVIOUS.name)
}

/// The operator's config file, if the command line has `given` one. It undoes [`hand_down`].
pub fn own_config_file(given: Option<PathBuf>) -> Option<PathBuf> {
    env::var_os(variable()).map_or(given, |own| (!own.is_empty()).then(|| own.into()))
}

/// Gives the `previous` release this process's arguments, with another config file in place of `own`.
pub(super) fn hand_down(
    previous: &mut Command,
    config: &Config,
    own: Option<&Path>,
) -> io::Result<()> {
    let config = config.clone().relative_to(&env::current_dir()?);
    let known = known_part(Table::try_from(&config).map_err(io::Error::other)?, "").to_string();
    // Named by its contents, so that no command replaces the file of a node that runs beside it.
    let name = format!("{}{}.toml", file_prefix(), Digest::of(known.as_bytes()));
    let file = config.data_dir.join(name);
    // A full disk stops no start that needs no write.
    if !fs::read(&file).is_ok_and(|it| it == known.as_bytes()) {
        let explain = |cause| io::Error::other(format!("cannot write {}: {cause}", file.display()));
        durable::replace(&file, known.as_bytes()).map_err(explain)?;
    }
    previous.args(without_config(env::args_os().skip(1))).arg("--config").arg(file);
    if config.trust_disk && previous.get_args().all(|it| it != "--trust-disk") {
        previous.arg("--trust-disk");
    }
    previous.env(variable(), own.unwrap_or(Path::new("")));
    Ok(())
}

/// Deletes the files that [`hand_down`] has left.
pub(crate) fn remove(data_dir: &Path) -> io::Result<()> {
    for entry in fs::read_dir(data_dir)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(&file_prefix()) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// What the previous release knows of a `table`, whose keys have this `prefix`.
fn known_part(table: Table, prefix: &str) -> Table {
    let keep = |(key, value): (String, Value)| {
        let (path, inside) = (format!("{prefix}{key}"), format!("{prefix}{key}."));
        match value {
            Value::Table(table) if KNOWN_KEYS.iter().any(|it| it.starts_with(&inside)) => {
                Some((key, known_part(table, &inside).into()))
            }
            value => KNOWN_KEYS.contains(&&*path).then_some((key, value)),
        }
    };
    table.into_iter().filter_map(keep).collect()
}

fn without_config(mut arguments: impl Iterator<Item = OsString>) -> Vec<OsString> {
    let mut kept = Vec::new();
    while let Some(argument) = arguments.next() {
        if argument == "--config" {
            arguments.next();
        } else if !argument.as_encoded_bytes().starts_with(b"--config=") {
            kept.push(argument);
        }
    }
    kept
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every setting, as the previous release's `coppice node --print-config` gave it.
    fn in_full() -> Table {
        include_str!("previous-node.toml").parse().unwrap()
    }

    #[test]
    fn the_previous_release_gets_each_of_its_own_settings() {
        let config: Config = in_full().try_into().unwrap();
        assert_eq!(known_part(Table::try_from(config).unwrap(), ""), in_full());
    }

    #[test]
    fn it_gets_no_later_key_at_any_depth() {
        let mut later = in_full();
        for section in ["limits", "tls", "history_store"] {
            later[section].as_table_mut().unwrap().insert("listen".into(), 1.into());
        }
        later.extend(toml::toml! { novelty = 1 [bridge] key = "k" });
        assert_eq!(known_part(later, ""), in_full());
    }

    #[test]
    fn the_operator_s_file_is_left_out_in_either_form() {
        let given = "node --config a --trust-disk --config=b --peer c";
        let kept = without_config(given.split(' ').map(OsString::from));
        assert_eq!(kept, ["node", "--trust-disk", "--peer", "c"]);
    }
}
