//! `coppice batch verify`

use std::path::PathBuf;

use coppice_proof::{BatchId, Digest, Profile, StandIn, State, Tree};
use coppice_protocol::GenesisFile;
use serde_json::{Value, json};

use super::terms::{Standard, Terms};
use crate::failure::Outcome;
use crate::files;
use crate::options::{BackendOptions, Format, LeafWorkOptions, ProfileOptions};
use crate::output::Output;

const EVERY_LINE_COUNTS: &str = "the proof covers the file as release 0.1.0 read it: blank lines, \
    carriage returns and a byte order mark are part of the transactions";

const EXAMPLES: &str = "\
This asks no coordinator, and believes nothing that the proof says of itself: the transactions, the
starting state and the difficulty are all yours to give. `batch submit --wait` and `batch proof`
print the whole command. --leaves or --depth, and --work-per-leaf, are as the batch was submitted.
Without --system it takes a proof of either stand-in. Their end states differ.
A zkVM's proof binds a program's key. Add --program to check that this is the key of your file.

Examples:
  coppice batch verify demo/0 --proof demo-0.proof --transactions transactions.txt \\
    --start 0x0000..0000 --genesis genesis.toml --depth 8 --leaf-work 6s --merge-work 3s
  coppice batch verify real/0 --proof real-0.proof --transactions transactions.txt \\
    --start 0x0000..0000 --genesis genesis.toml --depth 3 --system plonky2 \\
    --backend plonky2=coppice-plonky2";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The batch, such as kestrel/12, or kestrel/12@1 if it was submitted after one abandon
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
    /// The state before the batch: the rollup's first, the end state of the batch before, or the
    /// earlier final state to which it rewound
    #[arg(long, value_name = "STATE")]
    start: State,
    /// The end state of the batch before, to be told whether this batch continues from it
    #[arg(long, value_name = "STATE")]
    previous: Option<State>,
    /// The network's genesis file, which sets the difficulty and pins each backend. `coppice
    /// genesis show` prints it
    #[arg(long, value_name = "FILE", required_unless_present_any = ["hash_rate", "identity"])]
    genesis: Option<PathBuf>,
    /// The difficulty itself: that file's `hashes_per_second`
    #[arg(long, value_name = "N", conflicts_with = "genesis")]
    hash_rate: Option<u64>,
    /// The pin itself: the backend's identity, from that file or from `coppice rules show`
    #[arg(long, value_name = "HASH", conflicts_with_all = ["genesis", "hash_rate"])]
    identity: Option<Digest>,
    #[command(flatten)]
    profile: ProfileOptions,
    /// The batch's number of leaves [default: 2^depth]
    #[arg(long, value_name = "N", conflicts_with = "depth")]
    leaves: Option<Tree>,
    #[command(flatten)]
    leaf_work: LeafWorkOptions,
    #[command(flatten)]
    backends: BackendOptions,
}

pub(crate) fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { batch, proof, transactions, format, start, previous, .. } = &arguments;
    let (profile, is_key_derived) = arguments.profile.resolve_for_check(&arguments.backends)?;
    let tree = arguments.leaves.unwrap_or(profile.depth.tree());
    let mut profile = profile.for_tree(tree);
    let standard = match (&arguments.genesis, arguments.hash_rate, arguments.identity) {
        (Some(path), ..) => Standard::of(&GenesisFile::load(path)?.catalog(), &profile),
        (_, Some(rate), _) => Standard::HashRate(rate),
        (.., identity) => Standard::Identity(identity.expect("clap asks for one of the three")),
    };
    let proof = files::read(proof)?;
    if arguments.profile.leaves_the_stand_in_open() {
        profile.system = StandIn::maker_of(&proof, tree);
    }
    let contents = files::read(transactions)?;
    let terms =
        Terms { batch: *batch, profile, tree, start: *start, previous: *previous, standard };
    let check = |transactions| -> Outcome<_> {
        let transactions = arguments.leaf_work.declare(terms.profile.system, tree, transactions)?;
        Ok((terms.check(&arguments.backends, &transactions, &proof)?, transactions.count()))
    };
    let parsed = format.parse(&contents);
    let tried = parsed.as_ref().ok().cloned();
    let (end, count) = parsed.and_then(check).or_else(|failure| {
        let literal = format.parse_every_line(&contents).filter(|it| Some(it) != tried.as_ref());
        let checked = literal.and_then(|transactions| check(transactions).ok());
        checked.inspect(|_| tracing::warn!("{EVERY_LINE_COUNTS}")).ok_or(failure)
    })?;

    let rewound = previous.map(|previous| previous != *start);
    let continuity = match rewound {
        Some(true) => " (REWOUND: the batch before ends in another state)",
        Some(false) | None => "",
    };
    let mut text = format!(
        "Valid: the proof of {batch} covers exactly these {count} transactions.\n\
         Start state: {start}{continuity}\nEnd state: {end}"
    );
    let mut data = json!({
        "valid": true, "batch": batch, "transaction_count": count,
        "start": start, "rewound": rewound, "end": end, "system": terms.profile.system,
    });
    add_program(&terms.profile, is_key_derived, &mut text, &mut data);
    output.print(&data, text);
    Ok(())
}

/// Adds what the proof shows of the rollup's program, if it has one.
fn add_program(profile: &Profile, is_key_derived: bool, text: &mut String, data: &mut Value) {
    let Some(program) = profile.settings.program() else { return };
    let has_key = !profile.system.is_stand_in();
    let key = has_key.then(|| format!("0x{}", hex::encode(profile.settings.own())));
    *text += &match &key {
        Some(key) if is_key_derived => {
            format!("\nProgram key: {key}\nProgram: {}, which has that key", program.digest)
        }
        Some(key) => format!(
            "\nProgram key: {key}\nProgram: not checked; add --program to check that a file has that key"
        ),
        None => "\nProgram: not checked; the stand-in runs none".into(),
    };
    data["program_key"] = json!(key);
    data["program"] = json!(is_key_derived.then_some(program.digest));
}
