//! Logs on stderr, filtered by `COPPICE_LOG` or else `RUST_LOG`.

use std::env;
use std::io::{self, IsTerminal};

use coppice_backend::OUTPUT_TARGET;
use tracing::Level;
use tracing_subscriber::EnvFilter;

use crate::output::Output;
use crate::streams::Stderr;

/// Logs Coppice's own crates at `level`, backends' output and other crates' errors, unless the user
/// says otherwise.
pub(crate) fn start(level: Level, output: Output) {
    let chosen = env::var("COPPICE_LOG").or_else(|_| env::var("RUST_LOG")).ok();
    // A module's path fills half a line, and helps only those who filter by it.
    let shows_modules = output.json || chosen.is_some();
    let directives =
        chosen.unwrap_or_else(|| format!("error,coppice={level},{OUTPUT_TARGET}=info"));
    let logs = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(directives))
        .with_target(shows_modules)
        .with_writer(|| Stderr)
        // It would report a failed write on the same stream, and panic there.
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal());
    if output.json { logs.json().init() } else { logs.init() }
}
