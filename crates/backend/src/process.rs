//! One run of a backend program.
//!
//! One thread writes its calls and another reads its replies, so a program that has stopped
//! reading blocks nobody. A third kills it once a call has outstayed its deadline. Killing is the
//! only answer to any breach of the protocol, and fails every call that is open.

use std::collections::BTreeMap;
use std::io::{BufReader, ErrorKind};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, ChildStdout, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use coppice_proof::{Cancelled, CheckError, ProveError};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use parking_lot::Mutex;

use crate::wire::{self, Call, Empty, Reply, call, reply};
use crate::{Greeting, Program, Purpose};

/// How often deadlines and cancellations are looked at.
pub(crate) const TICK: Duration = Duration::from_millis(25);

/// How long a backend may take before it is killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deadlines {
    /// To greet, which it does once its circuits are built.
    pub start: Duration,
    /// To check one proof or one profile, or to answer a ping.
    pub check: Duration,
    /// To run a whole batch.
    pub batch: Duration,
    /// To prove one job. Its lease usually ends sooner, and cancels it.
    pub prove: Duration,
    /// To stop a job that is cancelled. A program that was slower than this to start gets that
    /// long instead, since killing it sooner would cost more CPU than it saves.
    pub cancel: Duration,
}

impl Default for Deadlines {
    fn default() -> Self {
        Self {
            start: Duration::from_mins(10),
            check: Duration::from_secs(10),
            batch: Duration::from_mins(1),
            prove: Duration::from_hours(1),
            cancel: Duration::from_secs(5),
        }
    }
}

/// A running backend. Dropping it kills the program, and whatever that has started.
#[derive(Debug)]
pub struct Process {
    line: Line,
    greeting: Greeting,
    deadlines: Deadlines,
}

#[derive(Debug)]
struct Line {
    shared: Arc<Shared>,
    /// It holds a call and a cancel for each caller's thread at most.
    outbox: mpsc::Sender<Call>,
}

#[derive(Debug)]
struct Shared(Mutex<Life>);

#[derive(Debug)]
struct Life {
    child: Child,
    next_id: u64,
    open: BTreeMap<u64, Open>,
    death: Option<String>,
}

#[derive(Debug)]
struct Open {
    reply: mpsc::SyncSender<reply::Kind>,
    since: Instant,
    allowed: Duration,
    is_cancelled: bool,
}

impl Process {
    /// Starts `program` and waits for its greeting, unless it is `cancelled` first.
    pub fn start(
        program: &Program,
        purpose: Purpose,
        mut deadlines: Deadlines,
        cancelled: Cancelled<'_>,
    ) -> Result<Self, String> {
        let started = Instant::now();
        let line = Line::open(program).map_err(|error| format!("cannot run {program}: {error}"))?;
        let hello = wire::Hello { protocol: wire::VERSION, proves: purpose == Purpose::Prove };
        let greeting = match line.call(call::Kind::Hello(hello), &deadlines, cancelled) {
            Ok(reply::Kind::Greeting(greeting)) => greeting.try_into(),
            Ok(reply::Kind::Failed(reason)) => Err(wire::printable(&reason)),
            Ok(_) => Err("its first reply is not a greeting".into()),
            Err(death) => Err(death),
        };
        let greeting = greeting.map_err(|reason| format!("{program} did not start: {reason}"))?;
        deadlines.cancel = deadlines.cancel.max(started.elapsed());
        Ok(Self { line, greeting, deadlines })
    }

    /// What the program said of itself.
    pub fn greeting(&self) -> &Greeting {
        &self.greeting
    }

    /// Makes one call, and gives its reply unless that is `rejected`, `failed` or `cancelled`.
    pub fn call(
        &self,
        call: call::Kind,
        cancelled: Cancelled<'_>,
    ) -> Result<reply::Kind, ProveError> {
        let unavailable = |reason| Err(CheckError::Unavailable(reason).into());
        match self.line.call(call, &self.deadlines, cancelled) {
            Ok(reply::Kind::Cancelled(_)) if cancelled() => Err(ProveError::Cancelled),
            Ok(reply::Kind::Cancelled(_)) => unavailable("it dropped a call unasked".into()),
            Ok(reply::Kind::Rejected(reason)) => {
                Err(CheckError::Rejected(wire::printable(&reason)).into())
            }
            Ok(reply::Kind::Failed(reason)) => unavailable(wire::printable(&reason)),
            Ok(reply) => Ok(reply),
            Err(death) => unavailable(death),
        }
    }

    /// The operating system's id for it.
    pub fn id(&self) -> u32 {
        self.line.shared.0.lock().child.id()
    }

    /// Why the program has ended, if it has.
    pub fn death(&self) -> Option<String> {
        self.line.shared.0.lock().death.clone()
    }

    /// Whether it owes no reply, not even for a call that was cancelled.
    pub fn is_idle(&self) -> bool {
        self.line.shared.0.lock().open.is_empty()
    }

    /// Ends the program, for `reason`.
    pub(crate) fn kill(&self, reason: &str) {
        self.line.shared.0.lock().end(Some(reason));
    }
}

impl Line {
    fn open(program: &Program) -> std::io::Result<Self> {
        let mut command = program.command();
        // In a group of its own, so that killing a script kills the prover behind it.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        let mut child = command.spawn()?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let life = Life { child, next_id: 0, open: BTreeMap::new(), death: None };
        let (outbox, calls) = mpsc::channel();
        let line = Self { shared: Arc::new(Shared(Mutex::new(life))), outbox };

        let thread = || (thread::Builder::new().name("backend".into()), line.shared.clone());
        let (builder, shared) = thread();
        builder.spawn(move || shared.write(input, &calls))?;
        let (builder, shared) = thread();
        builder.spawn(move || shared.read(output))?;
        let (builder, shared) = thread();
        builder.spawn(move || shared.enforce_deadlines())?;
        Ok(line)
    }

    /// Fails only if the program dies. A cancelled call is answered at once, on its behalf.
    fn call(
        &self,
        kind: call::Kind,
        deadlines: &Deadlines,
        cancelled: Cancelled<'_>,
    ) -> Result<reply::Kind, String> {
        let (reply, replied) = mpsc::sync_channel(1);
        let allowed = deadlines.of(&kind);
        let open = Open { reply, since: Instant::now(), allowed, is_cancelled: false };
        let id = self.shared.0.lock().begin(open)?;
        // If the writer has gone, so has the program, and the wait below says why.
        let _ = self.outbox.send(Call { id, kind: Some(kind) });
        loop {
            match replied.recv_timeout(TICK) {
                Ok(reply) => return Ok(reply),
                Err(RecvTimeoutError::Timeout) if cancelled() => break,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(self
                        .shared
                        .0
                        .lock()
                        .death
                        .clone()
                        .expect("only death drops calls"));
                }
            }
        }
        if let Some(open) = self.shared.0.lock().open.get_mut(&id) {
            (open.since, open.allowed, open.is_cancelled) =
                (Instant::now(), deadlines.cancel, true);
            let _ = self.outbox.send(Call { id, kind: Some(call::Kind::Cancel(Empty {})) });
        }
        Ok(reply::Kind::Cancelled(Empty {}))
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.shared.0.lock().end(Some("it is no longer needed"));
    }
}

impl Deadlines {
    fn of(&self, call: &call::Kind) -> Duration {
        use call::Kind;
        match call {
            Kind::Hello(_) => self.start,
            Kind::Ping(_) | Kind::Validate(_) | Kind::Check(_) | Kind::Cancel(_) => self.check,
            Kind::Describe(_) | Kind::CheckFinal(_) => self.batch,
            Kind::ProveLeaf(_) | Kind::Merge(_) => self.prove,
        }
    }
}

impl Shared {
    fn write(&self, mut input: ChildStdin, calls: &mpsc::Receiver<Call>) {
        match calls.iter().try_for_each(|call| wire::write(&mut input, &call)) {
            Err(error) if error.kind() != ErrorKind::BrokenPipe => {
                self.0.lock().end(Some(&format!("a call cannot be written: {error}")));
            }
            _ => self.0.lock().end(None),
        }
    }

    fn read(&self, output: ChildStdout) {
        let mut output = BufReader::new(output);
        let breach = loop {
            let (id, kind) = match wire::read(&mut output) {
                Ok(Reply { id, kind: Some(kind) }) => (id, kind),
                Ok(_) => break Some("a reply is of no known kind".into()),
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => break None,
                Err(error) => break Some(format!("{error}; does it print on standard output?")),
            };
            match self.0.lock().open.remove(&id) {
                Some(open) => _ = open.reply.try_send(kind),
                None => break Some("it answered a call that is not open".to_owned()),
            }
        };
        self.0.lock().end(breach.as_deref());
    }

    /// Time is counted in ticks, so that a pause of the whole machine is not the program's fault.
    fn enforce_deadlines(&self) {
        loop {
            let asleep_since = Instant::now();
            thread::sleep(4 * TICK);
            let paused_for = asleep_since.elapsed().saturating_sub(8 * TICK);
            let mut life = self.0.lock();
            if life.death.is_some() {
                return;
            }
            life.open.values_mut().for_each(|open| open.since += paused_for);
            if let Some(open) = life.open.values().find(|open| open.since.elapsed() > open.allowed)
            {
                let offence = if open.is_cancelled { "ignored a cancel" } else { "did not answer" };
                let reason = format!("it {offence} for {:.1?}", open.allowed);
                life.end(Some(&reason));
            }
        }
    }
}

impl Life {
    fn begin(&mut self, open: Open) -> Result<u64, String> {
        if let Some(death) = &self.death {
            return Err(death.clone());
        }
        self.next_id += 1;
        self.open.insert(self.next_id, open);
        Ok(self.next_id)
    }

    /// Without a `reason`, the program ended by itself.
    fn end(&mut self, reason: Option<&str>) {
        if self.death.is_some() {
            return;
        }
        // The child has not been waited for, so its id cannot have passed to another process.
        let _ = killpg(Pid::from_raw(self.child.id().cast_signed()), Signal::SIGKILL);
        let _ = self.child.kill();
        let status = self.child.wait().map_or_else(|error| error.to_string(), |it| it.to_string());
        self.death = Some(reason.map_or_else(|| format!("it ended ({status})"), String::from));
        self.open.clear();
    }
}
