//! Real coordinators, provers and operators on loopback, while nodes come and go.

#![cfg(test)]

mod certificates;
mod clocks;
mod impostors;
mod isolation;
mod lost_inputs;
mod membership;
mod repair;
mod restarts;
mod sizes;
mod workers;
mod world;
