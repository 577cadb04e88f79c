//! The offline check of a final proof, which `submit`, `proof` and `verify` share.

use std::path::Path;

use coppice_client::Client;
use coppice_proof::{
    BatchId, BatchQuery, CheckError, Digest, Profile, ProofSystem, Sequence, StandIn,
    StandInConfig, State, Transactions, Tree,
};
use coppice_protocol::Catalog;

use crate::failure::{Exit, Failure, Outcome};
use crate::options::{BackendOptions, Format, ProfileOptions};
use crate::shell;

/// All that a final proof is checked against, besides the transactions.
pub(super) struct Terms {
    pub(super) batch: BatchId,
    pub(super) profile: Profile,
    pub(super) tree: Tree,
    pub(super) start: State,
    /// The state after the batch before, if this one may have rewound to an earlier state.
    pub(super) previous: Option<State>,
    pub(super) standard: Standard,
}

/// What the network says that a proof system must be.
#[derive(Clone, Copy)]
pub(super) enum Standard {
    HashRate(u64),
    Identity(Digest),
}

impl Standard {
    pub(super) fn of(catalog: &Catalog, profile: &Profile) -> Self {
        let pin = catalog.backends.get(&profile.system);
        pin.map_or(Self::HashRate(catalog.stand_in.hashes_per_second), |it| {
            Self::Identity(it.identity)
        })
    }
}

impl Terms {
    /// The terms on which the network says that it accepted `batch`.
    pub(super) async fn ask(client: &Client, batch: BatchId) -> Outcome<Self> {
        let profile = client.agreed_profile(batch.rollup, batch.sequence);
        let (record, profile) = tokio::try_join!(client.agreed_batch(batch), profile)?;
        let admission = record.admission;
        let profile = profile.for_tree(admission.tree);
        let standard = Standard::of(&client.catalog(&[profile.system]).await?, &profile);
        let previous = match admission.rewind.and(batch.sequence.0.checked_sub(1)) {
            Some(number) => {
                let before = BatchQuery::latest(batch.rollup, Sequence(number));
                Some(client.agreed_batch(before).await?.admission.end)
            }
            None => None,
        };
        Ok(Self {
            batch,
            profile,
            tree: admission.tree,
            start: admission.start,
            previous,
            standard,
        })
    }

    /// Checks `proof`, and returns the state after the batch.
    pub(super) fn check(
        &self,
        backends: &BackendOptions,
        transactions: &Transactions,
        proof: &[u8],
    ) -> Outcome<State> {
        let Self { batch, profile, tree, start, .. } = self;
        let checked =
            self.system(backends)?.check_final(profile, *tree, *batch, *start, transactions, proof);
        checked.map_err(|error| match error {
            CheckError::Unavailable(reason) => Failure::bad_backend(profile.system, reason),
            CheckError::Rejected(reason) => {
                let message = format!(
                    "this is no proof of {batch} with these transactions: {reason}\n\
                     If they are the right ones, check --start and --work-per-leaf, and that the \
                     batch was proved with {}.\n\
                     After an abandon, name the batch as ROLLUP/NUMBER@EPOCH. `coppice batch \
                     status` shows that name, the leaves, and whether the batch rewound.",
                    ProfileOptions::flags(profile, *tree)
                );
                Failure::new(Exit::Failed, "bad_proof", message)
            }
        })
    }

    fn system(&self, backends: &BackendOptions) -> Outcome<Box<dyn ProofSystem>> {
        let name = self.profile.system;
        let trouble = match self.standard {
            // The caps protect coordinators from a rollup, and have no bearing on a proof.
            Standard::HashRate(hashes_per_second) if name.is_stand_in() => {
                let (max_padding_bytes, max_check_hashes) = (u32::MAX, u64::MAX);
                let config =
                    StandInConfig { hashes_per_second, max_padding_bytes, max_check_hashes };
                return Ok(Box::new(StandIn::new(config).named(name).expect("it is a stand-in")));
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
        let Self { batch, profile, tree, start, previous, standard } = self;
        let previous = previous.map(|state| format!(" --previous {state}")).unwrap_or_default();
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
             --start {start}{previous} {standard} {}",
            shell::program(),
            shell::quote(batch),
            ProfileOptions::flags(profile, *tree),
        )
    }
}
