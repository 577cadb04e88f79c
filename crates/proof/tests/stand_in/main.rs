//! The stand-in as its users see it: honest trees pass, and every known forgery fails.

mod final_proofs;
mod forgeries;
mod recursive;
mod settings;
mod tree;
mod uneven;
