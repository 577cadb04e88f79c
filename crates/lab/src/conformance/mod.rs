//! The conformance kit: tries a backend as provers, coordinators and forgers will.
//!
//! It proves one small batch, and then attacks those proofs. One process proves and another
//! checks, as on a network. Passing shows that a backend keeps to the protocol and that a proof is
//! bound to its task. It cannot show that a circuit is sound.

mod example;
mod example_vm;
mod flaw;
mod forgeries;
mod honest;
mod malformed;
mod plans;
mod spans;
mod specimen;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use coppice_backend::{Deadlines, Process, Program, Purpose};
use coppice_proof::{CheckError, ProofSystem, Sample};
use serde::Serialize;

pub use self::example::Example;
pub use self::example_vm::ExampleVm;
use self::specimen::Specimen;
use crate::adversary::Forgery;

/// What to try, and with what.
#[derive(Clone, Debug)]
pub struct Options {
    /// The backend.
    pub program: Program,
    /// A batch of at least four transactions, for a backend that has no sample of its own.
    pub fallback: Sample,
    /// Only the tests whose names contain this text are run. Empty text selects all.
    pub only: String,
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
    ("accepts the final proof", honest::accepts_the_final_proof),
    ("proves a tree of one leaf, or refuses its profile", honest::proves_or_refuses_one_leaf),
    ("proves a tree of three leaves, if it takes uneven trees", honest::proves_an_uneven_tree),
    ("rejects each job's proof for every other job", forgeries::other_jobs),
    ("rejects the final proof for any other batch", forgeries::other_batches),
    ("rejects a final proof that is not whole", forgeries::partial_finals),
    ("rejects malformed proofs", malformed::proofs),
    ("rejects malformed calls", malformed::calls),
    ("rejects inputs that are not the job's", malformed::inputs),
    ("answers while it proves", honest::answers_while_proving),
    ("stops a job that is cancelled", honest::stops_when_cancelled),
    ("exits when its input ends", honest::exits_at_the_end),
];

/// For a backend that cuts a batch into leaves itself.
const UNPLANNED_TESTS: &[(&str, Test)] =
    &[("proves a leaf without transactions", honest::proves_an_empty_leaf)];

/// For a backend whose final proof is its root's proof, since that is given spans.
const SPAN_TESTS: &[(&str, Test)] = &[
    ("rejects a merge under other children's ids", spans::other_children),
    ("makes no valid merge of a bad child", spans::bad_children),
    ("rejects a span with a rival's job, if it checks spans", spans::borrowed_jobs),
];

/// For a backend whose sample has a plan. They run before anything is proved.
const PLAN_TESTS: &[(&str, Test)] = &[
    ("executes each leaf without proving it", plans::executes_each_leaf),
    ("executes no leaf of a false plan", plans::rejects_a_false_plan),
    ("executes a program only under its own key", plans::binds_the_program_to_its_key),
];

fn name_of(forgery: Forgery) -> String {
    format!("rejects the forgery {}", <&str>::from(forgery))
}

/// The name of every test that [`Options::only`] can select.
pub fn test_names() -> impl Iterator<Item = String> {
    let listed = PLAN_TESTS
        .iter()
        .chain(TESTS)
        .chain(UNPLANNED_TESTS)
        .chain(SPAN_TESTS)
        .map(|it| it.0.to_owned());
    listed.chain(Forgery::at_level(1).iter().copied().map(name_of))
}

/// Runs the selected tests, and tells how each went. It stops early only if there is no batch or no
/// proof to test with.
pub fn run(options: Options, mut tell: impl FnMut(Finding)) {
    const PROVES: &str = "proves a batch of four leaves";
    let only = options.only.clone();
    let Some(mut rig) =
        attempt("greets, alike for proving and for checking", &mut tell, || Rig::start(options))
    else {
        return;
    };
    let specimen = match Specimen::of_four_leaves(&rig) {
        Ok(specimen) => specimen,
        failure => return drop(attempt(PROVES, &mut tell, || failure)),
    };
    let is_planned = specimen.sample.transactions.plan().is_some();
    let (early, extra) =
        if is_planned { (PLAN_TESTS, &[][..]) } else { (&[][..], UNPLANNED_TESTS) };
    for (name, test) in early.iter().filter(|(name, _)| name.contains(&only)) {
        attempt(name, &mut tell, || rig.revive().and_then(|()| test(&rig, &specimen)));
    }

    let forgeries = Forgery::at_level(1).iter().filter(|&&it| name_of(it).contains(&only));
    let of_spans = if rig.checker.seal_bytes() == 0 { SPAN_TESTS } else { &[] };
    let tests = extra.iter().chain(of_spans).chain(TESTS).filter(|(name, _)| name.contains(&only));
    if forgeries.clone().count() + tests.clone().count() == 0 {
        return;
    }
    let proved = attempt(PROVES, &mut tell, || rig.revive().and_then(|()| specimen.prove(&rig)));
    let Some(specimen) = proved else { return };
    let mut try_out = |name: &str, test: &dyn Fn(&Rig) -> Result<()>| {
        attempt(name, &mut tell, || rig.revive().and_then(|()| test(&rig)));
    };
    forgeries.for_each(|&it| try_out(&name_of(it), &|rig| forgeries::try_out(it, rig, &specimen)));
    tests.for_each(|(name, test)| try_out(name, &|rig| test(rig, &specimen)));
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
