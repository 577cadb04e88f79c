//! Real programs and real proofs. Use `--release`.
//!
//! The first run takes about two hours of CPU time. Proofs are kept in `target/tmp/proofs` under a
//! digest of their inputs and of the keys, so a later run only checks them.

#![cfg(test)]

mod dishonest;
mod hostile;
mod rollup;
mod slashing;
mod soundness;
