//! The version of the running program. Only its `main` knows the commit.

use std::sync::OnceLock;

static VERSION: OnceLock<&str> = OnceLock::new();

/// Names the program's release and commit, as in `0.2.0+1a2b3c4d`. Only the first call counts.
pub fn set_version(version: &'static str) {
    _ = VERSION.set(version);
}

/// What [`set_version`] was given, or else the release alone.
pub fn version() -> &'static str {
    VERSION.get().unwrap_or(&env!("CARGO_PKG_VERSION"))
}
