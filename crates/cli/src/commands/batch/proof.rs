//! `coppice batch proof`

use std::path::{Path, PathBuf};

use coppice_client::Client;
use coppice_market::BatchRecord;
use coppice_proof::{BatchId, BatchQuery};
use serde::Serialize;

use super::progress;
use super::standing::Standing;
use super::terms::Terms;
use crate::failure::Outcome;
use crate::files;
use crate::options::{BackendOptions, NetworkOptions};
use crate::output::Output;

const EXAMPLES: &str = "\
Example:
  coppice batch proof heron/12 --out latest.proof";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The batch, such as kestrel/12
    batch: BatchQuery,
    /// The file to write [default: ROLLUP-NUMBER.proof]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(Serialize)]
struct Written {
    batch: BatchId,
    proof: String,
    bytes: usize,
    verify: String,
    #[serde(flatten)]
    standing: Standing,
}

pub(crate) async fn run(Arguments { batch, out, network }: Arguments, output: Output) -> Outcome {
    let client = network.client()?;
    let record @ BatchRecord { admission, .. } = client.agreed_batch(batch).await?;
    let batch = admission.batch;
    let standing = Standing::of(&client, &record, network.patience());
    let (written, terms, standing) =
        tokio::join!(download(&client, batch, out), Terms::ask(&client, batch), standing);
    let ((path, proof), terms) = (written?, terms?);
    let verify = terms.command(
        &BackendOptions::default(),
        &path,
        Path::new("TRANSACTIONS"),
        Default::default(),
    );

    let (file, size) = (path.display().to_string(), proof.len());
    let rewound = admission.rewind.map(|it| format!(" The batch {}.", progress::rewound_to(it)));
    let rewound = rewound.unwrap_or_default();
    let text = format!(
        "Wrote {size} bytes to {file}. {batch} is final{standing}.{rewound} To check it offline, with your file for TRANSACTIONS and any --work-per-leaf that you gave:\n\n  {verify}"
    );
    output.print(&Written { batch, proof: file, bytes: size, verify, standing }, text);
    Ok(())
}

/// Writes a final batch's proof to `out`, or else to a file named after the batch.
pub(super) async fn download(
    client: &Client,
    batch: BatchId,
    out: Option<PathBuf>,
) -> Outcome<(PathBuf, bytes::Bytes)> {
    let proof = client.agreed_final_proof(batch).await?;
    Ok((write(batch, out, &proof)?, proof))
}

/// The same for a `proof` that is in hand.
pub(super) fn write(batch: BatchId, out: Option<PathBuf>, proof: &[u8]) -> Outcome<PathBuf> {
    let path = out.unwrap_or_else(|| format!("{}-{}.proof", batch.rollup, batch.sequence).into());
    files::write(&path, proof)?;
    Ok(path)
}
