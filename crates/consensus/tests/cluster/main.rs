//! Whole clusters. All but `files` run on a paused clock, so their timings are exact and repeat.
#![cfg(test)]

mod boot_gate;
mod censorship;
mod chaos;
mod churn;
mod failover;
mod files;
mod harness;
mod long_packets;
mod membership;
mod moves;
mod old_disks;
mod replication;
mod restarts;
mod restored_memory;
mod slow_disks;
mod thin_lines;
