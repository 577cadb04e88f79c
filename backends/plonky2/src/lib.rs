//! Real recursive proofs for Coppice. README.md says what they prove, and what they do not.

mod batch;
mod circuit;
mod envelope;
mod interrupt;
mod keys;
mod system;

pub use keys::derive_keys;
pub use system::Plonky2;

#[cfg(test)]
mod tests;
