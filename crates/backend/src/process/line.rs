//! The pipes to a running program, and the threads that tend them.
//!
//! One thread writes its calls and another reads its replies, so a program that has stopped
//! reading blocks nobody. A third kills it once a call has outstayed its deadline. Killing is the
//! only answer to any breach of the protocol, and fails every call that is open.
//!
//! A killed program can take minutes to go, say in a wait on a device. Only the third thread waits
//! for that, and it holds no lock meanwhile. A fourth thread logs the program's standard error.

use std::collections::BTreeMap;
use std::io::{BufReader, ErrorKind};
use std::process::{Child, ChildStdin, ChildStdout, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use coppice_proof::Cancelled;
use parking_lot::Mutex;

use super::{Deadlines, TICK, group, output};
use crate::Program;
use crate::wire::{self, Call, Empty, Reply, call, reply};

/// How many ticks a program that has closed its pipes gets to show its exit status.
const TICKS_TO_EXIT: u32 = 20;
/// How long to wait for the end of a killed program's standard error. A process that has left the
/// group can keep that stream open.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(10);

/// What is left of a program in the operating system.
#[derive(Clone, Debug)]
pub(crate) struct Remains(Weak<()>);

impl Remains {
    pub(crate) fn are_gone(&self) -> bool {
        self.0.strong_count() == 0
    }
}

#[derive(Debug)]
pub(super) struct Line {
    pub(super) process_id: u32,
    pub(super) remains: Remains,
    shared: Arc<Shared>,
    /// It holds a call and a cancel for each caller's thread at most.
    outbox: mpsc::Sender<Call>,
    /// Disconnects once all of the program's standard error is in the log.
    output_ended: Mutex<mpsc::Receiver<()>>,
}

#[derive(Debug)]
struct Shared(Mutex<Life>);

#[derive(Debug)]
struct Life {
    /// The thread that waits for it takes it, once it has been killed.
    child: Option<Child>,
    /// Used only once, before any wait, so that the id cannot have passed to another process.
    kill: Option<fn(&mut Child)>,
    next_id: u64,
    open: BTreeMap<u64, Open>,
    death: Option<String>,
    died_during_a_job: bool,
}

#[derive(Debug)]
struct Open {
    reply: mpsc::SyncSender<reply::Kind>,
    since: Instant,
    allowed: Duration,
    is_cancelled: bool,
    is_job: bool,
}

impl Line {
    pub(super) fn open(program: &Program) -> std::io::Result<Self> {
        Self::open_with(program, group::kill)
    }

    fn open_with(program: &Program, kill: fn(&mut Child)) -> std::io::Result<Self> {
        let mut command = program.command();
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = group::spawn(&mut command)?;
        let errors = child.stderr.take().expect("it is piped");
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let (process_id, presence) = (child.id(), Arc::new(()));
        let (child, kill) = (Some(child), Some(kill));
        let life = Life {
            child,
            kill,
            next_id: 0,
            open: BTreeMap::new(),
            death: None,
            died_during_a_job: false,
        };
        let (is_logging, output_ended) = mpsc::channel();
        let (outbox, calls) = mpsc::channel();
        let remains = Remains(Arc::downgrade(&presence));
        let line = Self {
            process_id,
            remains,
            shared: Arc::new(Shared(Mutex::new(life))),
            outbox,
            output_ended: output_ended.into(),
        };

        let thread = || (thread::Builder::new().name("backend".into()), line.shared.clone());
        let (builder, shared) = thread();
        builder.spawn(move || shared.write(input, &calls))?;
        let (builder, shared) = thread();
        builder.spawn(move || shared.read(output))?;
        let (builder, shared) = thread();
        builder.spawn(move || {
            shared.enforce_deadlines();
            let child = shared.0.lock().child.take();
            _ = child.expect("only this thread takes it").wait();
            drop(presence);
        })?;
        thread().0.spawn(move || {
            output::forward(process_id, errors);
            drop(is_logging);
        })?;
        Ok(line)
    }

    /// Fails only if the program dies. A cancelled job returns once the program has answered it or has
    /// been killed, since it holds its memory until then. Any other cancelled call returns at once.
    pub(super) fn call(
        &self,
        kind: call::Kind,
        deadlines: &Deadlines,
        cancelled: Cancelled<'_>,
    ) -> Result<reply::Kind, String> {
        let (reply, replied) = mpsc::sync_channel(1);
        let (allowed, is_job) = (deadlines.of(&kind), kind.is_job());
        let open = Open { reply, since: Instant::now(), allowed, is_cancelled: false, is_job };
        let id = self.shared.0.lock().begin(open)?;
        // If the writer has gone, so has the program, and the wait below says why.
        let _ = self.outbox.send(Call { id, kind: Some(kind) });
        loop {
            match replied.recv_timeout(TICK) {
                Ok(reply) => return Ok(reply),
                Err(RecvTimeoutError::Timeout) if cancelled() => break,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(self.death().expect("only death drops calls"));
                }
            }
        }
        if let Some(open) = self.shared.0.lock().open.get_mut(&id) {
            (open.since, open.allowed, open.is_cancelled) =
                (Instant::now(), deadlines.cancel, true);
            let _ = self.outbox.send(Call { id, kind: Some(call::Kind::Cancel(Empty {})) });
        }
        if is_job {
            _ = replied.recv();
        }
        Ok(reply::Kind::Cancelled(Empty {}))
    }

    pub(super) fn death(&self) -> Option<String> {
        self.shared.0.lock().death.clone()
    }

    pub(super) fn died_during_a_job(&self) -> bool {
        self.shared.0.lock().died_during_a_job
    }

    /// Waits until a killed program's last lines are in the log, since they may explain its failure.
    pub(super) fn wait_for_output(&self) {
        _ = self.output_ended.lock().recv_timeout(OUTPUT_TIMEOUT);
    }

    pub(super) fn is_idle(&self) -> bool {
        self.shared.0.lock().open.is_empty()
    }

    pub(super) fn kill(&self, reason: &str) {
        self.shared.0.lock().end(reason);
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.kill("it is no longer needed");
    }
}

impl Shared {
    fn write(&self, mut input: ChildStdin, calls: &mpsc::Receiver<Call>) {
        match calls.iter().try_for_each(|call| wire::write(&mut input, &call)) {
            Err(error) if error.kind() != ErrorKind::BrokenPipe => {
                self.0.lock().end(&format!("a call cannot be written: {error}"));
            }
            _ => self.note_exit(),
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
        match breach {
            Some(breach) => self.0.lock().end(&breach),
            None => self.note_exit(),
        }
    }

    /// The program has ended by itself, or has closed a pipe as it then does.
    fn note_exit(&self) {
        for _ in 0..TICKS_TO_EXIT {
            let mut life = self.0.lock();
            if life.death.is_some() {
                return;
            }
            // A cancel may cross the crash that its job causes.
            life.died_during_a_job |= life.open.values().any(|open| open.is_job);
            life.kill();
            if let Some(Ok(Some(status))) = life.child.as_mut().map(Child::try_wait) {
                return life.end(&format!("it ended ({status})"));
            }
            drop(life);
            thread::sleep(TICK);
        }
        self.0.lock().end("it ended, or closed its pipes");
    }

    /// Time is counted in ticks, so that a pause of the whole machine is not the program's fault.
    fn enforce_deadlines(&self) {
        let mut ticks_since_a_crash = 0;
        loop {
            let asleep_since = Instant::now();
            thread::sleep(4 * TICK);
            let paused_for = asleep_since.elapsed().saturating_sub(8 * TICK);
            let mut life = self.0.lock();
            if life.death.is_some() {
                return;
            }
            // A process that the program has started can keep the pipes open. Last replies get time to be read.
            ticks_since_a_crash +=
                4 * u32::from(life.child.as_ref().is_some_and(group::has_crashed));
            if ticks_since_a_crash >= TICKS_TO_EXIT {
                drop(life);
                return self.note_exit();
            }
            life.open.values_mut().for_each(|open| open.since += paused_for);
            if let Some(open) = life.open.values().find(|open| open.since.elapsed() > open.allowed)
            {
                let offence = if open.is_cancelled { "ignored a cancel" } else { "did not answer" };
                let reason = format!("it {offence} for {:.1?}", open.allowed);
                life.end(&reason);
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

    fn kill(&mut self) {
        if let Some((kill, child)) = self.kill.take().zip(self.child.as_mut()) {
            kill(child);
        }
    }

    fn end(&mut self, reason: &str) {
        self.kill();
        self.death.get_or_insert_with(|| reason.into());
        self.died_during_a_job |= self.open.values().any(|open| open.is_job && !open.is_cancelled);
        self.open.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crash_is_noticed_though_a_helper_of_the_program_keeps_its_pipes_open() {
        let program = Program::new("sh", ["-c", "exec 3<&0; sleep 600 & exit 7"]);
        let deadlines = Deadlines { check: Duration::from_mins(1), ..Deadlines::default() };
        let reply =
            Line::open(&program).unwrap().call(call::Kind::Ping(Empty {}), &deadlines, &|| false);
        assert_eq!(reply, Err("it ended (exit status: 7)".into()));
    }

    #[test]
    fn a_crash_is_its_job_s_though_that_has_just_been_cancelled() {
        let job = || call::Kind::Merge(Default::default());
        let mut call = Vec::new();
        wire::write(&mut call, &Call { id: 1, kind: Some(job()) }).unwrap();
        // It crashes at the cancel's first byte.
        let script = format!("head -c {} > /dev/null; exit 1", call.len() + 1);
        let line = Line::open(&Program::new("sh", ["-c", &script])).unwrap();
        let deadlines = Deadlines { cancel: Duration::from_mins(1), ..Deadlines::default() };
        assert_eq!(line.call(job(), &deadlines, &|| true), Ok(reply::Kind::Cancelled(Empty {})));
        assert!(line.died_during_a_job());
    }

    #[test]
    fn a_program_that_is_slow_to_die_holds_up_nobody() {
        // The signal does nothing, as to another user's process. It ends when its input is closed.
        let program = Program::new("sh", ["-c", "cat > /dev/null; exit"]);
        let line = Line::open_with(&program, |_| {}).unwrap();
        let remains = line.remains.clone();
        let (done, is_done) = mpsc::channel();
        thread::spawn(move || {
            let deadlines = Deadlines { check: Duration::ZERO, ..Deadlines::default() };
            let reply = line.call(call::Kind::Ping(Empty {}), &deadlines, &|| false);
            done.send((reply, line.death(), line)).unwrap();
        });
        let patience = Duration::from_mins(1);
        let (reply, death, line) = is_done.recv_timeout(patience).expect("the call has ended");
        assert_eq!(reply, Err(death.unwrap()));
        assert!(!remains.are_gone());

        drop(line);
        let began = Instant::now();
        while !remains.are_gone() {
            assert!(began.elapsed() < patience, "nobody waited for it");
            thread::sleep(TICK);
        }
    }
}
