//! `coppice rollup serve`: the SDK's [`Operator`] behind HTTP, for a rollup in any language.
//!
//! The caller names every batch in full, and the network decides what that name holds. So the service
//! has no count of its own to lose, and any request may be repeated after any failure.

mod answer;
mod body;
mod folder;
mod gate;
mod proofs;
mod routes;
mod spool;
mod witnesses;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use coppice_client::{Error, Operator, Signer};
use coppice_market::Refusal;
use coppice_proof::{RollupName, Systems};
use coppice_protocol::ApiError;
use serde_json::json;
use tokio::sync::Semaphore;

use self::folder::Folder;
use self::gate::Gate;
use self::proofs::Checker;
use self::routes::Service;
use self::spool::Spool;
use crate::failure::{Failure, Outcome};
use crate::options::{BackendOptions, SignerOptions};
use crate::output::Output;
use crate::runtime::{StopSignals, ignore_hangups};

const EXAMPLES: &str = r#"It writes its URL and a new token to DIR/endpoint.json, which only you can read. Send the token as
`Authorization: Bearer TOKEN`. After any failure, read that file again and repeat the request.

  GET    /v1/rollup          the next batch's number and epoch, and the first that is not final
  PUT    /v1/batches/N       submit batch N; the flags of `coppice batch submit` are its parameters
  DELETE /v1/batches/N       abandon batch N and every later one
  GET    /v1/proofs?from=N   a line of JSON for each final batch from N on, with its checked proof

After an abandon, give PUT and DELETE the new ?epoch=E.

Example:
  coppice rollup serve heron --dir served &
  url=$(jq -r .url served/endpoint.json)
  jq -r '"Authorization: Bearer " + .token' served/endpoint.json > served/header
  curl -H @served/header -H 'Content-Type: application/octet-stream' -T batch.txt "$url/v1/batches/0?label=1-99"
  curl -H @served/header -N "$url/v1/proofs?from=0""#;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup, which you operate
    name: RollupName,
    /// Listen here. It must be a loopback address, and port 0 takes any free port
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    #[arg(value_parser = gate::parse_loopback)]
    listen: SocketAddr,
    /// Where to keep the token, and the batches against which proofs are checked [default:
    /// ~/.coppice/serve-NAME]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    signing: SignerOptions,
    #[command(flatten)]
    backends: BackendOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { name, listen, dir, signing, backends } = arguments;
    ignore_hangups()?;
    let usual = || signing.keystore.home().join(format!("serve-{name}"));
    let folder = Folder::take(dir.unwrap_or_else(usual))?;
    let spool = Arc::new(Spool::open(folder.batches())?);
    // An earlier process may have signed any request that this one is given.
    let signer = signing.connect(false).await?.repeating();
    let systems = checkers(&signer, name, &backends).await?;
    let operator = Operator::open(signer.clone(), name).await?;
    let (client, mut signals) = (signer.client().clone(), StopSignals::listen()?);
    let checker = Checker {
        client,
        operator: operator.clone(),
        systems,
        spool: spool.clone(),
        senders: Default::default(),
    };
    let memory = Arc::new(Semaphore::new(body::SHARES as usize));
    let service = Service { signer, operator, spool, checker, turn: Arc::default(), memory };

    let gate = Gate::open(listen).await?;
    let (url, endpoint) = (gate.url(), folder.publish(&gate.url(), gate.token())?);
    let text = format!("Serving {name} at {url}. The token is in {}", endpoint.display());
    output.print_event(&json!({ "rollup": name, "url": url, "endpoint": endpoint }), text);
    tokio::select! {
        () = signals.next() => Ok(()),
        never = gate.serve(service.routes()) => match never {},
    }
}

/// What checks the rollup's proofs. The service does not start if it could not submit or check a batch.
async fn checkers(
    signer: &Signer,
    name: RollupName,
    backends: &BackendOptions,
) -> Outcome<Systems> {
    let rollup = signer.client().agreed_rollup(name).await?;
    if rollup.operator != signer.account() {
        return Err(Error::from(ApiError::from(Refusal::NotYourRollup(name))).into());
    }
    let mut wanted = Vec::from_iter(rollup.versions.iter().map(|it| it.terms.system));
    wanted.push(rollup.terms_of_batch(rollup.next.sequence).system);
    let systems = backends.checkers(signer.client(), &wanted).await?;
    for system in wanted {
        if let Some(reason) = systems.get(system).ok().and_then(|it| it.outage()) {
            let advice = format!("Give its program with --backend {system}=PROGRAM.");
            return Err(Failure::bad_backend(system, reason).advising(&advice));
        }
    }
    Ok(systems)
}
