//! `coppice batch verify`

use std::fs;
use std::path::{Path, PathBuf};

use coppice_client::Client;
use coppice_proof::{
    BatchId, CheckError, Digest, Profile, ProofSystem, StandIn, StandInConfig, State, Transactions,
};
use coppice_protocol::GenesisFile;
use serde_json::json;

use crate::failure::{Exit, Failure, Outcome};
use crate::options::{BackendOptions, Format, ProfileOptions};
use crate::output::Output;
use crate::shell;

const EXAMPLES: &str = "\
This asks no coordinator, and believes nothing that the proof says of itself: the transactions, the
starting state and the difficulty are all yours to give. `batch submit --wait` and `batch proof`
print the whole command.

Examples:
  coppice batch verify demo/0 --proof demo-0.proof --transactions transactions.txt \\
    --start 0x0000..0000 --genesis genesis.toml --depth 8 --leaf-work 6s --merge-work 3s
  coppice batch verify real/0 --proof real-0.proof --transactions transactions.txt \\
    --start 0x0000..0000 --genesis genesis.toml --depth 3 --system plonky2 \\
    --backend plonky2=coppice-plonky2";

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
    /// The network's genesis file, which sets the difficulty and pins each backend. `coppice
    /// genesis show` prints it
    #[arg(long, value_name = "FILE", required_unless_present_any = ["hash_rate", "identity"])]
    genesis: Option<PathBuf>,
    /// The difficulty itself: that file's `hashes_per_second`
    #[arg(long, value_name = "N", conflicts_with = "genesis")]
    hash_rate: Option<u64>,
    /// The pin itself: that file's `identity` for the backend
    #[arg(long, value_name = "HASH", conflicts_with_all = ["genesis", "hash_rate"])]
    identity: Option<Digest>,
    #[command(flatten)]
    profile: ProfileOptions,
    #[command(flatten)]
    backends: BackendOptions,
}

pub(crate) fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { batch, proof, transactions, format, start, .. } = &arguments;
    let profile = arguments.profile.profile();
    let standard = match (&arguments.genesis, arguments.hash_rate, arguments.identity) {
        (Some(path), ..) => Standard::of(&GenesisFile::load(path)?, &profile),
        (_, Some(rate), _) => Standard::HashRate(rate),
        (.., identity) => Standard::Identity(identity.expect("clap asks for one of the three")),
    };
    let proof = fs::read(proof).map_err(|error| Failure::unreadable(proof, &error))?;
    let transactions = format.read(transactions)?;
    let terms = Terms { batch: *batch, profile, start: *start, standard };
    let end = terms.check(&arguments.backends, &transactions, &proof)?;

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
    standard: Standard,
}

/// What the genesis file says that a proof system must be.
#[derive(Clone, Copy)]
enum Standard {
    HashRate(u64),
    Identity(Digest),
}

impl Standard {
    fn of(genesis: &GenesisFile, profile: &Profile) -> Self {
        let pin = genesis.backends.get(&profile.system);
        pin.map_or(Self::HashRate(genesis.stand_in.hashes_per_second), |it| {
            Self::Identity(it.identity)
        })
    }
}

impl Terms {
    /// The terms on which the network says that it accepted `batch`.
    pub(super) async fn ask(client: &Client, batch: BatchId) -> Outcome<Self> {
        let profile = client.rollup(batch.rollup).await?.registration.profile;
        let standard = Standard::of(&*client.genesis().await?, &profile);
        let start = client.batch(batch).await?.record.admission.start;
        Ok(Self { batch, profile, start, standard })
    }

    /// Checks `proof`, and returns the state after the batch.
    pub(super) fn check(
        &self,
        backends: &BackendOptions,
        transactions: &Transactions,
        proof: &[u8],
    ) -> Outcome<State> {
        let Self { batch, profile, start, .. } = self;
        let checked =
            self.system(backends)?.check_final(profile, *batch, *start, transactions, proof);
        checked.map_err(|error| match error {
            CheckError::Unavailable(reason) => Failure::bad_backend(profile.system, reason),
            CheckError::Rejected(reason) => {
                let message = format!(
                    "this is no proof of {batch} with these transactions: {reason}\n\
                     If they are the right ones, check --start, and that the rollup registered \
                     with {}.",
                    ProfileOptions::flags(profile)
                );
                Failure::new(Exit::Failed, "bad_proof", message)
            }
        })
    }

    fn system(&self, backends: &BackendOptions) -> Outcome<Box<dyn ProofSystem>> {
        let name = self.profile.system;
        let trouble = match self.standard {
            // The caps protect coordinators from a rollup, and have no bearing on a proof.
            Standard::HashRate(hashes_per_second) if name.as_str() == StandIn::NAME => {
                let (max_padding_bytes, max_check_hashes) = (u32::MAX, u64::MAX);
                let config =
                    StandInConfig { hashes_per_second, max_padding_bytes, max_check_hashes };
                return Ok(Box::new(StandIn::new(config)));
            }
            Standard::HashRate(_) => "nothing pins it; check --system, or give --identity".into(),
            Standard::Identity(pinned) => match backends.start(name)? {
                Some(process) if process.identity() == pinned => return Ok(Box::new(process)),
                Some(process) => format!("its identity is {}, not {pinned}", process.identity()),
                None => format!("give its program with --backend {name}=PROGRAM"),
            },
        };
        Err(Failure::bad_backend(name, trouble))
    }

    /// Whether the check takes a program that `backends` does not name.
    pub(super) fn lacks_a_backend(&self, backends: &BackendOptions) -> bool {
        matches!(self.standard, Standard::Identity(_))
            && !backends.programs().contains_key(&self.profile.system)
    }

    /// The command that makes the same check offline.
    pub(super) fn command(
        &self,
        backends: &BackendOptions,
        proof: &Path,
        transactions: &Path,
        format: Format,
    ) -> String {
        let Self { batch, profile, start, standard } = self;
        let (proof, transactions) =
            (shell::quote(proof.display()), shell::quote(transactions.display()));
        let standard = match standard {
            Standard::HashRate(rate) => format!("--hash-rate {rate}"),
            Standard::Identity(identity) => {
                let program = backends.programs().remove(&profile.system);
                let program = program.map_or("PROGRAM".into(), String::from);
                let backend = shell::quote(format!("{}={program}", profile.system));
                format!("--identity {identity} --backend {backend}")
            }
        };
        format!(
            "{} batch verify {} --proof {proof} --transactions {transactions} --format {format} \
             --start {start} {standard} {}",
            shell::program(),
            shell::quote(batch),
            ProfileOptions::flags(profile),
        )
    }
}
