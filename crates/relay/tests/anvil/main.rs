//! The crates `ethereum` and `relay` against a real anvil and the real contracts.

#![cfg(test)]

mod books;
mod deposits;
mod payouts;
mod posting;
mod watching;
mod world;
