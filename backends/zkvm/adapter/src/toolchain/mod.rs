//! Compiles a guest with an ordinary rustc, and no vendor's toolchain.
//!
//! No zkVM target has a prebuilt standard library, so Cargo builds one from source (`-Zbuild-std`,
//! which `RUSTC_BOOTSTRAP` allows on a stable compiler).

mod debian;

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};

use crate::GuestTarget;

/// Builds the one binary of the package in `guest` with `feature`, and returns the ELF file's path.
pub(crate) fn build(guest: &Path, feature: &str, target: &GuestTarget) -> Result<PathBuf> {
    ensure!(guest.join("Cargo.toml").exists(), "{} has no Cargo.toml", guest.display());
    let sysroot = PathBuf::from(output(Command::new("rustc").args(["--print", "sysroot"]))?.trim());
    let host = output(Command::new("rustc").args(["--print", "host-tuple"]))?;
    let linker = sysroot.join("lib/rustlib").join(host.trim()).join("bin/rust-lld");
    ensure!(linker.exists(), "{} is missing; install Rust with rustup", linker.display());
    let linker = format!("-Clinker={}", linker.display());

    let mut cargo = Command::new("cargo");
    cargo.current_dir(guest).args(["build", "--release", "--features", feature]);
    cargo.args(["-Zbuild-std=std,panic_abort", "-Zbuild-std-features=compiler-builtins-mem"]);
    // The program is published, so it should name no folder of this machine.
    cargo.args(["-Ztrim-paths", "--config", "profile.release.trim-paths=true"]);
    cargo.args(["--config", "profile.release.strip=true"]);
    cargo.arg("--message-format=json-render-diagnostics");
    cargo.env("RUSTC_BOOTSTRAP", "1");
    cargo.env("CARGO_ENCODED_RUSTFLAGS", [&[&*linker], target.flags].concat().join("\x1f"));
    match target.specification {
        None => cargo.args(["--target", target.name]),
        Some(specification) => {
            let path = cache()?.join(target.name).with_added_extension("json");
            fs::write(&path, specification)?;
            cargo.args(["-Zjson-target-spec", "--target"]).arg(path)
        }
    };
    choose_compiler(&mut cargo, &sysroot)?;

    let messages = output(&mut cargo)?;
    let messages = messages.lines().flat_map(serde_json::from_str::<serde_json::Value>);
    let programs = messages.filter_map(|it| it["executable"].as_str().map(PathBuf::from));
    match &programs.collect::<Vec<_>>()[..] {
        [program] => Ok(program.clone()),
        programs => bail!("a guest's package has one binary, and this has {}", programs.len()),
    }
}

/// The user's own rustc if it has the library's source. Otherwise Debian's, which leaves the user's
/// toolchain as it is. Otherwise rustup is asked for the source.
fn choose_compiler(cargo: &mut Command, sysroot: &Path) -> Result<()> {
    if sysroot.join("lib/rustlib/src/rust/library/Cargo.toml").exists() {
        return Ok(());
    }
    let Err(error) = debian::use_compiler(cargo, &cache()?) else { return Ok(()) };
    eprintln!("Debian's rustc is not available ({error:#}). Adding rust-src to your toolchain.");
    output(Command::new("rustup").args(["component", "add", "rust-src"])).map(drop)
}

fn cache() -> Result<PathBuf> {
    let home = env::home_dir().map(|home| home.join(".cache"));
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or(home);
    let cache = cache.context("set HOME or XDG_CACHE_HOME")?.join("coppice");
    fs::create_dir_all(&cache)?;
    Ok(cache)
}

/// The standard output of `command`, which must succeed. Its standard error is shown.
fn output(command: &mut Command) -> Result<String> {
    let name = command.get_program().display().to_string();
    let output = command.stderr(Stdio::inherit()).output();
    let output = output.with_context(|| format!("cannot run {name}"))?;
    ensure!(output.status.success(), "{name} failed ({})", output.status);
    Ok(String::from_utf8(output.stdout)?)
}
