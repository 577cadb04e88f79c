//! A worker on a disk in memory, linked to a scripted coordinator, in virtual time.

#![cfg(test)]

mod link;
mod port;
mod recycling;
mod scene;
mod store;
