//! Standard output and standard error, for commands whose work must not wait for a reader.
//!
//! A write to a full pipe or a stopped terminal blocks. So a long-running command puts each line
//! in a bounded queue, and one thread for each stream does the writing. Lines that do not fit are
//! dropped whole, and the log says how many once the reader is back. Other commands write directly,
//! since their output is their result.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{mem, panic, thread};

use parking_lot::{Condvar, Mutex};

/// About 20,000 lines of log, which outlasts the restart of a log collector.
const QUEUE_BYTES: usize = 4 << 20;
/// How long an exit waits for each stream's reader. Docker kills a process 10 s after it asks it to stop.
const EXIT_TIMEOUT: Duration = Duration::from_secs(4);

static STDOUT: OnceLock<Arc<LineQueue>> = OnceLock::new();
static STDERR: OnceLock<Arc<LineQueue>> = OnceLock::new();

/// From now on, no write to [`Stderr`] and no panic waits without a bound.
pub(crate) fn never_block() {
    STDERR.get_or_init(|| LineQueue::start("standard error", io::stderr()));
    panic::set_hook(Box::new(|panic| {
        let mut report = format!("thread '{}' {panic}\n", thread::current().name().unwrap_or("?"));
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            report += &backtrace.to_string();
        }
        _ = Stderr.write_all(report.as_bytes());
        // The process may abort next.
        drain();
    }));
}

/// Queues one line for standard output.
pub(crate) fn queue_for_stdout(line: &str) {
    let queue = STDOUT.get_or_init(|| LineQueue::start("standard output", io::stdout()));
    queue.push(format!("{line}\n").as_bytes());
}

/// Waits until the queued lines are written, unless nobody reads them.
pub(crate) fn drain() {
    [&STDOUT, &STDERR].into_iter().filter_map(OnceLock::get).for_each(|it| it.drain(EXIT_TIMEOUT));
}

/// Standard error: through its queue after [`never_block`], and otherwise directly. Each write
/// must consist of whole lines.
pub(crate) struct Stderr;

impl Write for Stderr {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        match STDERR.get() {
            Some(queue) => queue.push(lines),
            None => io::stderr().write_all(lines)?,
        }
        Ok(lines.len())
    }

    fn write_fmt(&mut self, lines: std::fmt::Arguments<'_>) -> io::Result<()> {
        self.write_all(lines.to_string().as_bytes())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Default)]
struct LineQueue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    lines: VecDeque<Vec<u8>>,
    /// The bytes of `lines`, and of the line that is being written. At most [`QUEUE_BYTES`].
    unwritten_bytes: usize,
    /// The lines dropped since the last report of a loss.
    dropped: u64,
}

impl LineQueue {
    fn start(name: &'static str, stream: impl Write + Send + 'static) -> Arc<Self> {
        let queue = Arc::<Self>::default();
        let writer = Arc::clone(&queue);
        thread::spawn(move || writer.write_to(name, stream));
        queue
    }

    fn push(&self, line: &[u8]) {
        let mut state = self.state.lock();
        if state.unwritten_bytes + line.len() > QUEUE_BYTES {
            state.dropped += 1;
            return;
        }
        state.unwritten_bytes += line.len();
        state.lines.push_back(line.into());
        self.changed.notify_all();
    }

    fn drain(&self, patience: Duration) {
        self.changed.wait_while_for(&mut self.state.lock(), |it| it.unwritten_bytes > 0, patience);
    }

    /// Holds no lock while it writes or logs.
    fn write_to(&self, name: &str, mut stream: impl Write) {
        loop {
            let mut state = self.state.lock();
            self.changed.wait_while(&mut state, |state| state.lines.is_empty());
            let line = state.lines.pop_front().expect("the wait ends when there is a line");
            // The report waits until it has room, or it would be dropped too.
            let has_room = state.unwritten_bytes < QUEUE_BYTES / 2;
            let dropped = if has_room { mem::take(&mut state.dropped) } else { 0 };
            drop(state);
            if dropped > 0 {
                tracing::warn!(dropped, "lines were dropped, because {name} was not read in time");
            }
            // A closed stream or a full disk is no reason to stop the work.
            _ = stream.write_all(&line);
            self.state.lock().unwritten_bytes -= line.len();
            self.changed.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn an_unread_stream_loses_whole_lines_within_a_bound_and_recovers() {
        const LINE_BYTES: usize = 1_000;
        let (reader, writer) = io::pipe().unwrap();
        let (queue, fitting) = (LineQueue::start("a pipe", writer), QUEUE_BYTES / LINE_BYTES);
        (0..3 * fitting).for_each(|number| queue.push(format!("{number:0999}\n").as_bytes()));
        queue.drain(Duration::ZERO);

        let lines = BufReader::new(reader).lines().map(Result::unwrap);
        let reader = thread::spawn(|| Vec::from_iter(lines.take_while(|line| line != "end")));
        queue.drain(Duration::from_mins(3));
        queue.push(b"end\n");
        let lines = reader.join().unwrap();
        assert!((fitting..2 * fitting).contains(&lines.len()), "{} lines", lines.len());
        assert!(lines.is_sorted() && lines.iter().all(|line| line.len() + 1 == LINE_BYTES));
    }
}
