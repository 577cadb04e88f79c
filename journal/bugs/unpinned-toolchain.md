# The check could fail on a newer Rust

**How it showed.** By reading: `cargo xtask check` denies warnings, and the README asked for "1.95 or later".

**Cause.** Each release of clippy has new lints, and no release was named.

**Fix.** `rust-toolchain.toml` names 1.95.0, which rustup then uses.

**Cost.** A user with another Rust downloads this one once.

**Test.** `the_toolchain_is_pinned_to_the_rust_that_the_workspace_names`.
