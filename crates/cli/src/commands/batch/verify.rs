//! `coppice batch verify`

use std::fs;
use std::path::{Path, PathBuf};

use coppice_client::Client;
use coppice_proof::{BatchId, Profile, ProofSystem, StandIn, StandInConfig, State, Transactions};
use coppice_protocol::GenesisFile;
use serde_json::json;

use crate::failure::{Exit, Failure, Outcome};
use crate::options::{Format, ProfileOptions};
use crate::output::Output;
use crate::shell;

const EXAMPLES: &str = "\
This asks no coordinator, and believes nothing that the proof says of itself: the transactions, the
starting state and the difficulty are all yours to give. `batch submit --wait` and `batch proof`
print the whole command.

Example:
  coppice batch verify demo/0 --proof demo-0.proof --transactions transactions.txt \\
    --start 0x0000..0000 --genesis genesis.toml --depth 8 --leaf-work 6s --merge-work 3s";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The batch, such as kestrel/12
    batch: BatchId,
    /// The final proof
    #[arg(long, value_name = "FILE")]
    proof: PathBuf,
    /// The transactions that it must cover
    #[arg(long, value_name = "FILE")]
    transactions: PathBuf,
    /// How that file sets its transactions apart
    #[arg(long, env = "COPPICE_FORMAT", default_value_t)]
    format: Format,
    /// The state before the batch: the rollup's first, or the end state of the batch before
    #[arg(long, value_name = "STATE")]
    start: State,
    /// The network's genesis file, which sets the difficulty
    #[arg(long, value_name = "FILE", required_unless_present = "hash_rate")]
    genesis: Option<PathBuf>,
    /// The difficulty itself: that file's `hashes_per_second`
    #[arg(long, value_name = "N", conflicts_with = "genesis")]
    hash_rate: Option<u64>,
    #[command(flatten)]
    profile: ProfileOptions,
}

pub(crate) fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { batch, proof, transactions, format, start, .. } = &arguments;
    let hash_rate = match &arguments.genesis {
        Some(path) => GenesisFile::load(path)?.stand_in.hashes_per_second,
        None => arguments.hash_rate.expect("clap asks for a genesis file or a rate"),
    };
    let proof = fs::read(proof).map_err(|error| Failure::unreadable(proof, &error))?;
    let transactions = format.read(transactions)?;
    let terms =
        Terms { batch: *batch, profile: arguments.profile.profile(), start: *start, hash_rate };
    let end = terms.check(&transactions, &proof)?;

    let count = transactions.count();
    let text = format!(
        "Valid: the proof of {batch} covers exactly these {count} transactions.\nEnd state: {end}"
    );
    let data = json!({ "valid": true, "batch": batch, "transaction_count": count, "end": end });
    output.print(&data, text);
    Ok(())
}

/// All that a final proof is checked against, besides the transactions.
pub(super) struct Terms {
    batch: BatchId,
    profile: Profile,
    start: State,
    hash_rate: u64,
}

impl Terms {
    /// The terms on which the network says that it accepted `batch`.
    pub(super) async fn ask(client: &Client, batch: BatchId) -> Outcome<Self> {
        Ok(Self {
            batch,
            profile: client.rollup(batch.rollup).await?.registration.profile,
            start: client.batch(batch).await?.record.admission.start,
            hash_rate: client.genesis().await?.stand_in.hashes_per_second,
        })
    }

    /// Checks `proof`, and returns the state after the batch.
    pub(super) fn check(&self, transactions: &Transactions, proof: &[u8]) -> Outcome<State> {
        // The caps protect coordinators from a rollup, and have no bearing on a proof.
        let system = StandIn::new(StandInConfig {
            hashes_per_second: self.hash_rate,
            max_padding_bytes: u32::MAX,
            max_check_hashes: u64::MAX,
        });
        let Self { batch, profile, start, .. } = self;
        system.check_final(profile, *batch, *start, transactions, proof).map_err(|reason| {
            let advice = "check the transactions, the starting state and the rollup's terms";
            let message = format!("this is no proof of {batch}: {reason}; {advice}");
            Failure::new(Exit::Failed, "bad_proof", message)
        })
    }

    /// The command that makes the same check offline.
    pub(super) fn command(&self, proof: &Path, transactions: &Path, format: Format) -> String {
        let Self { batch, profile, start, hash_rate } = self;
        let (proof, transactions) =
            (shell::quote(proof.display()), shell::quote(transactions.display()));
        format!(
            "{} batch verify {} --proof {proof} --transactions {transactions} --format {format} \
             --start {start} --hash-rate {hash_rate} {}",
            shell::program(),
            shell::quote(batch),
            ProfileOptions::flags(profile),
        )
    }
}
