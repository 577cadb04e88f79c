//! The state transition, the witnesses and the batcher against a real anvil.

#![cfg(test)]

mod anvil;
mod batcher;
mod blocks;
mod ethereum;
mod network;
mod probe;
mod random;
mod refusals;
mod settlement;
mod zkvm;
