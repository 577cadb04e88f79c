//! How long witnesses and long proofs take over each hop of their way. Nothing depends on the result.

use std::time::Duration;

use coppice_telemetry::{Histograms, Scrape};
use futures::FutureExt;
use tokio::time::Instant;

use crate::Lane;

const SECONDS: [f64; 14] = [0.01, 0.03, 0.1, 0.15, 0.2, 0.3, 0.45, 0.6, 0.8, 1., 1.5, 2., 3., 6.];

/// What is on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cargo {
    /// A witness of a tight batch.
    TightWitness,
    /// Any other witness.
    Witness,
    /// A long proof of a tight batch.
    TightProof,
    /// Any other long proof.
    Proof,
    /// The inputs of a tight job, which are pushed to its prover.
    PushedInputs,
    /// A job's inputs, for which its prover has asked.
    FetchedInputs,
}

/// One step of the way, in their order. The gateway times those that name nobody else.
#[derive(Clone, Copy, Debug)]
pub enum Hop {
    /// From the seal of a witness's batch until the witness has all come, and is queued.
    Upload,
    /// The part of that for which a worker waits to hear that the witness is awaited.
    Screen,
    /// In a queue, until its group sets out.
    Queue,
    /// Until a member, and its worker, have room for the group.
    Room,
    /// Behind earlier pushes on the connection between two workers.
    PushWait,
    /// On that connection, until the receipt is back.
    Push,
    /// At a member, from its parcel until the bytes have come.
    Receive,
    /// At a member, until its checker has an opinion.
    Check,
    /// At a member, until it is both checked and synced.
    Examine,
    /// From when its group sets out until a majority agree. That spans all from `Room` on.
    Verdicts,
    /// From then until the log has applied the verdicts.
    Log,
    /// At the prover's coordinator, until it knows which workers have a job's inputs.
    Locate,
    /// At the prover's worker, until it has them.
    Gather,
}

/// A histogram for each hop of each cargo.
pub struct Hops(Histograms<2>);

impl Default for Hops {
    fn default() -> Hops {
        Hops(Histograms::new(["cargo", "hop"], &SECONDS))
    }
}

impl Hops {
    /// Notes one time. What is no `cargo`, such as a short proof, is left out.
    pub fn note(&self, cargo: Option<Cargo>, hop: Hop, took: Duration) {
        cargo.inspect(|cargo| self.0.observe([cargo.name(), hop.name()], took.as_secs_f64()));
    }

    /// Notes the time from now until `work` ends, unless it is given up.
    pub fn time<T>(
        &self,
        cargo: Option<Cargo>,
        hop: Hop,
        work: impl Future<Output = T>,
    ) -> impl Future<Output = T> {
        let began = Instant::now();
        work.inspect(move |_| self.note(cargo, hop, began.elapsed()))
    }

    /// Adds the histograms to a `scrape`.
    pub fn measure(&self, scrape: &mut Scrape) {
        let help = "How long witnesses, long proofs and inputs take over each hop";
        scrape.histograms("coppice_hop_seconds", help, &self.0);
    }
}

impl Cargo {
    /// The lane in which it goes from worker to worker.
    pub fn lane(self) -> Lane {
        match self {
            Cargo::TightWitness | Cargo::TightProof | Cargo::PushedInputs => Lane::Tight,
            Cargo::Proof | Cargo::FetchedInputs => Lane::Proofs,
            Cargo::Witness => Lane::Bulk,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Cargo::TightWitness => "tight_witness",
            Cargo::Witness => "witness",
            Cargo::TightProof => "tight_proof",
            Cargo::Proof => "proof",
            Cargo::PushedInputs => "pushed_inputs",
            Cargo::FetchedInputs => "fetched_inputs",
        }
    }
}

impl Hop {
    fn name(self) -> &'static str {
        match self {
            Hop::Upload => "upload",
            Hop::Screen => "screen",
            Hop::Queue => "queue",
            Hop::Room => "room",
            Hop::PushWait => "push_wait",
            Hop::Push => "push",
            Hop::Receive => "receive",
            Hop::Check => "check",
            Hop::Examine => "examine",
            Hop::Verdicts => "verdicts",
            Hop::Log => "log",
            Hop::Locate => "locate",
            Hop::Gather => "gather",
        }
    }
}
