//! The backend's end of the protocol.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use coppice_proof::{
    BatchId, Cancelled, CheckError, Epoch, Profile, Proof, ProofSystem, ProveError, Sequence,
    State, Transactions,
};
use parking_lot::Mutex;

use crate::Purpose;
use crate::wire::{self, Call, Empty, Reply, call, reply};

/// Makes this program a backend, until its standard input ends. Nothing else may write to standard
/// output. Return from `main` afterwards, which ends whatever is still being proved.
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
    let Some(Call { id, kind }) = next_call()? else { return Ok(()) };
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
    };
    send(id, reply::Kind::Greeting(greeting))?;

    let server = Arc::new(Server { system, open: Mutex::default() });
    while let Some(Call { id, kind }) = next_call()? {
        match kind {
            Some(call::Kind::Cancel(_)) => server.cancel(id),
            Some(kind) => server.clone().begin(id, kind)?,
            None => send(id, reply::Kind::Failed("this call is not known here".into()))?,
        }
    }
    Ok(())
}

struct Server<System> {
    system: System,
    /// Whether each open call has been cancelled. The caller bounds how many there are.
    open: Mutex<BTreeMap<u64, Arc<AtomicBool>>>,
}

impl<System: ProofSystem + 'static> Server<System> {
    /// Answers a call on a thread of its own.
    fn begin(self: Arc<Self>, id: u64, call: call::Kind) -> io::Result<()> {
        let cancelled = self.open.lock().entry(id).or_default().clone();
        let work = move || {
            let answer = || answer(&self.system, call, &|| cancelled.load(Ordering::Relaxed));
            let reply = match catch_unwind(AssertUnwindSafe(answer)) {
                Ok(Ok(reply)) => reply,
                Ok(Err(Trouble::Malformed(reason))) => reply::Kind::Rejected(reason),
                Ok(Err(Trouble::System(error))) => error.into(),
                Err(_) => reply::Kind::Failed("the backend panicked".into()),
            };
            self.open.lock().remove(&id);
            send(id, reply)
        };
        thread::Builder::new().stack_size(STACK_BYTES).spawn(work).map(drop)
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
            let (profile, start, transactions) = open_batch(batch)?;
            reply::Kind::Manifest(system.describe(&profile, start, &transactions)?.into())
        }
        call::Kind::ProveLeaf(wire::ProveLeaf { task, input }) => {
            let task = task.unwrap_or_default().try_into()?;
            reply::Kind::Proof(system.prove_leaf(&task, &input, cancelled)?)
        }
        call::Kind::Merge(wire::Merge { task, left, right }) => {
            let task = task.unwrap_or_default().try_into()?;
            let [left, right] = [left, right].map(|child| child.unwrap_or_default().try_into());
            reply::Kind::Proof(system.merge(&task, &[left?, right?], cancelled)?)
        }
        call::Kind::Check(proof) => {
            let Proof { task, bytes } = proof.try_into()?;
            reply::Kind::ProofId(system.check(&task, &bytes)?.0.into())
        }
        call::Kind::CheckFinal(wire::CheckFinal { batch, rollup, sequence, epoch, proof }) => {
            let (profile, start, transactions) = open_batch(batch.unwrap_or_default())?;
            let id = BatchId {
                rollup: wire::name("rollup", &rollup)?,
                sequence: Sequence(sequence),
                epoch: Epoch(epoch),
            };
            let end = system.check_final(&profile, id, start, &transactions, &proof)?;
            reply::Kind::State(end.0.into())
        }
    })
}

fn open_batch(batch: wire::Describe) -> Result<(Profile, State, Transactions), String> {
    let transactions = Transactions::decode(batch.transactions).map_err(|it| it.to_string())?;
    let start = State(wire::fixed("start", &batch.start)?);
    Ok((batch.profile.unwrap_or_default().try_into()?, start, transactions))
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

fn next_call() -> io::Result<Option<Call>> {
    match wire::read(&mut io::stdin().lock()) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
        call => call.map(Some),
    }
}

fn send(id: u64, reply: reply::Kind) -> io::Result<()> {
    wire::write(&mut io::stdout().lock(), &Reply { id, kind: Some(reply) })
}
