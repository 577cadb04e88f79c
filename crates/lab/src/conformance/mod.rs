//! The conformance kit: tries a backend as provers, coordinators and forgers will.
//!
//! It proves one small batch, and then attacks those proofs. One process proves and another
//! checks, as on a network. Passing shows that a backend keeps to the protocol and that a proof is
//! bound to its task. It cannot show that a circuit is sound.
//!
//! A zkVM takes minutes over one proof, so the tests reuse the batch's proofs. They make only two
//! more, both of leaves, unless they are asked to be [thorough](Options::thorough).

mod example;
mod flaw;
mod forgeries;
mod honest;
mod inputs;
mod malformed;
mod specimen;

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use coppice_backend::{Deadlines, Process, Program, Purpose};
use coppice_proof::{CheckError, Depth, GuestProgram, Settings, State, Transactions};
use serde::Serialize;

pub use self::example::Example;
use self::specimen::Specimen;
use crate::adversary::Forgery;

/// What to try, and with what.
#[derive(Clone, Debug)]
pub struct Options {
    /// The backend.
    pub program: Program,
    /// What a rollup would register.
    pub settings: Settings,
    /// The state before the batch.
    pub start: State,
    /// A batch that the backend can prove, with a transaction or more for each leaf.
    pub transactions: Transactions,
    /// The witnesses that the batch names, in any order.
    pub witnesses: Vec<Bytes>,
    /// The guest program that the settings name.
    pub guest: Option<GuestProgram>,
    /// The batch's tree, which has at least one merge. Depth 2 is the least with a merge of merges.
    pub depth: Depth,
    /// How many jobs are proved at once.
    pub jobs: NonZeroUsize,
    /// Whether the backend is also asked to prove each forgery, which costs about eight more jobs.
    pub thorough: bool,
    /// How long the backend may take.
    pub deadlines: Deadlines,
}

/// How one test went.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    /// What a backend must do.
    pub test: String,
    /// What this one did instead.
    pub failure: Option<String>,
    /// How long the test took.
    #[serde(with = "humantime_serde")]
    pub took: Duration,
}

type Test = fn(&Rig, &Specimen) -> Result<()>;

const TESTS: &[(&str, Test)] = &[
    ("describes a batch alike every time", honest::describes_alike),
    ("commits to every transaction", honest::commits_to_transactions),
    ("checks a proof alike every time, many at once", honest::checks_alike),
    ("proves a leaf without transactions", honest::proves_an_empty_leaf),
    ("accepts the final proof", honest::accepts_the_final_proof),
    ("proves a tree of one leaf, or refuses its profile", honest::proves_or_refuses_one_leaf),
    ("rejects each job's proof for every other job", forgeries::other_jobs),
    ("rejects the final proof for any other batch", forgeries::other_batches),
    ("rejects a final proof that is not whole", forgeries::partial_finals),
    ("rejects malformed proofs", malformed::proofs),
    ("rejects malformed calls", malformed::calls),
    ("rejects inputs that are not the job's", inputs::wrong_inputs),
    ("rejects a witness that is not the leaf's", inputs::wrong_witnesses),
    ("rejects a guest program that is not the rollup's", inputs::wrong_programs),
    ("makes no proof longer than it declares", honest::keeps_to_its_declaration),
    ("answers while it proves", honest::answers_while_proving),
    ("stops a job that is cancelled", honest::stops_when_cancelled),
    ("exits when its input ends", honest::exits_at_the_end),
];

/// Runs every test, and tells how each went. It stops early only if there is no proof to test with.
pub fn run(options: Options, mut tell: impl FnMut(Finding)) {
    let Some(mut rig) =
        attempt("greets, alike for proving and for checking", &mut tell, || Rig::start(options))
    else {
        return;
    };
    let proved = attempt("proves a batch", &mut tell, || Specimen::prove(&rig));
    let Some(specimen) = proved else { return };

    let mut try_out = |name: &str, test: &dyn Fn(&Rig) -> Result<()>| {
        attempt(name, &mut tell, || rig.revive().and_then(|()| test(&rig)));
    };
    for &forgery in Forgery::at_level(1) {
        let name = format!("rejects the forgery {}", <&str>::from(forgery));
        try_out(&name, &|rig| forgeries::try_out(forgery, rig, &specimen));
    }
    TESTS.iter().for_each(|(name, test)| try_out(name, &|rig| test(rig, &specimen)));
}

fn attempt<T>(
    name: &str,
    tell: &mut impl FnMut(Finding),
    test: impl FnOnce() -> Result<T>,
) -> Option<T> {
    let (began, result) = (Instant::now(), test());
    let failure = result.as_ref().err().map(|error| format!("{error:#}"));
    tell(Finding { test: name.into(), failure, took: began.elapsed() });
    result.ok()
}

/// The backend, twice over.
struct Rig {
    options: Options,
    prover: Process,
    checker: Process,
}

impl Rig {
    fn start(options: Options) -> Result<Self> {
        let (prover, checker) =
            (start(&options, Purpose::Prove)?, start(&options, Purpose::Check)?);
        let (first, second) = (prover.greeting(), checker.greeting());
        ensure!(first == second, "it said {first:?}, and then {second:?}");
        Ok(Self { options, prover, checker })
    }

    /// One crash should fail one test, and not all that follow.
    fn revive(&mut self) -> Result<()> {
        let processes = [(&mut self.prover, Purpose::Prove), (&mut self.checker, Purpose::Check)];
        for (process, purpose) in processes.into_iter().filter(|(it, _)| it.death().is_some()) {
            *process = start(&self.options, purpose).context("after it had died")?;
        }
        Ok(())
    }
}

fn start(options: &Options, purpose: Purpose) -> Result<Process> {
    Process::start(&options.program, purpose, options.deadlines, &|| false)
        .map_err(|it| anyhow!(it))
}

/// A failure to tell is not enough: that way its sender would never be slashed.
fn must_reject<T>(answer: Result<T, CheckError>, what: impl std::fmt::Display) -> Result<()> {
    match answer {
        Err(CheckError::Rejected(_)) => Ok(()),
        Err(CheckError::Unavailable(reason)) => bail!("it gave no verdict on {what}: {reason}"),
        Ok(_) => bail!("it accepted {what}"),
    }
}

const NEVER: coppice_proof::Cancelled<'static> = &|| false;
