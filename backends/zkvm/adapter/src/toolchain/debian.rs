//! Debian's `rustc-web`, a recent rustc that comes with its library's source.
//!
//! It is unpacked into a cache and not installed, so it needs no root and changes nothing else.

use std::env;
use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use anyhow::Result;

use super::output;

const PACKAGES: [&str; 2] = ["rustc-web", "rust-web-src"];
/// The dependencies that the compiler needs and a system lacks. Their names hold versions.
const DEPENDENCY_PREFIXES: [&str; 2] = ["libstd-rust-web", "libllvm"];

/// Makes `cargo` use that compiler, which is downloaded the first time.
pub(super) fn use_compiler(cargo: &mut Command, cache: &Path) -> Result<()> {
    let root = cache.join("rustc-web");
    let lock = File::create(cache.join("rustc-web.lock"))?;
    lock.lock()?;
    if !root.exists() {
        let scratch = cache.join("rustc-web.partial");
        let unpacked = unpack(&scratch).and_then(|()| Ok(fs::rename(scratch.join("root"), &root)?));
        fs::remove_dir_all(scratch)?;
        unpacked?;
    }
    let libraries = root.join("usr/lib");
    let own = libraries.join(format!("{}-linux-gnu", env::consts::ARCH));
    cargo.env("LD_LIBRARY_PATH", env::join_paths([own, libraries])?);
    cargo.env("RUSTC", root.join("usr/bin/rustc"));
    Ok(())
}

fn unpack(scratch: &Path) -> Result<()> {
    fs::create_dir_all(scratch.join("lists/partial"))?;
    // With package lists of its own, since the system's may be stale and only root can update them.
    let apt = |program: &str| {
        let mut command = Command::new(program);
        command.current_dir(scratch).args(["-q", "-o", "APT::Sandbox::User=root", "-o"]);
        command.arg(format!("Dir::State::Lists={}", scratch.join("lists").display()));
        command.arg("-o").arg(format!("Dir::Cache={}", scratch.display()));
        command
    };
    output(apt("apt-get").arg("update"))?;
    let closure = output(apt("apt-cache").args(["depends", "--recurse", "-i", PACKAGES[0]]))?;
    let is_needed = |name: &&str| DEPENDENCY_PREFIXES.iter().any(|it| name.starts_with(it));
    eprintln!("Fetching a compiler for guests, once: 140 MB to download, and 900 MB on disk.");
    output(apt("apt-get").arg("download").args(PACKAGES).args(closure.lines().filter(is_needed)))?;
    for entry in fs::read_dir(scratch)? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == "deb") {
            output(Command::new("dpkg-deb").arg("-x").arg(path).arg(scratch.join("root")))?;
        }
    }
    Ok(())
}
