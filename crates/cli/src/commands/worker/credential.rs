//! `coppice worker issue` and `coppice worker revoke`

use std::path::PathBuf;

use anyhow::Context;
use coppice_coordinator::Revocations;
use coppice_proof::MachineName;
use coppice_protocol::tls::Certificate;
use coppice_worker::Listing;
use serde_json::json;

use crate::failure::{Failure, Outcome};
use crate::files;
use crate::options::NodeOptions;
use crate::output::Output;

const ISSUE: &str = "\
Run it on the coordinator's machine, and copy the file to the worker's. The file holds no
coordinator's key, but the coordinator votes on its workers' word, so keep it as secret as that key.
Give each worker a name of its own: a coordinator takes one worker of each name at a time.

Example:
  coppice worker issue oak --config north/node.toml --out oak.pem";

const REVOKE: &str = "\
Run it on the coordinator's machine. The coordinator drops the worker within about a second, and
repairs its blobs from their other copies. The name can never be used again. A worker that is only
being retired needs no revoking: stop it, and delete its credential.

Example:
  coppice worker revoke oak --config north/node.toml";

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// Make the credential with which a worker joins your coordinator
    #[command(after_help = ISSUE)]
    Issue {
        /// The worker's name
        name: MachineName,
        /// The file to write [default: NAME.pem]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
        #[command(flatten)]
        node: NodeOptions,
    },
    /// Refuse a worker's credential from now on
    #[command(after_help = REVOKE)]
    Revoke {
        /// The worker's name
        name: MachineName,
        #[command(flatten)]
        node: NodeOptions,
    },
}

impl Command {
    pub(super) fn run(self, output: Output) -> Outcome {
        match self {
            Command::Issue { name, out, node } => {
                issue(name, out.unwrap_or_else(|| format!("{name}.pem").into()), node, output)
            }
            Command::Revoke { name, node } => {
                let revocations = Revocations::of(&node.load()?.0)?;
                let path = revocations.path.display().to_string();
                revocations.add(name).with_context(|| format!("cannot write {path}"))?;
                let text = format!("Revoked worker {name}, in {path}.");
                output.print(&json!({ "worker": name, "revocations": path }), text);
                Ok(())
            }
        }
    }
}

fn issue(name: MachineName, out: PathBuf, node: NodeOptions, output: Output) -> Outcome {
    let (config, key) = node.load()?;
    let revocations = Revocations::of(&config)?;
    let is_revoked = revocations.contains(name);
    let is_revoked = is_revoked.map_err(|error| files::unreadable(&revocations.path, &error))?;
    if is_revoked || name == Listing::built_in().name {
        let reason =
            if is_revoked { "has been revoked" } else { "is the coordinator's own worker" };
        return Err(Failure::bad_input(
            "bad_worker_name",
            format!("{name} {reason}; choose another name"),
        ));
    }
    files::create_secret(&out, &Certificate::for_worker(&key, name).to_secret_pem())?;
    let (path, coordinator) = (out.display().to_string(), key.address());
    let data = json!({ "worker": name, "coordinator": coordinator, "credential": path });
    output.print(&data, format!("Wrote {path}, for worker {name} of {coordinator}."));
    output.hint(format!("worker --genesis genesis.toml --credential {path} --data-dir data"));
    Ok(())
}
