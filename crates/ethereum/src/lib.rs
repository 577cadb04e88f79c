//! Reads and calls the contracts of `contracts/` on an Ethereum chain.
