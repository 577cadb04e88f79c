//! `coppice batch certificate`

use coppice_proof::{BatchId, BatchQuery};
use coppice_protocol::{ApiError, Certificate};
use serde::Serialize;

use super::standing::Standing;
use crate::failure::Outcome;
use crate::options::NetworkOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
A certificate is a majority's word, and not a proof. The rollup's contract in contracts/ takes it.

Examples:
  coppice batch certificate heron/12
  coppice batch certificate heron/12 --json";

/// The function of the rollup's contract that takes certificates.
const SETTLE: &str = "settle((uint64,bytes32,bytes32,(address[],bytes[]))[])";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The batch, such as kestrel/12
    batch: BatchQuery,
    #[command(flatten)]
    network: NetworkOptions,
}

/// Bytes are written as Ethereum's tools read them, after `0x`.
#[derive(Serialize)]
struct Certified {
    batch: BatchId,
    network: String,
    system: String,
    settings: String,
    data: String,
    state_before: String,
    state_after: String,
    members: Vec<String>,
    signatures: Vec<String>,
    /// The batch as an element of the argument of [`SETTLE`].
    tuple: String,
    #[serde(flatten)]
    standing: Standing,
}

pub(crate) async fn run(Arguments { batch, network }: Arguments, output: Output) -> Outcome {
    let client = network.client()?;
    let record = client.agreed_batch(batch).await?;
    let id = record.admission.batch;
    if record.is_open() {
        return Err(coppice_client::Error::from(ApiError::not_final(id)).into());
    }
    let standing = Standing::of(&client, &record, network.patience());
    let (certificate, standing) = tokio::join!(client.certificate(id), standing);
    let Certificate { batch, members, signatures } = certificate?;

    let members = Vec::from_iter(members.iter().map(ToString::to_string));
    let signatures = Vec::from_iter(signatures.values().map(|it| hex(&it.0)));
    let (data, state_after) = (hex(batch.data.as_bytes()), hex(batch.state_after.0.as_bytes()));
    let quorum = format!("([{}],[{}])", members.join(","), signatures.join(","));
    let tuple = format!("({},{data},{state_after},{quorum})", batch.sequence);
    let text = format!(
        "{id} is final{standing}. {} of {} members have signed that. To settle it, as the settler of your CONTRACT:\n\n  cast send CONTRACT '{SETTLE}' '[{tuple}]'",
        signatures.len(),
        members.len()
    );
    let certified = Certified {
        batch: id,
        network: hex(batch.network.0.as_bytes()),
        system: batch.system.to_string(),
        settings: hex(batch.settings.as_bytes()),
        data,
        state_before: hex(batch.state_before.0.as_bytes()),
        state_after,
        members,
        signatures,
        tuple,
        standing,
    };
    output.print(&certified, text);
    Ok(())
}

fn hex(bytes: &[u8]) -> String {
    format!("0x{}", hex::encode(bytes))
}
