//! A backend's standard error, which goes into its host's log.
//!
//! A backend does not share its host's stream. If nobody read that stream, the backend would block
//! at its next line, and be killed for a missed deadline.

use std::io::{BufRead, BufReader, Read};

/// The target of the log events, at level `INFO`, that carry a backend's standard error.
pub const OUTPUT_TARGET: &str = "coppice_backend::output";

/// A longer line is logged in pieces, so output with no line ends takes bounded memory.
const LONGEST_LINE_BYTES: u64 = 4 << 10;

/// Logs each line of `output`, until every process that can write to it has ended.
pub(super) fn forward(process_id: u32, output: impl Read) {
    let (mut output, mut line) = (BufReader::new(output), Vec::new());
    while let Ok(1..) = (&mut output).take(LONGEST_LINE_BYTES).read_until(b'\n', &mut line) {
        let text = String::from_utf8_lossy(&line).trim_end().replace(char::is_control, " ");
        tracing::info!(target: OUTPUT_TARGET, backend = process_id, "{text}");
        line.clear();
    }
}
