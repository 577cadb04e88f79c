//! The `coppice` binary, run as a user runs it, against real coordinators in their own processes.
#![cfg(test)]

mod advice;
mod answers;
mod backend;
mod backups;
mod ceremony;
mod changes;
mod coordinator;
#[cfg(target_os = "linux")]
mod dev;
mod docker;
mod farm;
mod farm_books;
#[cfg(target_os = "linux")]
mod first_process;
mod guides;
mod hosts;
mod labels;
mod listing;
mod money;
mod monitoring;
mod names;
mod network;
mod offline;
mod operator;
mod prover;
mod releases;
mod repeats;
mod restored;
mod rollbacks;
mod serve;
mod settlement;
mod sim;
mod slips;
mod spans;
mod systemd;
mod unread_output;
mod user;
