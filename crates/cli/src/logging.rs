//! Logs on stderr, filtered by `COPPICE_LOG` or else `RUST_LOG`.

use std::env;
use std::io::{self, IsTerminal};

use tracing::Level;
use tracing_subscriber::EnvFilter;

use crate::output::Output;

/// Logs Coppice's own crates at `level`, and other crates' errors, unless the user says otherwise.
pub(crate) fn start(level: Level, output: Output) {
    let directives = env::var("COPPICE_LOG")
        .or_else(|_| env::var("RUST_LOG"))
        .unwrap_or_else(|_| format!("error,coppice={level}"));
    let logs = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(directives))
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal());
    if output.json { logs.json().init() } else { logs.init() }
}
