//! Coppice as a stranger meets it: the examples, stock clients and the published test vectors.

#![cfg(test)]

mod batcher;
mod foreign;
mod program;
mod roles;
mod vectors;
