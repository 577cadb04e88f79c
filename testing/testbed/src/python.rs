//! Python with pinned packages, for tests that meet Coppice as another language does.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use coppice_proof::Digest;

use crate::run_within;

/// Ample for a few packages on a slow line.
const INSTALLING: Duration = Duration::from_mins(15);

/// The interpreter of a virtual environment that holds `requirements`. The first test to ask makes
/// it in Cargo's target directory, which needs the network.
///
/// It is absent only on a machine with no suitable Python, and never in continuous integration.
pub fn python(requirements: &Path) -> Option<PathBuf> {
    let probe = Command::new("python3").args(["-c", "import ensurepip, tomllib"]).output();
    if !probe.is_ok_and(|probe| probe.status.success()) {
        let need = "Python 3.11 or later, with venv";
        assert!(std::env::var_os("CI").is_none(), "continuous integration must install {need}");
        eprintln!("this test is left out: it needs {need}");
        return None;
    }
    let wanted = fs::read(requirements).expect("the requirements can be read");
    let program = std::env::current_exe().expect("a test knows where it is");
    let mut folders = program.ancestors().filter(|folder| !folder.ends_with("deps"));
    let target = folders.nth(2).expect("a test is in target/PROFILE, or in its deps");
    let home = target.join("python").join(&Digest::of(&wanted).to_string()[2..18]);
    let (python, finished) = (home.join("bin/python"), home.join("finished"));

    fs::create_dir_all(&home).expect("the target directory can be written");
    let turn = File::create(home.with_extension("lock")).expect("the same");
    turn.lock().expect("a file can be locked");
    if !(finished.exists() && python.exists()) {
        run(Command::new("python3").args(["-m", "venv", "--clear"]).arg(&home));
        run(Command::new(&python).args(["-m", "pip", "install", "-qr"]).arg(requirements));
        fs::write(finished, "").expect("the same");
    }
    Some(python)
}

fn run(command: &mut Command) {
    let output = run_within(INSTALLING, command);
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?} failed:\n{complaint}");
}
