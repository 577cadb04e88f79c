//! `coppice dev`, a prover with the native backend, and batchers as processes. `COPPICE` names the program,
//! which is otherwise the main workspace's debug build.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{env, fs, thread};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::anvil::Anvil;

const BATCHER: &str = env!("CARGO_BIN_EXE_coppice-evm");
const PATIENCE: Duration = Duration::from_secs(240);
const SCENARIO: &str = include_str!("../../../../zkvm/network.toml");

pub(crate) struct Network {
    _provers: Vec<Running>,
    _dev: Running,
    _ports: TcpListener,
    setting: Setting,
}

struct Setting {
    folder: TempDir,
    port: u16,
}

/// A process whose lines are read. Dropping it ends it.
pub(crate) struct Running {
    child: Child,
    lines: Receiver<String>,
    pub(crate) seen: Vec<String>,
}

impl Network {
    /// One server proves, and takes spans.
    pub(crate) fn start() -> Self {
        Self::with_machines(1, 8)
    }

    /// Merges that are held keep their slots, and must leave some for the leaves.
    pub(crate) fn with_machines(machines: u32, slots: u32) -> Self {
        let mut setting = Setting { folder: tempfile::tempdir().unwrap(), port: 0 };
        fs::write(setting.path("scenario.toml"), SCENARIO).unwrap();
        fs::write(setting.path("guest.elf"), "the native backend runs no file").unwrap();
        let (lock, port) = reserve_ports();
        setting.port = port;
        let arguments = format!("dev --scenario scenario.toml --port {}", setting.port);
        let mut dev = Running::start(&mut setting.command(&coppice(), &arguments));
        dev.wait_for("is running");
        setting.run("wallet new");
        setting.run("wallet faucet");
        setting.run("stake deposit 10000000");
        let start = |machine| {
            let arguments = format!("prover run --machine m{machine} --slots {slots}");
            let mut prover = setting.command(&coppice(), &arguments);
            Running::start(prover.env("COPPICE_ZKVM_JOBS", slots.to_string()))
        };
        Self { _provers: (0..machines).map(start).collect(), _dev: dev, _ports: lock, setting }
    }

    pub(crate) fn batcher(&self, anvil: &Anvil, arguments: &str) -> Running {
        self.batcher_with_leaves_of(usize::MAX, anvil, arguments)
    }

    /// A batcher whose backend refuses a leaf of over so many `cycles`.
    pub(crate) fn batcher_with_leaves_of(
        &self,
        cycles: usize,
        anvil: &Anvil,
        arguments: &str,
    ) -> Running {
        let arguments = format!("batcher heron --guest guest.elf --leaves 4 {arguments}");
        let mut command = self.setting.command(Path::new(BATCHER), &arguments);
        command.env("EVM_TEST_LEAF_CYCLES", cycles.to_string());
        Running::start(command.env("ETH_RPC_URL", &anvil.url))
    }

    /// Runs `coppice` as the rollup's operator.
    pub(crate) fn run(&self, arguments: &str) {
        self.setting.run(arguments);
    }

    /// From now until [`Network::release`], no batch of several leaves becomes final.
    pub(crate) fn hold(&self) {
        fs::write(self.setting.path("hold"), "").unwrap();
    }

    pub(crate) fn release(&self) {
        fs::remove_file(self.setting.path("hold")).unwrap();
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.setting.path(name)
    }

    pub(crate) fn has_proof(&self, sequence: u64) -> bool {
        self.setting.path(&format!("heron-{sequence}.proof")).exists()
    }
}

/// The first of ten free ports, from `COPPICE_DEV_PORT` on or else below the ephemeral ones.
/// The listener on the port before them keeps other tests out, as in Coppice's own tests.
fn reserve_ports() -> (TcpListener, u16) {
    let first = env::var("COPPICE_DEV_PORT").map_or(10_000, |port| port.parse().unwrap());
    let listen = |port: u16| TcpListener::bind(("127.0.0.1", port)).ok();
    let reserve = |lock| {
        let listener = listen(lock)?;
        (1..=10).all(|offset| listen(lock + offset).is_some()).then_some((listener, lock + 1))
    };
    (first..32_000).step_by(40).find_map(reserve).expect("no ports are free")
}

fn coppice() -> PathBuf {
    let built = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../target/debug/coppice");
    let coppice = env::var_os("COPPICE").map_or(built.into(), PathBuf::from);
    assert!(coppice.exists(), "{} is missing; run `cargo xtask zkvm evm`", coppice.display());
    coppice
}

impl Setting {
    fn run(&self, arguments: &str) {
        let output = self.command(&coppice(), arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn command(&self, program: &Path, arguments: &str) -> Command {
        let backend = Path::new(BATCHER).with_file_name("examples/native-backend");
        assert!(backend.exists(), "run `cargo build --examples` first");
        let mut command = Command::new(program);
        command.args(arguments.split_whitespace()).current_dir(&self.folder);
        command.env("COPPICE_BACKEND", format!("native={}", backend.display()));
        command.env("COPPICE_RPC_URL", format!("https://127.0.0.1:{}", self.port));
        command.env("COPPICE_HOME", self.folder.path()).env("COPPICE_PASSWORD", "play-money");
        command.env("EVM_TEST_HOLD", self.path("hold")).env("TMPDIR", self.folder.path());
        command
    }
}

impl Running {
    fn start(command: &mut Command) -> Self {
        let (reader, writer) = std::io::pipe().unwrap();
        command.stdin(Stdio::null()).stdout(writer.try_clone().unwrap()).stderr(writer);
        let (child, (sender, lines)) = (command.spawn().unwrap(), mpsc::channel());
        // Otherwise `command` would keep the pipe open.
        command.stdout(Stdio::null()).stderr(Stdio::null());
        let read = BufReader::new(reader).lines().map_while(Result::ok);
        thread::spawn(move || read.for_each(|line| drop(sender.send(line))));
        Self { child, lines, seen: Vec::new() }
    }

    /// The next line that has `text`.
    #[track_caller]
    pub(crate) fn wait_for(&mut self, text: &str) -> String {
        self.wait_for_any(&[text])
    }

    #[track_caller]
    pub(crate) fn wait_for_any(&mut self, texts: &[&str]) -> String {
        while let Ok(line) = self.lines.recv_timeout(PATIENCE) {
            println!("{line}");
            self.seen.push(line.clone());
            if texts.iter().any(|text| line.contains(text)) {
                return line;
            }
        }
        panic!("none of {texts:?} after:\n{}", self.seen.join("\n"));
    }

    /// Waits for its end, and returns whether it succeeded.
    pub(crate) fn finish(&mut self) -> bool {
        while let Ok(line) = self.lines.recv_timeout(PATIENCE) {
            self.seen.push(line);
        }
        self.child.wait().unwrap().success()
    }

    /// As in a crash.
    pub(crate) fn kill(mut self) {
        self.child.kill().unwrap();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Ok(None) = self.child.try_wait() {
            let _ = kill(Pid::from_raw(self.child.id() as i32), Signal::SIGTERM);
            let _ = self.child.wait();
        }
    }
}
