//! Compiles a guest with an ordinary rustc, and no vendor's toolchain.
//!
//! The zkVM's target has no prebuilt standard library, so Cargo builds one from its source
//! (`-Zbuild-std`, which `RUSTC_BOOTSTRAP` allows on a stable compiler). The user's toolchain is
//! never changed.

use std::env;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use coppice_proof::Digest;

/// OpenVM's guests use the RV32IM target that rustc has built in, with these flags.
const TARGET: &str = "riscv32im-risc0-zkvm-elf";
const FLAGS: [&str; 5] = [
    "-Cpasses=lower-atomic",
    "-Cpanic=abort",
    "--cfg=getrandom_backend=\"custom\"",
    "-Clink-arg=-Ttext=0x00200800",
    "-Clink-arg=--fatal-warnings",
];
/// Where a sysroot has the standard library's source.
const LIBRARY: &str = "lib/rustlib/src/rust/library";
/// The `bin/rustc` of a sysroot that has no compiler of its own.
const RUSTC_IN_SYSROOT: &str = "#!/bin/sh\nexec \"$0.real\" --sysroot \"${0%/bin/rustc}\" \"$@\"\n";
/// Set to 1, it allows that source to be fetched from conda-forge.
const MAY_FETCH: &str = "COPPICE_ZKVM_FETCH_SOURCE";

/// Builds the one binary of the package in the folder `guest`, and returns the ELF file.
///
/// A lock file is obeyed if there is one, since the program's key depends on every version.
/// Integer overflow panics, unless the guest's `[profile.release]` sets `overflow-checks`.
pub fn build_guest(guest: &Path) -> Result<Vec<u8>> {
    ensure!(guest.join("Cargo.toml").exists(), "{} has no Cargo.toml", guest.display());
    let mut cargo = release_build(guest)?;
    cargo.args(["--target", TARGET]);
    cargo.args(guest.join("Cargo.lock").exists().then_some("--locked"));
    cargo.args(["-Zbuild-std=std,panic_abort", "-Zbuild-std-features=compiler-builtins-mem"]);
    // The program is published, so it should name no folder of this machine.
    cargo.args(["-Ztrim-paths", "--config", "profile.release.trim-paths=true"]);
    cargo.args(["--config", "profile.release.strip=true"]);
    cargo.arg("--message-format=json-render-diagnostics");
    cargo.env("RUSTC_BOOTSTRAP", "1").env("CARGO_ENCODED_RUSTFLAGS", FLAGS.join("\x1f"));
    cargo.env("RUSTC", sysroot_with_source(guest)?.join("bin/rustc"));

    let messages = output(&mut cargo)?;
    let messages = messages.lines().flat_map(serde_json::from_str::<serde_json::Value>);
    let programs = messages.filter_map(|it| it["executable"].as_str().map(PathBuf::from));
    match &programs.collect::<Vec<_>>()[..] {
        [program] => Ok(fs::read(program)?),
        programs => bail!("a guest's package has one binary, and this has {}", programs.len()),
    }
}

/// `cargo build --release`, with overflow checks by default. With Cargo's default, a subtraction that
/// panics in the author's tests would wrap in the zkVM, and have a valid proof.
fn release_build(guest: &Path) -> Result<Command> {
    // Cargo reads profiles only from the workspace's root, and `--config` overrides them.
    let locate = ["locate-project", "--workspace", "--message-format=plain"];
    let root = output(tool("cargo", guest).args(locate))?;
    let manifest: toml::Value = toml::from_str(&fs::read_to_string(&root)?).context(root)?;
    let path = ["profile", "release", "overflow-checks"];
    let choice = path.iter().try_fold(&manifest, |table, key| table.get(key));

    let mut cargo = tool("cargo", guest);
    cargo.args(["build", "--release"]);
    if choice.is_none() {
        cargo.args(["--config", "profile.release.overflow-checks=true"]);
    }
    Ok(cargo)
}

/// A tool of the toolchain that the guest's folder chooses, also under another toolchain's Cargo.
fn tool(name: &str, guest: &Path) -> Command {
    let mut command = Command::new(name);
    command.current_dir(guest).env_remove("RUSTUP_TOOLCHAIN");
    command
}

/// The compiler's own sysroot if that has the source. Otherwise one in the user's cache, with the
/// source of the same version and links to the same compiler, which so gives the same program.
fn sysroot_with_source(guest: &Path) -> Result<PathBuf> {
    let ask = |question| output(tool("rustc", guest).arg(question));
    let (own, version) = (PathBuf::from(ask("--print=sysroot")?), ask("--version")?);
    if own.join(LIBRARY).exists() {
        return Ok(own);
    }
    let release = version.split(' ').nth(1).context("rustc has no version")?;
    let compiler = hex::encode(&Digest::of_value("rustc", &(&own, &version)).0[..4]);
    let sysroot = cache()?.join(format!("rust-{release}-{compiler}"));
    let rustc = sysroot.join("bin/rustc");
    if rustc.exists() {
        return Ok(sysroot);
    }
    ensure!(
        env::var(MAY_FETCH).is_ok_and(|value| value == "1"),
        "a guest is built with the standard library's source, which {version} lacks.\n\
         Run `rustup component add rust-src` in {}.\n\
         Or set {MAY_FETCH}=1, to have micromamba fetch it (5 MB) from conda-forge into {}",
        guest.display(),
        sysroot.display()
    );
    fs::create_dir_all(cache()?)?;
    let lock = File::create(sysroot.with_added_extension("lock"))?;
    lock.lock()?;
    if !rustc.exists() {
        // What an interrupted run has left, if anything.
        let _ = fs::remove_dir_all(&sysroot);
        let mut fetch = Command::new("micromamba");
        fetch.args(["create", "--quiet", "--yes", "--channel", "conda-forge", "--prefix"]);
        output(fetch.arg(&sysroot).arg(format!("rust-src=={release}")))?;
        let host = Path::new("lib/rustlib").join(ask("--print=host-tuple")?);
        symlink(own.join(&host), sysroot.join(&host))?;
        fs::create_dir_all(sysroot.join("bin"))?;
        symlink(own.join("bin/rustc"), rustc.with_extension("real"))?;
        // It comes last, and so marks the sysroot as complete.
        let partial = rustc.with_extension("partial");
        fs::write(&partial, RUSTC_IN_SYSROOT)?;
        fs::set_permissions(&partial, Permissions::from_mode(0o755))?;
        fs::rename(partial, rustc)?;
    }
    Ok(sysroot)
}

fn cache() -> Result<PathBuf> {
    let home = env::home_dir().map(|home| home.join(".cache"));
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or(home);
    Ok(cache.context("set HOME or XDG_CACHE_HOME")?.join("coppice"))
}

/// The standard output of `command`, which must succeed. Its standard error is shown.
fn output(command: &mut Command) -> Result<String> {
    let name = command.get_program().display().to_string();
    let output = command.stderr(Stdio::inherit()).output();
    let output = output.with_context(|| format!("cannot run {name}"))?;
    ensure!(output.status.success(), "{name} failed ({})", output.status);
    Ok(String::from_utf8(output.stdout)?.trim().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether `1 - 2` panics in a member of a workspace with this release `profile`, built natively.
    fn overflow_panics(profile: &str) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let (root, guest) = (folder.path(), folder.path().join("guest"));
        fs::create_dir_all(guest.join("src")).unwrap();
        let workspace = format!(
            "[workspace]\nmembers = ['guest']\nresolver = '3'\n[profile.release]\n{profile}"
        );
        fs::write(root.join("Cargo.toml"), workspace).unwrap();
        fs::copy("../merge/rust-toolchain.toml", root.join("rust-toolchain.toml")).unwrap();
        fs::write(guest.join("Cargo.toml"), "[package]\nname = 'guest'\nedition = '2024'").unwrap();
        let source = "fn main() { std::hint::black_box(std::env::args().len() - 2); }";
        fs::write(guest.join("src/main.rs"), source).unwrap();

        output(release_build(&guest).unwrap().arg("--target-dir=target")).unwrap();
        let run = Command::new(guest.join("target/release/guest")).output().unwrap();
        !run.status.success()
    }

    #[test]
    fn overflow_panics_unless_the_guest_chooses_otherwise() {
        assert!(overflow_panics(""));
        assert!(overflow_panics("overflow-checks = true"));
        assert!(!overflow_panics("overflow-checks = false"));
    }
}
