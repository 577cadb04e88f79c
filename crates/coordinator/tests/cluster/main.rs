//! Real coordinators, provers and operators on loopback, while nodes come and go.

#![cfg(test)]

mod certificates;
mod clocks;
mod declarations;
mod history_store;
mod impostors;
mod isolation;
mod membership;
mod moves;
mod repair;
mod restarts;
mod s3_requests;
mod sizes;
mod workers;
mod world;
