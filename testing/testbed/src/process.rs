//! Waiting for a child process within a time limit, so that a hang fails the test that met it.

use std::io::Read;
use std::process::{Child, Command, Output, Stdio};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const POLL: Duration = Duration::from_millis(5);

/// Runs `command` to its end. It panics with what was printed if that takes over `limit`.
#[track_caller]
pub fn run_within(limit: Duration, command: &mut Command) -> Output {
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    wait_within(limit, &format!("{command:?}"), &mut child.expect("the program starts"))
}

/// Waits until `child` has ended and its pipes have closed. After `limit` it kills the child, and
/// panics with its `name` and what it printed.
#[track_caller]
pub fn wait_within(limit: Duration, name: &str, child: &mut Child) -> Output {
    let deadline = Instant::now() + limit;
    let (stdout, stderr) = (Drain::new(child.stdout.take()), Drain::new(child.stderr.take()));
    while Instant::now() < deadline {
        if let Some(status) = child.try_wait().expect("it is this process's child")
            && stdout.reader.is_finished()
            && stderr.reader.is_finished()
        {
            return Output { status, stdout: stdout.bytes(), stderr: stderr.bytes() };
        }
        thread::sleep(POLL);
    }
    _ = child.kill();
    _ = child.wait();
    let printed = [stdout.bytes(), stderr.bytes()].concat();
    panic!("{name} has not ended after {limit:?}:\n{}", String::from_utf8_lossy(&printed));
}

/// Keeps a pipe empty, and shows what came through it even while it is still open.
struct Drain {
    bytes: Arc<Mutex<Vec<u8>>>,
    reader: JoinHandle<()>,
}

impl Drain {
    fn new(pipe: Option<impl Read + Send + 'static>) -> Self {
        let bytes = Arc::<Mutex<Vec<u8>>>::default();
        let kept = Arc::clone(&bytes);
        let reader = thread::spawn(move || {
            let (Some(mut pipe), mut buffer) = (pipe, [0; 8192]) else { return };
            while let Ok(count @ 1..) = pipe.read(&mut buffer) {
                kept.lock().extend(&buffer[..count]);
            }
        });
        Self { bytes, reader }
    }

    fn bytes(&self) -> Vec<u8> {
        self.bytes.lock().clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "\"sleep\" \"600\" has not ended")]
    fn a_command_that_hangs_fails_its_test_and_is_named() {
        run_within(Duration::from_millis(50), Command::new("sleep").arg("600"));
    }
}
