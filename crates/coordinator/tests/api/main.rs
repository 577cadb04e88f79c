//! The public API as a client meets it: real coordinators on loopback, reached through the SDK.

#![cfg(test)]

mod abandoning;
mod bad_input;
mod certificates;
mod every_call;
mod failover;
mod fence;
mod former_members;
mod hellos;
mod http;
mod late_copies;
mod liars;
mod looking_around;
mod proving;
mod releases;
mod repeats;
mod scene;
mod signing_blind;
mod stream_calls;
mod trickery;
