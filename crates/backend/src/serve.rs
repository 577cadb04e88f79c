//! The backend's end of the protocol.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, ErrorKind};
use std::os::fd::AsFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use coppice_proof::{
    BatchId, Cancelled, CheckError, Epoch, GuestProgram, LeafInput, Profile, ProgramCache,
    ProofSystem, ProveError, Sequence, SpanTask, State, Task, Transactions, Tree,
};
use parking_lot::Mutex;

use crate::Purpose;
use crate::wire::{self, Call, Empty, Reply, call, reply};

/// Makes this program a backend, until its standard input ends. Return from `main` afterwards,
/// which ends whatever is still being proved.
///
/// The protocol moves to private descriptors. From then on standard output goes to the log, and
/// standard input is empty, so a guest program that prints or reads cannot corrupt the protocol.
///
/// `build` is called once, and may take its time: no work is sent until it is done.
///
/// ```no_run
/// # use coppice_proof::StandIn as MySystem;
/// fn main() -> std::io::Result<()> {
///     coppice_backend::serve(env!("CARGO_PKG_VERSION"), |_purpose| MySystem::default())
/// }
/// ```
pub fn serve<System: ProofSystem + 'static>(
    version: &str,
    build: impl FnOnce(Purpose) -> System,
) -> io::Result<()> {
    let (mut calls, replies) = take_standard_streams()?;
    let Some(Call { id, kind }) = next_call(&mut calls)? else { return Ok(()) };
    let Some(call::Kind::Hello(hello)) = kind else {
        return Err(io::Error::other("the first call must be `hello`"));
    };
    let system = build(if hello.proves { Purpose::Prove } else { Purpose::Check });
    let greeting = wire::Greeting {
        protocol: wire::VERSION,
        name: system.name().to_string(),
        version: version.into(),
        identity: system.identity().into(),
        seal_bytes: system.seal_bytes(),
        takes_uneven_trees: system.takes_uneven_trees(),
        revision: wire::REVISION,
        takes_plans: system.takes_plans(),
        checks_spans: system.checks_spans(),
    };
    let (replies, open, programs) = (Mutex::new(replies), Mutex::default(), Mutex::default());
    let server = Arc::new(Server { system, replies, open, programs });
    server.send(id, reply::Kind::Greeting(greeting))?;

    while let Some(Call { id, kind }) = next_call(&mut calls)? {
        match kind {
            Some(call::Kind::Cancel(_)) => server.cancel(id),
            Some(kind) => server.clone().begin(id, kind)?,
            None => server.send(id, reply::Kind::Failed("this call is not known here".into()))?,
        }
    }
    Ok(())
}

struct Server<System> {
    system: System,
    replies: Mutex<File>,
    programs: Mutex<ProgramCache>,
    /// Whether each open call has been cancelled. The caller bounds how many there are.
    open: Mutex<BTreeMap<u64, Arc<AtomicBool>>>,
}

impl<System: ProofSystem + 'static> Server<System> {
    /// Answers a call on a thread of its own.
    fn begin(self: Arc<Self>, id: u64, call: call::Kind) -> io::Result<()> {
        let cancelled = self.open.lock().entry(id).or_default().clone();
        let work = move || {
            let answer = || {
                answer(&self.system, &self.programs, call, &|| cancelled.load(Ordering::Relaxed))
            };
            let reply = match catch_unwind(AssertUnwindSafe(answer)) {
                Ok(Ok(reply)) => reply,
                Ok(Err(Trouble::Malformed(reason))) => reply::Kind::Rejected(reason),
                Ok(Err(Trouble::System(error))) => error.into(),
                Err(_) => reply::Kind::Failed("the backend panicked".into()),
            };
            self.open.lock().remove(&id);
            self.send(id, reply)
        };
        thread::Builder::new().stack_size(STACK_BYTES).spawn(work).map(drop)
    }

    fn send(&self, id: u64, reply: reply::Kind) -> io::Result<()> {
        wire::write(&mut *self.replies.lock(), &Reply { id, kind: Some(reply) })
    }

    fn cancel(&self, id: u64) {
        if let Some(cancelled) = self.open.lock().get(&id) {
            cancelled.store(true, Ordering::Relaxed);
        }
    }
}

/// As much as a main thread has, which is where provers are usually tried out.
const STACK_BYTES: usize = 8 << 20;

#[derive(derive_more::From)]
enum Trouble {
    #[from]
    Malformed(String),
    #[from(ProveError, CheckError)]
    System(ProveError),
}

fn answer(
    system: &impl ProofSystem,
    programs: &Mutex<ProgramCache>,
    call: call::Kind,
    cancelled: Cancelled<'_>,
) -> Result<reply::Kind, Trouble> {
    Ok(match call {
        call::Kind::Hello(_) | call::Kind::Cancel(_) | call::Kind::Ping(_) => {
            reply::Kind::Done(Empty {})
        }
        call::Kind::Validate(profile) => {
            let start = profile.start.as_ref().map(|it| wire::fixed("start", it)).transpose()?;
            let (wants_declaration, profile) = (profile.wants_declaration, profile.try_into()?);
            match start {
                Some(start) => system.validate_start(&profile, State(start))?,
                None => system.validate(&profile)?,
            }
            match system.declare(&profile)?.filter(|_| wants_declaration) {
                Some(declaration) => reply::Kind::Declaration(declaration.into()),
                None => reply::Kind::Done(Empty {}),
            }
        }
        call::Kind::Describe(batch) => {
            let (profile, tree, start, transactions) = open_batch(batch)?;
            reply::Kind::Manifest(system.describe(&profile, tree, start, &transactions)?.into())
        }
        call::Kind::ProveLeaf(leaf) => match open_leaf(leaf, programs)? {
            Some((task, input)) => reply::Kind::Proof(system.prove_leaf(&task, &input, cancelled)?),
            None => reply::Kind::NeedsProgram(Empty {}),
        },
        call::Kind::ExecuteLeaf(leaf) => match open_leaf(leaf, programs)? {
            Some((task, input)) => {
                system.execute_leaf(&task, &input, cancelled)?;
                reply::Kind::Done(Empty {})
            }
            None => reply::Kind::NeedsProgram(Empty {}),
        },
        call::Kind::ProgramKey(program) => {
            reply::Kind::Key(system.program_key(&GuestProgram::new(program), cancelled)?)
        }
        call::Kind::Sample(leaves) => match system.sample(leaves.clamp(1, 4) as u16)? {
            Some(sample) => reply::Kind::Sample(sample.into()),
            None => reply::Kind::Done(Empty {}),
        },
        call::Kind::Merge(wire::Merge { task, left, right }) => {
            let task = task.unwrap_or_default().try_into()?;
            let [left, right] = [left, right].map(|child| child.unwrap_or_default().try_into());
            reply::Kind::Proof(system.merge(&task, &[left?, right?], cancelled)?)
        }
        call::Kind::Check(wire::Proof { task, bytes, inner }) => {
            let inner = inner.into_iter().map(Task::try_from).collect::<Result<_, _>>()?;
            let span = SpanTask { top: task.unwrap_or_default().try_into()?, inner };
            reply::Kind::ProofId(system.check_span(&span, &bytes)?.0.into())
        }
        call::Kind::CheckFinal(wire::CheckFinal { batch, rollup, sequence, epoch, proof }) => {
            let (profile, tree, start, transactions) = open_batch(batch.unwrap_or_default())?;
            let id = BatchId {
                rollup: wire::name("rollup", &rollup)?,
                sequence: Sequence(sequence),
                epoch: Epoch(epoch),
            };
            let end = system.check_final(&profile, tree, id, start, &transactions, &proof)?;
            reply::Kind::State(end.0.into())
        }
    })
}

/// Gives nothing if the leaf's program is neither in the call nor cached.
fn open_leaf(
    leaf: wire::ProveLeaf,
    programs: &Mutex<ProgramCache>,
) -> Result<Option<(Task, LeafInput)>, String> {
    let wire::ProveLeaf { task, input: transactions, witness, budget, program } = leaf;
    let task = Task::try_from(task.unwrap_or_default())?;
    let name = task.profile.settings.program();
    let program = match program.map(GuestProgram::new) {
        Some(sent) if Some(sent.blob()) != name => {
            return Err("the program is not the one that the settings name".into());
        }
        Some(sent) => {
            programs.lock().insert(sent.clone());
            Some(sent)
        }
        None => name.and_then(|name| programs.lock().get(name)),
    };
    let is_complete = program.is_some() == name.is_some();
    Ok(is_complete.then_some((task, LeafInput { transactions, witness, budget, program })))
}

fn open_batch(batch: wire::Describe) -> Result<(Profile, Tree, State, Transactions), String> {
    let (start, transactions) = batch.open()?;
    let profile = Profile::try_from(batch.profile.unwrap_or_default())?;
    let tree = match batch.leaves {
        0 => Some(profile.depth.tree()),
        leaves => leaves.try_into().ok().and_then(Tree::new),
    };
    let tree =
        tree.filter(|it| it.depth() == profile.depth).ok_or("`leaves` does not fit `depth`")?;
    Ok((profile, tree, start, transactions))
}

impl From<ProveError> for reply::Kind {
    fn from(error: ProveError) -> Self {
        match error {
            ProveError::Cancelled => Self::Cancelled(Empty {}),
            ProveError::Failed(CheckError::Rejected(reason)) => Self::Rejected(reason),
            ProveError::Unable(reason) | ProveError::Failed(CheckError::Unavailable(reason)) => {
                Self::Failed(reason)
            }
        }
    }
}

/// The protocol's two pipes, on descriptors that no other code knows and no child inherits.
fn take_standard_streams() -> io::Result<(BufReader<File>, File)> {
    let calls = io::stdin().as_fd().try_clone_to_owned()?;
    let replies = io::stdout().as_fd().try_clone_to_owned()?;
    nix::unistd::dup2_stdin(File::open("/dev/null")?)?;
    nix::unistd::dup2_stdout(io::stderr())?;
    Ok((BufReader::new(calls.into()), replies.into()))
}

fn next_call(calls: &mut BufReader<File>) -> io::Result<Option<Call>> {
    match wire::read(calls) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
        call => call.map(Some),
    }
}
