//! Storage on its own: a few nodes with a made-up market, on a paused clock and on real files.

#![cfg(test)]

mod archive;
mod blobs;
mod damaged_rows;
mod failing;
mod files;
mod full;
mod hearsay;
mod history;
mod history_store;
mod journals;
mod lineage;
mod lost;
mod pages;
mod repair;
mod soundness;
mod story;
mod world;
