//! The crate against a real anvil and the real contracts.

mod deposits;
mod world;
