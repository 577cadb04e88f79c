//! `coppice worker revoke`

use std::time::Duration;

use anyhow::Context;
use coppice_client::Client;
use coppice_coordinator::{Config, Revocations, saved_anchor};
use coppice_proof::{Address, MachineName};
use coppice_protocol::RpcUrl;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::failure::Outcome;
use crate::options::NodeOptions;
use crate::output::Output;

/// A coordinator reads its list each second.
const PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(250);

const EXAMPLES: &str = "\
The coordinator drops the worker within about a second, and repairs its blobs from their other
copies. The name can never be used again. To retire a sound worker, stop it first, so that it drains.

Example:
  coppice worker revoke oak --config north/node.toml";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The worker's name
    name: MachineName,
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) async fn run(Arguments { name, node }: Arguments, output: Output) -> Outcome {
    let (config, key) = node.load()?;
    let revocations = Revocations::of(&config)?;
    let path = revocations.path.display().to_string();
    revocations.add(name).with_context(|| format!("cannot write {path}"))?;
    if timeout(PATIENCE, until_dropped(name, &config, key.address())).await != Ok(Some(())) {
        let silent = revocations.tell_members(&config, &key).await?;
        let silent = String::from_iter(silent.iter().map(|it| format!(" and those of {it}")));
        tracing::warn!(
            "the coordinator has not confirmed that it serves without {name}, so the other members were \
             told in its place. Until it is back, its own workers{silent} may still serve that name"
        );
    }
    let text = format!("Revoked worker {name}, in {path}.");
    output.print(&json!({ "worker": name, "revocations": path }), text);
    Ok(())
}

/// Gives nothing if the coordinator does not answer.
async fn until_dropped(name: MachineName, config: &Config, own: Address) -> Option<()> {
    let url = RpcUrl::of(saved_anchor(config).ok()?.voters().find(|it| it.address == own)?);
    let client = Client::builder([url.to_string()]).build().ok()?;
    loop {
        let status = client.node_statuses().await.pop()?.1.ok()?;
        if status.ready && status.workers.iter().all(|worker| worker.name != name) {
            return Some(());
        }
        sleep(POLL).await;
    }
}
