//! The crates `ethereum` and `relay` against a real anvil and the real contracts.

#![cfg(test)]

mod books;
mod deposits;
mod outages;
mod payouts;
mod posting;
mod providers;
mod watching;
mod world;
