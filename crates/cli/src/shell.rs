//! Commands that we print for the user to paste.

use std::fmt::Display;

/// This program as the user called it, which after `cargo run` is not on the path.
pub(crate) fn program() -> String {
    quote(std::env::args_os().next().unwrap_or_else(|| "coppice".into()).display())
}

/// One word of a shell command. Strangers choose rollups' names, so this is not only for spaces.
pub(crate) fn quote(word: impl Display) -> String {
    let word = word.to_string().replace('\0', "");
    shlex::try_quote(&word).expect("only a NUL cannot be quoted").into_owned()
}
