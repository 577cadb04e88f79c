//! The market's rules, each told as a short story against the public API.

#![cfg(test)]

mod abandoning;
mod amendments;
mod batches;
mod bounds;
mod check_queue;
mod checkers;
mod clock;
mod damage;
mod declarations;
mod estimates;
mod expiry;
mod farms;
mod fees;
mod fleet;
mod ghosts;
mod give_back;
mod leases;
mod ledger;
mod long_proofs;
mod membership;
mod money;
mod names;
mod neighbours;
mod objections;
mod overtime;
mod panels;
mod params;
mod programs;
mod punctual;
mod quotes;
mod receipts;
mod renewals;
mod reputation;
mod sabotage;
mod space;
mod storms;
mod systems;
mod uneven;
mod verdicts;
mod witnesses;
mod workload;
mod world;
mod wrong_clocks;
